package io.yardmaster.simulator.node;

import io.yardmaster.protocol.ColumnBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Published rows.
 *
 * @param txnId 0 for version 1 and for the result of a compaction
 */
record Rowset(long startVersion, long endVersion, long txnId, List<ColumnBatch> batches) {
  static long countRows(List<ColumnBatch> batches) {
    long rowCount = 0;
    for (ColumnBatch batch : batches) {
      rowCount += batch.getRowCount();
    }
    return rowCount;
  }

  static List<ColumnBatch> concatenateBatches(Collection<Rowset> rowsets) {
    List<ColumnBatch> batches = new ArrayList<>();
    rowsets.forEach(rowset -> batches.addAll(rowset.batches));
    return batches;
  }
}
