package io.yardmaster.resultcache.delta;

import static com.google.common.base.Preconditions.checkArgument;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import java.util.List;

/** Finds the tablets of keys (W7). */
final class KeyBuckets {
  private KeyBuckets() {}

  /** Returns the index of each distribution column among the key columns. */
  static List<Integer> listDistributionIndexes(Table table) {
    List<Column> keyColumns = table.getKeyColumns();
    List<Integer> indexes =
        table.definition().getDistribution().getColumnIdsList().stream()
            .map(columnId -> ColumnRows.findColumn(keyColumns, columnId))
            .toList();
    checkArgument(
        !indexes.isEmpty() && !indexes.contains(-1),
        "tableId=%s is not distributed by key columns",
        table.id());
    return indexes;
  }

  /** Returns the ascending indexes of the {@code keys} of each bucket. */
  static int[][] groupKeys(Table table, Batch keys, int bucketCount) {
    return BucketHash.groupRows(
        BucketHash.getBuckets(keys.selectColumns(listDistributionIndexes(table)), bucketCount),
        bucketCount);
  }
}
