package io.yardmaster.sql;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;

/**
 * Limits on a statement's text. They bound the time and memory of parsing, and the stack depth of
 * every recursive pass over a syntax tree.
 */
public final class SqlLimits {
  public static final int MAX_TEXT_LENGTH = 16 << 20;

  /** An INSERT of a dump has up to 1 MiB, and with one-digit values as many tokens. */
  public static final int MAX_TOKEN_COUNT = 1 << 20;

  /** Parentheses and CASE expressions inside each other. */
  public static final int MAX_NESTING_DEPTH = 64;

  /** Levels of a syntax tree. AND, OR, IN and UNION lists take one level, however long they are. */
  public static final int MAX_TREE_DEPTH = 200;

  public static final int MAX_GROUPING_SETS = 64;

  /** Distinct look-ahead situations. A repeated one, as in a long list, counts once. */
  static final int MAX_LOOK_AHEAD_STEPS = 10_000;

  /** The parser may look past a token a few times for each level of nesting around it. */
  static final int MAX_LOOK_AHEAD_STEPS_PER_TOKEN = 4 * MAX_NESTING_DEPTH;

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
