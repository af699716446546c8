package io.yardmaster.resultcache.view;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the extrema that choose their row by one key measure, where rows can be retracted. */
final class ExtremumLookup {
  /** The key, followed by the other values of MIN_BY or MAX_BY. */
  private final List<Expr> rowColumns;

  private final List<Measure> calls;
  private final FirstRowsReader reader;

  ExtremumLookup(
      RowSource source, List<FilterSplit> filters, List<Expr> groups, List<Measure> calls) {
    this.calls = calls;
    Measure keyMeasure = calls.getFirst().getKeyMeasure();
    Expr key = keyMeasure.arguments().getFirst();
    rowColumns =
        ExpressionOrder.sortDistinct(Lists.transform(calls, call -> call.arguments().getFirst()));
    rowColumns.remove(key);
    rowColumns.addFirst(key);
    List<PlanNode.Sort.Key> order =
        new ArrayList<>(SortedRun.listAscendingKeys(1, rowColumns.size()));
    order.addFirst(
        PlanNode.Sort.Key.newBuilder()
            .setDescending(keyMeasure.function() == PlanNode.Aggregate.Function.MAX)
            .build());
    reader =
        new FirstRowsReader(
            source,
            FirstRowsReader.excludeNulls(filters, key),
            groups,
            rowColumns,
            new Truncation(order, 0, Truncation.INITIAL_RESERVE));
  }

  FirstRowsReader getReader() {
    return reader;
  }

  /**
   * Returns the result of each call for each row of the distinct {@code groups}, or null if the
   * reserve of a group is used up.
   */
  @Nullable Map<Measure, Vector> computeResults(
      List<ViewRead> reads, Batch groups, WorkingMemory memory) {
    Batch bestRows =
        reader.selectRows(
            reads,
            groups.getColumnCount(),
            /* expectedRowCount= */ 0,
            memory,
            rows -> selectBestRows(rows, groups));
    return bestRows == null
        ? null
        : Maps.toMap(
            calls, call -> bestRows.getColumn(rowColumns.indexOf(call.arguments().getFirst())));
  }

  private @Nullable Batch selectBestRows(Batch rows, Batch groups) {
    List<Integer> groupColumns = RowLayout.listIndexes(0, groups.getColumnCount());
    int[] groupIds = RowLayout.createKeyTable(groups).findKeys(rows.selectColumns(groupColumns));
    RowOrder order = new RowOrder(reader.getTruncation().listSortKeys(groupColumns.size()));
    int[] bestRows = new int[groups.getRowCount()];
    Arrays.fill(bestRows, -1);
    for (int row = 0; row < groupIds.length; row++) {
      int group = groupIds[row];
      if (group != KeyTable.ABSENT
          && (Truncation.getRowCount(rows, row) > 0 || Truncation.isCutoff(rows, row))
          && (bestRows[group] < 0 || order.compareRows(rows, row, rows, bestRows[group]) < 0)) {
        bestRows[group] = row;
      }
    }
    if (Arrays.stream(bestRows)
        .anyMatch(row -> row >= 0 && Truncation.getRowCount(rows, row) <= 0)) {
      return null;
    }
    return Batch.createLazy(
        bestRows.length,
        rowColumns.size(),
        column ->
            rows.getColumn(groupColumns.size() + column).selectOrNull(bestRows, bestRows.length));
  }
}
