package io.yardmaster.resultcache.view;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on one column of a partition. Their view ignores removed rows, so it never needs another
 * scan, and a later version's range contains an earlier one's.
 *
 * @param min null, like {@code max}, if no row has had a value
 * @param mayHaveNull whether some row has had NULL
 */
public record ValueRange(@Nullable Object min, @Nullable Object max, boolean mayHaveNull) {
  private static final int ROW_COUNT_INDEX = 0;
  private static final int VALUE_COUNT_INDEX = 1;
  private static final int MIN_INDEX = 2;
  private static final int MAX_INDEX = 3;

  public static ViewDefinition defineView(Column column) {
    List<Expr> value = List.of(new Expr.ColumnReference(0, column.getType()));
    List<Measure> measures =
        List.of(
            Measure.ROW_COUNT,
            new Measure(PlanNode.Aggregate.Function.COUNT, value),
            new Measure(PlanNode.Aggregate.Function.MIN, value),
            new Measure(PlanNode.Aggregate.Function.MAX, value));
    return ViewDefinition.createCumulative(
        new ViewQuery(new RowSource(List.of(column)), List.of(), List.of(), 0, measures));
  }

  /** Requires a state of a view from {@link #defineView}. */
  public static ValueRange readState(ViewState state) {
    if (state.getRuns().isEmpty()) {
      return new ValueRange(null, null, /* mayHaveNull= */ false);
    }
    // Each advance merges a run of one row with the change.
    Batch row = Iterables.getOnlyElement(SortedRun.readAllRows(state.getRuns()));
    return new ValueRange(
        row.getColumn(MIN_INDEX).getObject(0),
        row.getColumn(MAX_INDEX).getObject(0),
        row.getColumn(VALUE_COUNT_INDEX).getLong(0) < row.getColumn(ROW_COUNT_INDEX).getLong(0));
  }

  boolean containsRange(ValueRange other) {
    boolean containsValues =
        other.min == null
            || (min != null
                && Values.compare(min, other.min) <= 0
                && Values.compare(other.max, max) <= 0);
    return containsValues && (mayHaveNull || !other.mayHaveNull);
  }
}
