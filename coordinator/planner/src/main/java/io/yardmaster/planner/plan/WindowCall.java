package io.yardmaster.planner.plan;

import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import java.util.List;

/**
 * A window function over input columns. A RANGE frame has an offset other than 0 or unbounded only
 * if its window has exactly one order key, of an integer type.
 */
public sealed interface WindowCall {
  DataType type();

  /** {@code call} over the rows in {@code frame}. */
  record Aggregation(AggregateCall call, Frame frame) implements WindowCall {
    @Override
    public DataType type() {
      return call.type();
    }
  }

  /** A function that only exists over a window. Only the three *_VALUE kinds use the frame. */
  record Analytic(Kind kind, List<Integer> arguments, Frame frame, DataType type)
      implements WindowCall {}

  /** Counts and offsets are BIGINT columns with the same valid value in every row. */
  enum Kind {
    /** No arguments, to BIGINT. */
    ROW_NUMBER,
    /** No arguments, to BIGINT. */
    RANK,
    /** No arguments, to BIGINT. */
    DENSE_RANK,
    /** No arguments, to DOUBLE. */
    PERCENT_RANK,
    /** No arguments, to DOUBLE. */
    CUME_DIST,
    /** (bucket count) to BIGINT. */
    NTILE,
    /** (T value, offset, T default) to T. */
    LAG,
    /** (T value, offset, T default) to T. */
    LEAD,
    /** (T value) to T. With a second argument, it skips NULL. */
    FIRST_VALUE,
    /** Like FIRST_VALUE. */
    LAST_VALUE,
    /** (T value, position from 1) to T. */
    NTH_VALUE
  }
}
