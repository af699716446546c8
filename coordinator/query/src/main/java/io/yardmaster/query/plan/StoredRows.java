package io.yardmaster.query.plan;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import java.util.Iterator;

/** Counts the rows that a scan's table stores, whatever its predicate. */
public final class StoredRows {
  private StoredRows() {}

  /** Above {@code maxRowCount}, returns some higher number without visiting every partition. */
  public static long countRows(MetadataImage image, LogicalPlan.Scan scan, long maxRowCount) {
    Table table = image.catalog().getTable(scan.tableId()).viewAreaOf(scan.partitionNames());
    Iterator<PartitionIndex.Entry> entries = table.partitions().getEntries().iterator();
    long rowCount = 0;
    while (entries.hasNext() && rowCount <= maxRowCount) {
      rowCount += image.getPartition(entries.next().id()).rowCount();
    }
    return rowCount;
  }
}
