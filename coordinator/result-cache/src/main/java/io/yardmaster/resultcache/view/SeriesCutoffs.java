package io.yardmaster.resultcache.view;

import static java.util.Objects.requireNonNull;

import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import java.util.List;

/**
 * The cutoffs that a build has found so far. A row after that of its series can never be kept, and
 * one comparison is much cheaper than its share of the next sort.
 */
final class SeriesCutoffs {
  private final List<Integer> seriesColumns;
  private final KeyTable series;
  private final RowOrder order;

  /** The row at the id of each series. */
  private final Batch cutoffRows;

  /** {@code truncatedRows} are a result of {@link ViewDefinition#truncateRows}. */
  SeriesCutoffs(ViewDefinition view, Batch truncatedRows) {
    seriesColumns = RowLayout.listIndexes(0, view.getLeadingKeyCount());
    series = new KeyTable(Types.select(view.getBuildTypes(), seriesColumns));
    order = new RowOrder(requireNonNull(view.getTruncation()).listSortKeys(seriesColumns.size()));
    cutoffRows = truncatedRows.retainRows(row -> Truncation.isCutoff(truncatedRows, row)).compact();
    var _ = series.addKeys(cutoffRows.selectColumns(seriesColumns));
  }

  Batch removeLaterRows(Batch rows) {
    int[] ids = series.findKeys(rows.selectColumns(seriesColumns));
    return rows.retainRows(
        row ->
            ids[row] == KeyTable.ABSENT || order.compareRows(rows, row, cutoffRows, ids[row]) <= 0);
  }

  long getRetainedBytes() {
    return series.getRetainedBytes() + cutoffRows.getRetainedBytes();
  }
}
