package io.yardmaster.planner.expression;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Bounds the states of a compiled regular expression, with which its time and memory grow. */
public final class RegexpSize {
  /** The engine refuses a regular expression that is longer with its repetitions written out. */
  public static final int MAX_STATE_COUNT = 10_000;

  private static final Pattern REPETITION_COUNT = Pattern.compile("(\\d{1,5}),?}");

  private RegexpSize() {}

  /** Assumes that all counted repetitions are nested. */
  public static long boundStateCount(String regexp) {
    long stateCount = regexp.length();
    if (regexp.indexOf('}') >= 0) {
      Matcher count = REPETITION_COUNT.matcher(regexp);
      while (stateCount < MAX_STATE_COUNT && count.find()) {
        stateCount *= Math.max(1, Integer.parseInt(count.group(1)));
      }
    }
    return Math.min(stateCount, MAX_STATE_COUNT);
  }
}
