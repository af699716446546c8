package io.yardmaster.engine.function;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.engine.EngineException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A path of FUNCTIONS.md, section 8. As in MySQL, an index treats a non-array as an array of one.
 */
final class JsonPath {
  /** Every quantifier is possessive, so matching neither backtracks nor recurses. */
  private static final Pattern STEP =
      Pattern.compile(
          "\\.(?:\\*|(?<key>[^\\s.\\[\"*]++|\"(?:[^\"\\\\]|\\\\.)*+\"))|\\[(?:\\*|(?<index>last|\\d{1,9}+))]");

  /** Passes the values that the step selects from a value to a consumer. */
  private final List<BiConsumer<JsonNode, Consumer<JsonNode>>> steps = new ArrayList<>();

  private boolean hasWildcard;

  /** Throws EVALUATION_ERROR if {@code text} is not a path. */
  JsonPath(String text) {
    if (!text.startsWith("$")) {
      throw createSyntaxException(text, 0);
    }
    Matcher step = STEP.matcher(text);
    for (int offset = 1; offset < text.length(); offset = step.end()) {
      if (!step.region(offset, text.length()).lookingAt()) {
        throw createSyntaxException(text, offset);
      }
      if (step.group("key") != null) {
        addKeyStep(step.group("key"));
      } else if (step.group("index") != null) {
        addIndexStep(step.group("index"));
      } else {
        addWildcardStep(text.charAt(offset) == '[' ? JsonNode::isArray : JsonNode::isObject);
      }
    }
  }

  boolean hasWildcard() {
    return hasWildcard;
  }

  List<JsonNode> findMatches(JsonNode document) {
    List<JsonNode> matches = List.of(document);
    for (BiConsumer<JsonNode, Consumer<JsonNode>> step : steps) {
      matches = matches.stream().mapMulti(step).filter(match -> !match.isMissingNode()).toList();
    }
    return matches;
  }

  private void addKeyStep(String keyText) {
    String key = keyText.startsWith("\"") ? JsonDocuments.unquote(keyText) : keyText;
    steps.add((value, output) -> output.accept(value.path(key)));
  }

  private void addIndexStep(String indexText) {
    steps.add(
        (value, output) -> {
          int size = value.isArray() ? value.size() : 1;
          int index = indexText.equals("last") ? size - 1 : Integer.parseInt(indexText);
          if (index < size) {
            output.accept(value.isArray() ? value.path(index) : value);
          }
        });
  }

  private void addWildcardStep(Predicate<JsonNode> isContainer) {
    hasWildcard = true;
    steps.add(
        (value, output) -> {
          if (isContainer.test(value)) {
            value.forEach(output);
          }
        });
  }

  private static EngineException createSyntaxException(String text, int offset) {
    return EngineException.evaluationError(
        "Invalid JSON path='%.100s' at offset=%d".formatted(text, offset));
  }
}
