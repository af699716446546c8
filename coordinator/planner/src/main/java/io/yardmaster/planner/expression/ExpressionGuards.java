package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createCall;

import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableSet;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Makes the engine check, as it runs, the costs that depend on the length of stored strings. No
 * estimate can bound those without refusing ordinary queries.
 */
public final class ExpressionGuards {
  /** Each can compare all of one of its first two arguments at each position of the other. */
  private static final ImmutableSet<String> SEARCHES =
      ImmutableSet.of(
          "like", "locate", "replace", "split_part", "substring_index", "json_contains");

  /** A pattern of this length can be searched in any string, in some seconds at worst. */
  private static final long MAX_UNCHECKED_PATTERN_BYTES = 16 << 10;

  private static final long MAX_SEARCH_STEP_COUNT =
      MAX_UNCHECKED_PATTERN_BYTES * Types.MAX_STRING_BYTES;

  /** A few repetitions are common, and cannot make a row much wider than a frame. */
  private static final int MAX_UNCHECKED_REPETITION_COUNT = 8;

  /** A regular expression of this size can be searched in any string, in some seconds at worst. */
  private static final long MAX_UNCHECKED_STATE_COUNT = 1 << 10;

  private ExpressionGuards() {}

  /** Returns whether {@code call} may search for minutes, and no check on a node can tell. */
  static boolean isUncheckableSearch(Expr.Call call) {
    if (call.function().startsWith("regexp_")) {
      return call.arguments().get(1) instanceof Expr.Constant(_, String pattern)
          && isSlowRegexp(call.function(), pattern);
    }
    return isUnboundedSearch(call)
        && containsUnboundedSearch(call.arguments().get(getPatternIndex(call)));
  }

  static boolean isSlowRegexp(String function, String pattern) {
    return RegexpSize.boundStateCount(pattern) > MAX_UNCHECKED_STATE_COUNT
        || (function.equals("regexp_replace") && RegexpSize.mayRescanText(pattern));
  }

  private static int getPatternIndex(Expr.Call search) {
    return search.function().equals("locate") ? 0 : 1;
  }

  /** Encodes {@code expression} for a storage node, which cannot interrupt a search. */
  public static Expression encodeForNode(Expr expression) {
    return ExpressionCodec.encode(
        containsUnboundedSearch(expression) ? guardSearches(expression) : expression);
  }

  /**
   * Returns a projection that fails if its repeated strings are too long for one row. The engine
   * limits only the results of calls, and a column is copied for each reference when it is sent.
   */
  public static List<Expr> guardRepeatedStrings(List<Expr> projection) {
    List<Expr> guarded = new ArrayList<>(projection.size());
    BitSet usedColumns = new BitSet();
    int repetitionCount = 0;
    for (Expr expression : projection) {
      boolean needsGuard = false;
      if (expression instanceof Expr.ColumnReference column && Types.isString(column.type())) {
        needsGuard =
            usedColumns.get(column.index()) && ++repetitionCount > MAX_UNCHECKED_REPETITION_COUNT;
        usedColumns.set(column.index());
      }
      guarded.add(needsGuard ? createCall("concat", expression) : expression);
    }
    return guarded;
  }

  private static Expr guardSearches(Expr expression) {
    if (!(expression instanceof Expr.Call call)) {
      return expression;
    }
    Expr.Call guarded = Expressions.mapArguments(call, ExpressionGuards::guardSearches);
    if (!isUnboundedSearch(call)) {
      return guarded;
    }
    // The check repeats the arguments, so in nested searches it would grow exponentially.
    int patternIndex = getPatternIndex(call);
    Expr pattern = call.arguments().get(patternIndex);
    Expr text = call.arguments().get(1 - patternIndex);
    if (containsUnboundedSearch(pattern)) {
      return guarded;
    }
    Expr patternLength = measureLength(pattern);
    Expr textLength =
        containsUnboundedSearch(text) ? createBigint(Types.MAX_STRING_BYTES) : measureLength(text);
    Expr isTooLong =
        createCall(
            "and",
            createCall("greater", patternLength, createBigint(MAX_UNCHECKED_PATTERN_BYTES)),
            createCall(
                "greater",
                createCall("multiply", textLength, patternLength),
                createBigint(MAX_SEARCH_STEP_COUNT)));
    Expr error =
        Expressions.createError(
            "function=%s with a pattern above %d bytes may exceed maxStepCount=%d; use a shorter pattern"
                .formatted(call.function(), MAX_UNCHECKED_PATTERN_BYTES, MAX_SEARCH_STEP_COUNT),
            Types.STRING);
    List<Expr> arguments = new ArrayList<>(guarded.arguments());
    arguments.set(patternIndex, createCall("if", isTooLong, error, pattern));
    return new Expr.Call(call.function(), call.type(), arguments);
  }

  private static Expr createBigint(long value) {
    return new Expr.Constant(Types.BIGINT, value);
  }

  private static Expr measureLength(Expr text) {
    return createCall("length", text).castTo(Types.BIGINT);
  }

  private static boolean containsUnboundedSearch(Expr expression) {
    return Expressions.containsNode(expression, ExpressionGuards::isUnboundedSearch);
  }

  private static boolean isUnboundedSearch(Expr expression) {
    return expression instanceof Expr.Call call
        && SEARCHES.contains(call.function())
        && !isShortConstant(call.arguments().get(0))
        && !isShortConstant(call.arguments().get(1));
  }

  private static boolean isShortConstant(Expr expression) {
    return expression instanceof Expr.Constant constant
        && !(constant.value() instanceof String text
            && Utf8.encodedLength(text) > MAX_UNCHECKED_PATTERN_BYTES);
  }
}
