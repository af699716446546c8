package io.yardmaster.sql;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;

/**
 * Limits on a statement's text. They bound the time and memory of parsing, and the stack depth of
 * every recursive pass over a syntax tree. A coordinator runs with -Xss16m, which holds that depth.
 */
public final class SqlLimits {
  public static final int MAX_TEXT_LENGTH = 16 << 20;

  /** An INSERT of a dump has up to 1 MiB, and with one-digit values as many tokens. */
  public static final int MAX_TOKEN_COUNT = 1 << 20;

  /** Parentheses and CASE expressions inside each other. */
  public static final int MAX_NESTING_DEPTH = 1_000;

  /** Levels of operators. AND, OR and IN lists take one level, however long they are. */
  public static final int MAX_TREE_DEPTH = 1_000;

  /** Levels of joins and set operations. A UNION list takes one level, however long it is. */
  public static final int MAX_RELATION_DEPTH = 200;

  public static final int MAX_GROUPING_SETS = 64;

  /** Distinct look-ahead situations. A repeated one, as in a long list, counts once. */
  static final int MAX_LOOK_AHEAD_STEPS = 10_000;

  /** The parser may look past a token a few times for each subquery around it. */
  static final int MAX_LOOK_AHEAD_STEPS_PER_TOKEN = 256;

  /** At each of consecutive opening parentheses, the parser looks past the others for a SELECT. */
  static final int MAX_LOOK_AHEAD_STEPS_FOR_NESTING = 4 * MAX_NESTING_DEPTH * MAX_NESTING_DEPTH;

  private SqlLimits() {}

  /** Refuses the statement if {@code actual} exceeds {@code limit}. */
  public static void checkLimit(String quantity, long actual, long limit) {
    if (actual > limit) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "Statement is too complex: %s exceeds the limit of %d".formatted(quantity, limit));
    }
  }
}
