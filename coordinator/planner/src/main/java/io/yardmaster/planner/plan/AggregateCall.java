package io.yardmaster.planner.plan;

import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.List;

/**
 * An aggregate over input columns.
 *
 * @param orderKeys the order of GROUP_CONCAT's values; otherwise empty
 */
public record AggregateCall(
    Kind kind,
    List<Integer> arguments,
    boolean distinct,
    List<PlanNode.Sort.Key> orderKeys,
    DataType type) {

  /** The planner reduces all other aggregates to these. The first six are the storage nodes'. */
  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX,
    MIN_BY,
    MAX_BY,
    /** (STRING value, STRING separator) to STRING. The separator is the same in every row. */
    GROUP_CONCAT,
    /**
     * (DOUBLE value, DOUBLE fraction, [BIGINT rowCount]) to DOUBLE, with linear interpolation. The
     * fraction is from 0 to 1 and the same in every row.
     */
    PERCENTILE,
    /** Like PERCENTILE, but estimated in bounded memory if a group has many values. */
    APPROXIMATE_PERCENTILE,
    /**
     * (DATETIME time, BIGINT events, BIGINT window, STRING mode) to INT. Bit i of events is set if
     * the row is the event i. The window's seconds and the {@link FunnelMode} are the same in every
     * row.
     */
    WINDOW_FUNNEL,
    /**
     * (DOUBLE x, [DOUBLE y]) to DOUBLE: the sum of the products of their differences from their
     * means. y defaults to x.
     */
    SQUARED_DEVIATIONS
  }
}
