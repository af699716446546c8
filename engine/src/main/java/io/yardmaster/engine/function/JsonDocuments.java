package io.yardmaster.engine.function;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The bodies of the JSON functions. They are apart from {@link JsonFunctions} so that a node loads
 * Jackson only when a query uses it.
 */
final class JsonDocuments {
  private static final int MAX_DEPTH = 100;
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(MAX_DEPTH)
                          .maxNameLength(Types.MAX_STRING_BYTES)
                          .build())
                  .build())
          .enable(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private JsonDocuments() {}

  /** Returns null for an invalid document. */
  static @Nullable JsonNode parse(String text) {
    try {
      JsonNode document = MAPPER.readTree(text);
      return document.isMissingNode() ? null : document;
    } catch (JsonProcessingException | NumberFormatException _) {
      return null;
    }
  }

  static @Nullable String extractJson(ArgumentRow row) {
    JsonNode value = selectValue(row);
    return value == null ? null : format(value);
  }

  static @Nullable String extractText(ArgumentRow row) {
    JsonNode value = selectValue(row);
    if (value == null || value.isNull()) {
      return null;
    }
    return value.isTextual() ? value.textValue() : format(value);
  }

  static @Nullable String getType(ArgumentRow row) {
    JsonNode value = selectValue(row);
    if (value != null && value.isNumber()) {
      return value.isIntegralNumber() ? "INTEGER" : "DOUBLE";
    }
    return value == null ? null : value.getNodeType().name();
  }

  static @Nullable Long getLength(ArgumentRow row) {
    JsonNode value = selectValue(row);
    if (value == null) {
      return null;
    }
    return value.isContainerNode() ? value.size() : 1L;
  }

  static @Nullable String getKeys(ArgumentRow row) {
    if (!(selectValue(row) instanceof ObjectNode object)) {
      return null;
    }
    ArrayNode keys = NODES.arrayNode();
    object.fieldNames().forEachRemaining(keys::add);
    return keys.toString();
  }

  static @Nullable Boolean containsDocument(String targetText, String candidateText) {
    JsonNode target = parse(targetText);
    JsonNode candidate = parse(candidateText);
    return (target == null || candidate == null) ? null : containsValue(target, candidate);
  }

  static String quote(String text) {
    return NODES.textNode(text).toString();
  }

  static String unquote(String text) {
    JsonNode value = parse(text);
    return value != null && value.isTextual() ? value.textValue() : text;
  }

  static String createArray(Vector[] arguments, int row) {
    checkArgumentLengths(arguments, row);
    ArrayNode array = NODES.arrayNode();
    for (Vector argument : arguments) {
      array.add(toJson(argument, row));
    }
    return format(array);
  }

  static String createObject(Vector[] arguments, int row) {
    checkArgumentLengths(arguments, row);
    ObjectNode object = NODES.objectNode();
    for (int index = 0; index < arguments.length; index += 2) {
      if (arguments[index].isNull(row)) {
        throw EngineException.evaluationError(
            "json_object has a NULL key in argument=" + (index + 1));
      }
      object.set(arguments[index].getString(row), toJson(arguments[index + 1], row));
    }
    return format(object);
  }

  private static void checkArgumentLengths(Vector[] arguments, int row) {
    long byteCount = 0;
    for (Vector argument : arguments) {
      byteCount += Types.isString(argument.getType()) ? argument.getStringLength(row) : 0;
    }
    VectorBuilder.checkStringLength(byteCount);
  }

  /** Stops at the limit on values, because many paths can select one large value many times. */
  private static String format(JsonNode value) {
    StringWriter text =
        new StringWriter() {
          @Override
          public void write(char[] characters, int offset, int length) {
            VectorBuilder.checkStringLength((long) getBuffer().length() + length);
            super.write(characters, offset, length);
          }
        };
    try (JsonGenerator generator = MAPPER.createGenerator(text)) {
      value.serialize(generator, MAPPER.getSerializerProviderInstance());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /** Returns what the paths in the later arguments select from the document in the first. */
  private static @Nullable JsonNode selectValue(ArgumentRow row) {
    JsonNode document = parse(row.getString(0));
    if (document == null || row.size() == 1) {
      return document;
    }
    ArrayNode matches = NODES.arrayNode();
    boolean selectsArray = row.size() > 2;
    for (int index = 1; index < row.size(); index++) {
      JsonPath path = new JsonPath(row.getString(index));
      matches.addAll(path.findMatches(document));
      VectorBuilder.checkStringLength(matches.size());
      selectsArray |= path.hasWildcard();
    }
    return selectsArray && !matches.isEmpty() ? matches : matches.get(0);
  }

  private static boolean containsValue(JsonNode target, JsonNode candidate) {
    if (target.isArray()) {
      return candidate.isArray()
          ? candidate.valueStream().allMatch(element -> containsElement(target, element))
          : containsElement(target, candidate);
    }
    if (target.isObject()) {
      return candidate.isObject()
          && candidate
              .propertyStream()
              .allMatch(member -> containsValue(target.path(member.getKey()), member.getValue()));
    }
    return (target.isNumber() && candidate.isNumber())
        ? target.decimalValue().compareTo(candidate.decimalValue()) == 0
        : target.equals(candidate);
  }

  private static boolean containsElement(JsonNode array, JsonNode candidate) {
    return array.valueStream().anyMatch(element -> containsValue(element, candidate));
  }

  private static JsonNode toJson(Vector values, int row) {
    return switch (values.getObject(row)) {
      case null -> NODES.nullNode();
      case Boolean flag -> NODES.booleanNode(flag);
      case Number number when Double.isFinite(number.doubleValue()) ->
          NODES.rawValueNode(new RawValue(values.getText(row)));
      default -> NODES.textNode(values.getText(row));
    };
  }
}
