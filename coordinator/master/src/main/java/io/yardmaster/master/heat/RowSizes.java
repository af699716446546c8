package io.yardmaster.master.heat;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;

/**
 * Estimates bytes from rows. Commits count only rows, and measured sizes arrive a minute late with
 * the nodes' reports. A node's CPU time also follows the values more closely than their encoding.
 */
public final class RowSizes {
  private static final int BYTES_PER_VALUE = 10;

  private RowSizes() {}

  static double estimateBytes(MetadataImage image, Partition partition, double rowCount) {
    return rowCount * image.getTableOf(partition).definition().getColumnsCount() * BYTES_PER_VALUE;
  }

  /** Returns the size of one replica of an average tablet of {@code partition}. */
  public static double estimateReplicaBytes(MetadataImage image, Partition partition) {
    return estimateBytes(image, partition, (double) partition.rowCount())
        / partition.layout().getBucketCount();
  }
}
