package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofRows;
import static io.yardmaster.engine.expression.Implementation.specialize;
import static io.yardmaster.engine.expression.Parameter.INTEGER;
import static io.yardmaster.engine.expression.Parameter.STRING;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import java.util.Objects;
import java.util.function.BiFunction;

/** LIKE and regular expressions. */
final class PatternFunctions {
  private static final int MAX_PATTERN_LENGTH = 10_000;

  private PatternFunctions() {}

  static void register(FunctionList functions) {
    functions.add(
        "like",
        Signature.of(STRING, STRING).withOptional(STRING),
        Types.BOOLEAN,
        specialize(_ -> createLike()));
    functions.add(
        "regexp_like",
        Signature.of(STRING, STRING),
        Types.BOOLEAN,
        createRegexp((matcher, _) -> matcher.find()));
    functions.add(
        "regexp_extract",
        Signature.of(STRING, STRING, INTEGER),
        Types.STRING,
        createRegexp((matcher, row) -> matcher.find() ? getGroup(matcher, row.getLong(2)) : ""));
    functions.add(
        "regexp_replace",
        Signature.of(STRING, STRING, STRING),
        Types.STRING,
        createRegexp(
            (matcher, row) -> replaceMatches(matcher, row.getString(0), row.getString(2))));
  }

  private static Implementation createLike() {
    Vector defaultEscape = Vector.of(Types.STRING, "\\");
    ParsedArgument<ParsedArgument<LikePattern>> patternsByEscape =
        new ParsedArgument<>(
            escape -> new ParsedArgument<>(pattern -> new LikePattern(pattern, escape)));
    return ofRows(
        (arguments, row, output) -> {
          ParsedArgument<LikePattern> patterns =
              arguments.length > 2
                  ? patternsByEscape.get(arguments[2], row)
                  : patternsByEscape.get(defaultEscape, 0);
          output.appendBoolean(patterns.get(arguments[1], row).matches(arguments[0], row));
        });
  }

  private static Implementation createRegexp(BiFunction<Matcher, ArgumentRow, Object> body) {
    return specialize(
        _ -> {
          ParsedArgument<Pattern> pattern = new ParsedArgument<>(PatternFunctions::compilePattern);
          return ArgumentRow.implement(
              row -> body.apply(row.getParsed(1, pattern).matcher(row.getString(0)), row));
        });
  }

  private static Pattern compilePattern(String pattern) {
    if (Strings.countCodePoints(pattern) > MAX_PATTERN_LENGTH
        || ExpandedPatternLength.measure(pattern) > MAX_PATTERN_LENGTH) {
      throw EngineException.evaluationError(
          "pattern='%.100s' exceeds %d characters with its repetitions written out"
              .formatted(pattern, MAX_PATTERN_LENGTH));
    }
    try {
      return Pattern.compile(pattern);
    } catch (PatternSyntaxException e) {
      throw EngineException.evaluationError(
          "Invalid pattern='%.100s': %s".formatted(pattern, e.getDescription()));
    }
  }

  private static String getGroup(Matcher matcher, long group) {
    return group < 0 || group > matcher.groupCount()
        ? ""
        : Objects.requireNonNullElse(matcher.group((int) group), "");
  }

  private static String replaceMatches(Matcher matcher, String text, String replacement) {
    StringBuilder result = new StringBuilder();
    int copiedLength = 0;
    while (matcher.find()) {
      appendReplacement(result.append(text, copiedLength, matcher.start()), matcher, replacement);
      copiedLength = matcher.end();
    }
    return result.append(text, copiedLength, text.length()).toString();
  }

  private static void appendReplacement(StringBuilder result, Matcher matcher, String replacement) {
    for (int index = 0; index < replacement.length(); index++) {
      boolean escaped = replacement.charAt(index) == '\\' && index + 1 < replacement.length();
      char character = replacement.charAt(escaped ? ++index : index);
      if (escaped && character >= '0' && character <= '9') {
        result.append(getGroup(matcher, character - '0'));
      } else {
        result.append(character);
      }
      VectorBuilder.checkStringLength(result.length());
    }
  }
}
