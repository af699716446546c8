package io.yardmaster.engine.function;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Measures a regular expression with its counted repetitions written out. RE2/J writes them out
 * without a limit, and three nested ones can fill the heap.
 */
final class ExpandedPatternLength {
  /** A quotation or flag group, an escape, a class, a repetition, or any other character. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<transparent>\\\\Q\\\\E|\\(\\?[a-zA-Z-]*+\\))|\\\\Q.*?(?:\\\\E|\\z)"
              + "|\\\\[pPx]\\{[^}]*+}|\\\\."
              + "|\\[\\^?+]?+(?:\\[:\\^?\\w++:]|\\\\.|[^]])*+]"
              + "|\\{(?:\\d++,)?(?<count>\\d++),?}"
              + "|.",
          Pattern.DOTALL);

  private ExpandedPatternLength() {}

  /** Returns a double, because the product of the counts can exceed 64 bits. */
  static double measure(String pattern) {
    Deque<Double> groupStarts = new ArrayDeque<>();
    double length = 0;
    double atomStart = 0;
    for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
      if (token.group("count") != null) {
        length =
            atomStart
                + (length - atomStart) * Math.max(1, Double.parseDouble(token.group("count")));
        continue;
      }
      if (token.group().equals("(")) {
        groupStarts.push(length);
      } else if (token.group().equals(")") && !groupStarts.isEmpty()) {
        atomStart = groupStarts.pop();
      } else if (token.group("transparent") == null) {
        atomStart = length;
      }
      length += Strings.countCodePoints(token.group());
    }
    return length;
  }
}
