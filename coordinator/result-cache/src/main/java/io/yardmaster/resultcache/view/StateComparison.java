package io.yardmaster.resultcache.view;

import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Compares two states of one view in all that the table's rows determine. That excludes
 * floating-point sums, the values of MIN_BY and MAX_BY, and rows from either state's cutoffs on.
 */
final class StateComparison {
  private StateComparison() {}

  static boolean areConsistent(ViewState left, ViewState right) {
    ViewDefinition view = left.getDefinition();
    RowLayout layout = view.getLayout();
    Batch leftRows = left.readAllRows();
    Batch rightRows = right.readAllRows();
    List<Integer> keyColumns = RowLayout.listIndexes(0, layout.getKeyCount());
    KeyTable comparedKeys = new KeyTable(Types.select(layout.types(), keyColumns));
    if (view.getTruncation() == null) {
      var _ = comparedKeys.addKeys(leftRows.selectColumns(keyColumns));
      var _ = comparedKeys.addKeys(rightRows.selectColumns(keyColumns));
    } else {
      Batch union = view.truncateRows(layout.mergeRows(List.of(leftRows, rightRows)));
      var _ =
          comparedKeys.addKeys(
              union.retainRows(row -> !Truncation.isCutoff(union, row)).selectColumns(keyColumns));
    }
    Batch leftAligned = alignRows(leftRows, comparedKeys, keyColumns);
    Batch rightAligned = alignRows(rightRows, comparedKeys, keyColumns);
    RowOrder order =
        new RowOrder(
            SortedRun.listAscendingKeys(keyColumns.size(), layout.types().size()).stream()
                .filter(
                    key ->
                        isDeterministic(layout.measures().get(key.getColumn() - keyColumns.size())))
                .toList());
    return IntStream.range(0, comparedKeys.size())
        .allMatch(row -> order.compareRows(leftAligned, row, rightAligned, row) == 0);
  }

  private static boolean isDeterministic(Measure measure) {
    return measure.isExtremum() ? measure.arguments().size() == 1 : measure.isInvertible();
  }

  /** Returns the row for each of {@code keys}, which is all NULL if {@code rows} lack it. */
  private static Batch alignRows(Batch rows, KeyTable keys, List<Integer> keyColumns) {
    int[] rowsById = new int[keys.size()];
    Arrays.fill(rowsById, -1);
    int[] ids = keys.findKeys(rows.selectColumns(keyColumns));
    for (int row = 0; row < ids.length; row++) {
      if (ids[row] != KeyTable.ABSENT) {
        rowsById[ids[row]] = row;
      }
    }
    return Batch.createLazy(
        keys.size(),
        rows.getColumnCount(),
        column -> rows.getColumn(column).selectOrNull(rowsById, rowsById.length));
  }
}
