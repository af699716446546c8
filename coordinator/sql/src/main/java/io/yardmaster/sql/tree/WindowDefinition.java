package io.yardmaster.sql.tree;

import java.util.List;

/** An OVER clause, with the default frame made explicit. */
public record WindowDefinition(
    List<SqlExpression> partitionBy, List<SortItem> orderBy, Frame frame) {

  /**
   * The bounds are inclusive offsets from the current row: negative for PRECEDING and positive for
   * FOLLOWING. They count rows if {@code rows} is set, and differences of the sort key otherwise.
   */
  public record Frame(boolean rows, long lowerOffset, long upperOffset) {
    public static final long UNBOUNDED_PRECEDING = Long.MIN_VALUE;
    public static final long UNBOUNDED_FOLLOWING = Long.MAX_VALUE;
    public static final Frame DEFAULT = new Frame(false, UNBOUNDED_PRECEDING, 0);
  }
}
