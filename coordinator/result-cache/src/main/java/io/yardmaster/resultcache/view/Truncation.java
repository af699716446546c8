package io.yardmaster.resultcache.view;

import com.google.common.collect.ImmutableList;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.SortedRun;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Limits a view to the first rows of each <i>series</i>, the rows with equal leading keys. Such a
 * view serves top rows, and extrema under retraction.
 *
 * <p>A truncated series ends with a row that is marked as its <i>cutoff</i>. Row counts are exact
 * before the first cutoff, a lower bound at it, and meaningless after it. That also holds for a sum
 * of series, so node replies, changes and the series of one answer all combine by plain addition.
 *
 * @param order a total order; key i sorts by trailing key i
 * @param limit the rows that a top-N returns, or 0 for an extremum
 * @param reserve how many distinct rows beyond {@code limit} a scan returns at least
 */
record Truncation(List<PlanNode.Sort.Key> order, int limit, int reserve) {
  static final int INITIAL_RESERVE = 16;

  /** The row count, and the cutoff mark, which changed rows never have. */
  static final ImmutableList<Measure> MEASURES =
      ImmutableList.of(
          Measure.ROW_COUNT,
          new Measure(PlanNode.Aggregate.Function.SUM, List.of(Expressions.FALSE)));

  private static final int RESERVE_GROWTH = 4;
  private static final int MAX_TOTAL_RESERVE = 1 << 15;

  /** About what {@link TruncatedScan} returns for each row of the reserve. */
  private static final int CAPACITY_PER_RESERVE = 4;

  static long getRowCount(Batch rows, int row) {
    return rows.getColumn(rows.getColumnCount() - 2).getLong(row);
  }

  static boolean isCutoff(Batch rows, int row) {
    return rows.getColumn(rows.getColumnCount() - 1).getLong(row) != 0;
  }

  /** Returns how many rows of a series are kept. An extremum counts equal rows once. */
  int getCapacity() {
    return 2 * limit + CAPACITY_PER_RESERVE * reserve;
  }

  Truncation withReserve(int newReserve) {
    return new Truncation(order, limit, newReserve);
  }

  /** Returns the truncation for the next scan after retractions have used up this reserve. */
  Truncation growReserve(int seriesCount) {
    return withReserve(
        Math.clamp(
            MAX_TOTAL_RESERVE / Math.max(1, seriesCount), reserve, RESERVE_GROWTH * reserve));
  }

  /** Returns {@link #order} for rows whose trailing keys start at {@code firstColumn}. */
  List<PlanNode.Sort.Key> listSortKeys(int firstColumn) {
    List<PlanNode.Sort.Key> keys = new ArrayList<>(order.size());
    order.forEach(key -> keys.add(key.toBuilder().setColumn(firstColumn + keys.size()).build()));
    return keys;
  }

  /** Ends each series of the distinct {@code rows} at its first cutoff or at the capacity. */
  Batch truncateRows(Batch rows, int leadingKeyCount) {
    List<PlanNode.Sort.Key> sortKeys =
        new ArrayList<>(SortedRun.listAscendingKeys(0, leadingKeyCount));
    sortKeys.addAll(listSortKeys(leadingKeyCount));
    return truncateSortedRows(rows, leadingKeyCount, new RowOrder(sortKeys).sortRows(rows));
  }

  /** The same where {@code sortedRows} lists the rows by series, and then in {@link #order}. */
  Batch truncateSortedRows(Batch rows, int leadingKeyCount, int[] sortedRows) {
    RowOrder seriesOrder = new RowOrder(SortedRun.listAscendingKeys(0, leadingKeyCount));
    IntArrayList keptRows = new IntArrayList();
    LongArrayList marks = new LongArrayList();
    int seriesRow = -1;
    long freeCapacity = 0;
    for (int row : sortedRows) {
      if (seriesRow < 0 || seriesOrder.compareRows(rows, seriesRow, rows, row) != 0) {
        seriesRow = row;
        freeCapacity = getCapacity();
      }
      if (freeCapacity > 0 && (getRowCount(rows, row) > 0 || isCutoff(rows, row))) {
        long usedCapacity = limit == 0 ? 1 : getRowCount(rows, row);
        freeCapacity = isCutoff(rows, row) ? 0 : freeCapacity - usedCapacity;
        keptRows.add(row);
        marks.add(freeCapacity > 0 ? 0 : 1);
      }
    }
    return rows.selectColumns(RowLayout.listIndexes(0, rows.getColumnCount() - 1))
        .selectRows(keptRows.elements(), keptRows.size())
        .appendColumns(Batch.of(marks.size(), Vector.wrap(Types.BIGINT, marks.toLongArray())));
  }
}
