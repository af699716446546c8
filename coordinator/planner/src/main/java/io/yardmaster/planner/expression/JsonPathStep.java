package io.yardmaster.planner.expression;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.engine.EngineException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A step of a JSON path, in the syntax of the engine's json_extract but without wildcards. */
sealed interface JsonPathStep {
  /** Possessive, so that a long path needs neither backtracking nor a deep stack. */
  Pattern SYNTAX =
      Pattern.compile(
          "\\.(?<name>[^\\s.\\[\"*]++)|\\.(?<quoted>\"(?:[^\"\\\\]|\\\\.)*+\")|\\[(?:(?<index>\\d{1,9}+)|last)]");

  record Member(String name) implements JsonPathStep {}

  /** An {@code index} of -1 is the last element. */
  record Element(int index) implements JsonPathStep {
    int resolveIndex(JsonNode array) {
      return index < 0 ? Math.max(0, array.size() - 1) : index;
    }
  }

  static List<JsonPathStep> parsePath(String path) {
    List<JsonPathStep> steps = new ArrayList<>();
    Matcher step = SYNTAX.matcher(path);
    int offset = path.startsWith("$") ? 1 : 0;
    while (offset > 0 && step.region(offset, path.length()).lookingAt()) {
      steps.add(decodeStep(step));
      offset = step.end();
    }
    if (offset == 0 || offset < path.length()) {
      throw EngineException.evaluationError(
          "Invalid JSON path='%.100s' at offset=%d, expected one without wildcards"
              .formatted(path, offset));
    }
    return steps;
  }

  private static JsonPathStep decodeStep(Matcher step) {
    if (step.group("name") != null) {
      return new Member(step.group("name"));
    }
    if (step.group("quoted") != null) {
      return new Member(JsonDocuments.parseDocument(step.group("quoted")).textValue());
    }
    return new Element(step.group("index") == null ? -1 : Integer.parseInt(step.group("index")));
  }
}
