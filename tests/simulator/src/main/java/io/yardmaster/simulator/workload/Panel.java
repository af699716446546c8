package io.yardmaster.simulator.workload;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Aggregate.Function;
import io.yardmaster.resultcache.view.Measure;
import io.yardmaster.resultcache.view.ViewInput;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewPlanner;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query with the filter {@code first column = filterValue}, as the cache plans it and as the
 * model computes it.
 */
record Panel(Shape shape, List<Column> columns, long filterValue, boolean isAppendOnly) {
  private static final int TOP_ROW_COUNT = 2;

  enum Shape {
    /** COUNT(*), and the SUM and MIN of the third column, grouped by the second. */
    GROUPS,
    /** The first rows in the order of all columns. */
    TOP_ROWS
  }

  /** Draws from few panels, since the cache builds only those that recur. */
  static Panel drawPanel(Table table, Scheduler scheduler) {
    List<Column> columns = DashboardTable.listVisibleColumns(table);
    return new Panel(
        scheduler.drawElement(List.of(Shape.values())),
        List.of(columns.get(DashboardTable.KEY_COLUMN_COUNT), columns.get(2), columns.getLast()),
        scheduler.getRandom().nextLong(DashboardWriter.VALUE_COUNT),
        table.definition().getKeyModel() == KeyModel.DUPLICATE);
  }

  List<ViewLookup> listCandidates() {
    ViewInput input = ViewInput.ofScan(columns);
    List<Expr> measured = input.selectOutputs(List.of(2));
    ViewPlanner planner =
        switch (shape) {
          case GROUPS ->
              ViewPlanner.forAggregate(
                  input,
                  input.selectOutputs(List.of(1)),
                  List.of(
                      new Measure(Function.COUNT, List.of()),
                      new Measure(Function.SUM, measured),
                      new Measure(Function.MIN, measured)),
                  isAppendOnly);
          case TOP_ROWS ->
              ViewPlanner.forTopRows(
                  input,
                  Stream.of(1, 2)
                      .map(
                          index ->
                              PlanNode.Sort.Key.newBuilder()
                                  .setColumn(index)
                                  .setNullsFirst(true)
                                  .build())
                      .toList(),
                  TOP_ROW_COUNT);
        };
    Expr filter =
        new Expr.Call(
            "equal",
            Types.BOOLEAN,
            List.of(
                new Expr.ColumnReference(0, Types.BIGINT),
                new Expr.Constant(Types.BIGINT, filterValue)));
    return planner.listCandidates(List.of(), List.of(filter));
  }

  Multiset<List<@Nullable Object>> computeExpectedRows(Multiset<List<@Nullable Object>> contents) {
    List<List<@Nullable Object>> rows = new ArrayList<>(contents);
    rows.removeIf(row -> !Objects.equals(row.getFirst(), filterValue));
    rows.sort(
        (left, right) -> {
          int order = Values.compare(left.get(1), right.get(1));
          return order != 0 ? order : Values.compare(left.get(2), right.get(2));
        });
    return LinkedHashMultiset.create(
        shape == Shape.GROUPS ? groupSortedRows(rows) : Iterables.limit(rows, TOP_ROW_COUNT));
  }

  private static List<List<@Nullable Object>> groupSortedRows(List<List<@Nullable Object>> rows) {
    List<List<@Nullable Object>> groups = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= rows.size(); end++) {
      Object key = rows.get(start).get(1);
      if (end == rows.size() || !Objects.equals(rows.get(end).get(1), key)) {
        LongSummaryStatistics values =
            rows.subList(start, end).stream()
                .flatMap(row -> Stream.ofNullable(row.get(2)))
                .mapToLong(Long.class::cast)
                .summaryStatistics();
        boolean isEmpty = values.getCount() == 0;
        groups.add(
            Arrays.<@Nullable Object>asList(
                key,
                (long) end - start,
                isEmpty ? null : values.getSum(),
                isEmpty ? null : values.getMin()));
        start = end;
      }
    }
    return groups;
  }
}
