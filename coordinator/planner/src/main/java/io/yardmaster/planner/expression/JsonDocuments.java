package io.yardmaster.planner.expression;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Iterators;
import io.yardmaster.engine.EngineException;
import java.util.Collections;
import java.util.Iterator;

/** Parses JSON by the rules of the engine, whose own parser is not accessible. */
public final class JsonDocuments {
  /** The engine's functions read a deeper document as NULL. */
  static final int MAX_DEPTH = 100;

  static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private JsonDocuments() {}

  /** Returns each element as JSON, or none unless {@code text} is a valid array. */
  public static Iterator<String> iterateElements(String text) {
    return tryParseDocument(text) instanceof ArrayNode array
        ? Iterators.transform(array.elements(), JsonNode::toString)
        : Collections.emptyIterator();
  }

  /** Throws for an invalid document, which an UPDATE would otherwise replace with NULL. */
  static JsonNode parseDocument(String text) {
    JsonNode document = tryParseDocument(text);
    if (document.isMissingNode()) {
      throw EngineException.evaluationError("Invalid JSON document='%.100s'".formatted(text));
    }
    return document;
  }

  private static JsonNode tryParseDocument(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JsonProcessingException | NumberFormatException _) {
      return MissingNode.getInstance();
    }
  }
}
