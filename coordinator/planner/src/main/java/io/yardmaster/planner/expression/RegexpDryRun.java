package io.yardmaster.planner.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.function.BuiltInFunctions;

/**
 * Finds the matches of a slow regular expression interruptibly, and discards them. The engine,
 * which cannot be interrupted, then repeats only a search that has ended within its request's
 * timeout.
 */
final class RegexpDryRun {
  private RegexpDryRun() {}

  static void runSlowSearch(String function, String text, String pattern) {
    if (!ExpressionGuards.isSlowRegexp(function, pattern)) {
      return;
    }
    // The engine refuses a pattern that is invalid or too large to compile.
    var _ =
        BuiltInFunctions.COMPILER.evaluateConstant(
            Expressions.createCall(
                "regexp_like",
                Expressions.createConstant(""),
                Expressions.createConstant(pattern)));
    Matcher matcher = Pattern.compile(pattern).matcher(new InterruptibleText(text));
    while (matcher.find() && function.equals("regexp_replace")) {
      // Only regexp_replace searches beyond its first match.
    }
  }

  private static final class InterruptibleText implements CharSequence {
    private final String text;
    private int readCount;

    InterruptibleText(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      RequestControl.checkCurrentInLoop(readCount++ & Integer.MAX_VALUE);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
