package io.yardmaster.planner.expression;

import static io.yardmaster.engine.expression.Parameter.STRING;
import static io.yardmaster.planner.expression.JsonDocuments.MAPPER;
import static io.yardmaster.planner.expression.JsonDocuments.MAX_DEPTH;
import static io.yardmaster.planner.expression.JsonDocuments.parseDocument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.ScalarFunction;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.function.ArgumentRow;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.VectorBuilder;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The functions that change a JSON document, with MySQL's rules. Their arguments are the document,
 * and then paths, each followed by a value in JSON unless it is removed.
 */
enum JsonModification {
  JSON_SET,
  JSON_INSERT,
  JSON_REPLACE,
  JSON_REMOVE;

  ScalarFunction createFunction() {
    Signature signature =
        this == JSON_REMOVE
            ? Signature.of(STRING, STRING).withRepeated(STRING)
            : Signature.of(STRING, STRING, STRING).withRepeated(STRING, STRING);
    return new ScalarFunction(
        Ascii.toLowerCase(name()),
        signature,
        Types.STRING,
        ArgumentRow.implement(this::modifyDocument));
  }

  private String modifyDocument(ArgumentRow arguments) {
    // The trees of all values exist together, and are far larger than their text.
    VectorBuilder.checkStringLength(
        IntStream.range(1, arguments.size())
            .mapToLong(index -> arguments.getString(index).length())
            .sum());
    JsonNode document = parseDocument(arguments.getString(0));
    for (int index = 1; index < arguments.size(); index += this == JSON_REMOVE ? 1 : 2) {
      List<JsonPathStep> path = JsonPathStep.parsePath(arguments.getString(index));
      if (path.size() > MAX_DEPTH) {
        throw createDepthError();
      }
      if (path.isEmpty() && this == JSON_REMOVE) {
        throw EngineException.evaluationError("JSON_REMOVE cannot remove path='$'");
      }
      JsonNode newValue =
          this == JSON_REMOVE
              ? MissingNode.getInstance()
              : parseDocument(arguments.getString(index + 1));
      document = modifyValue(document, path.iterator(), newValue);
    }
    try {
      return MAPPER.writeValueAsString(document);
    } catch (JsonProcessingException _) {
      throw createDepthError();
    }
  }

  /** Returns what replaces {@code value}. Each of the three can be the missing node. */
  private JsonNode modifyValue(JsonNode value, Iterator<JsonPathStep> path, JsonNode newValue) {
    if (!path.hasNext()) {
      boolean isIgnored = value.isMissingNode() ? this == JSON_REPLACE : this == JSON_INSERT;
      return isIgnored ? value : newValue;
    }
    return switch (path.next()) {
      case JsonPathStep.Member(String name) when value instanceof ObjectNode object -> {
        JsonNode member = modifyValue(object.path(name), path, newValue);
        yield member.isMissingNode() ? object.without(name) : object.set(name, member);
      }
      case JsonPathStep.Element step when !value.isMissingNode() ->
          modifyElement(value, step, path, newValue);
      default -> value;
    };
  }

  /** A value that is no array counts as its own only element, and becomes one by an addition. */
  private JsonNode modifyElement(
      JsonNode value, JsonPathStep.Element step, Iterator<JsonPathStep> path, JsonNode newValue) {
    ArrayNode array =
        value instanceof ArrayNode existing ? existing : MAPPER.createArrayNode().add(value);
    int index = step.resolveIndex(array);
    JsonNode element = modifyValue(array.path(index), path, newValue);
    if (element.isMissingNode()) {
      array.remove(index);
      return value;
    }
    if (index >= array.size()) {
      return array.add(element);
    }
    array.set(index, element);
    return value.isArray() ? array : element;
  }

  private EngineException createDepthError() {
    return EngineException.evaluationError(
        "A path or the result of %s is nested more than %d deep".formatted(this, MAX_DEPTH));
  }
}
