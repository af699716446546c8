package io.yardmaster.master.heat;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;

/**
 * Estimates bytes from rows. Commits count only rows, and measured sizes arrive a minute late with
 * the nodes' reports. A node's CPU time also follows the values more closely than their encoding.
 */
public final class RowSizes {
  private static final int BYTES_PER_VALUE = 10;

  private RowSizes() {}

  /** Returns 0 if the table of {@code partition} was dropped. */
  static double estimateBytes(MetadataImage image, Partition partition, double rowCount) {
    return image
        .catalog()
        .findTable(partition.tableId())
        .map(Table::definition)
        .map(definition -> rowCount * definition.getColumnsCount() * BYTES_PER_VALUE)
        .orElse(0.0);
  }

  /** Returns the size of one replica of an average tablet of {@code partition}. */
  public static double estimateReplicaBytes(MetadataImage image, Partition partition) {
    return estimateBytes(image, partition, (double) partition.rowCount())
        / partition.layout().getBucketCount();
  }
}
