package io.yardmaster.planner.expression;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.Iterators;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import java.io.IOException;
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
                      StreamReadConstraints.builder()
                          .maxNestingDepth(MAX_DEPTH)
                          .maxNameLength(Types.MAX_STRING_BYTES)
                          .build())
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private static final ObjectReader ELEMENT_READER =
      MAPPER.readerFor(JsonNode.class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private JsonDocuments() {}

  /**
   * Returns each element as JSON, or none unless {@code text} is a valid array. It parses one
   * element at a time, because a tree can take 30 times the memory of its text.
   */
  public static Iterator<String> iterateElements(String text) {
    try {
      return isArray(text)
          ? Iterators.transform(ELEMENT_READER.<JsonNode>readValues(text), JsonNode::toString)
          : Collections.emptyIterator();
    } catch (IOException | NumberFormatException _) {
      return Collections.emptyIterator();
    }
  }

  /** Throws for an invalid document, which an UPDATE would otherwise replace with NULL. */
  static JsonNode parseDocument(String text) {
    try {
      JsonNode document = MAPPER.readTree(text);
      if (!document.isMissingNode()) {
        return document;
      }
    } catch (JsonProcessingException | NumberFormatException _) {
      // The error is the same as for an empty text.
    }
    throw EngineException.evaluationError("Invalid JSON document='%.100s'".formatted(text));
  }

  /** Reads all of an array, and throws if it is malformed. */
  private static boolean isArray(String text) throws IOException {
    try (JsonParser parser = MAPPER.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_ARRAY) {
        return false;
      }
      while (!parser.getParsingContext().inRoot()) {
        if (parser.nextToken() == JsonToken.VALUE_NUMBER_FLOAT) {
          var _ = parser.getDecimalValue();
        }
      }
      return parser.nextToken() == null;
    }
  }
}
