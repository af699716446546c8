package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.PartitionSizes;

/**
 * The size of a partition, for planning and for listings. No query result depends on it.
 *
 * @param loadedRowCount the rows of all visible loads, before replacement and deletion
 * @param mergedRowCount how many of those the nodes' compaction has removed, as last measured
 * @param sizeBytes the bytes of one replica of each tablet, as last measured
 * @param updateTimeMillis when the last load became visible, or 0 if that is unknown
 */
public record PartitionStatistics(
    long loadedRowCount, long mergedRowCount, long sizeBytes, long updateTimeMillis) {
  public static final PartitionStatistics EMPTY = ofRowCount(0);

  public static PartitionStatistics ofRowCount(long rowCount) {
    return new PartitionStatistics(rowCount, 0, 0, 0);
  }

  /** Returns about how many rows a scan reads, including replaced ones that await compaction. */
  public long storedRowCount() {
    return loadedRowCount - mergedRowCount;
  }

  /** Returns the sums of the counts, and the later update time. */
  public PartitionStatistics plus(PartitionStatistics other) {
    return new PartitionStatistics(
        loadedRowCount + other.loadedRowCount,
        mergedRowCount + other.mergedRowCount,
        sizeBytes + other.sizeBytes,
        Math.max(updateTimeMillis, other.updateTimeMillis));
  }

  public PartitionStatistics withUpdateTime(long timeMillis) {
    return new PartitionStatistics(loadedRowCount, mergedRowCount, sizeBytes, timeMillis);
  }

  public PartitionStatistics withSize(PartitionSizes.Size size) {
    return new PartitionStatistics(
        loadedRowCount, size.getMergedRowCount(), size.getSizeBytes(), updateTimeMillis);
  }
}
