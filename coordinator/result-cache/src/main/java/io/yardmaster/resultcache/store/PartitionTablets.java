package io.yardmaster.resultcache.store;

import com.google.common.collect.Lists;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Partition;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.List;

/**
 * The tablets in {@code buckets} of a partition, at its visible version.
 *
 * @param rate of the scan with which a query would read them
 */
public record PartitionTablets(Partition partition, IntList buckets, ScanRate rate) {

  /** The call to a node, on both of its ends. */
  private static final long CALL_NANOS = 300_000;

  /** A scan of up to this many rows keeps about one core of one node busy. */
  static final long ROWS_PER_STEP = 100_000;

  public PartitionTablets(Partition partition, IntList buckets) {
    this(partition, buckets, ScanRate.FULL_SCAN);
  }

  PartitionTablets withPartition(Partition otherVersion) {
    return new PartitionTablets(otherVersion, buckets, rate);
  }

  public static PartitionTablets ofAllBuckets(Partition partition) {
    return new PartitionTablets(
        partition, IntList.of(Batch.createRowRange(0, partition.layout().getBucketCount())));
  }

  long getVersion() {
    return partition.visibleVersion();
  }

  /** Returns what the query's own scan would cost. */
  long estimateScanNanos() {
    return CALL_NANOS + rate.estimateNanos(estimateRowCount(), buckets.size());
  }

  /** Returns the cost of a plain scan, in units of one scanned row. */
  long estimateScanCost() {
    return (estimateRowsPerTablet() + ScanRate.ROWS_PER_OPENED_TABLET) * buckets.size();
  }

  public long estimateRowCount() {
    return estimateRowsPerTablet() * buckets.size();
  }

  /**
   * Returns parts of one tablet or at most {@link #ROWS_PER_STEP}. Neighboring buckets share their
   * nodes, so the parts are in a scattered order.
   */
  List<PartitionTablets> splitIntoSteps() {
    if (estimateRowCount() <= ROWS_PER_STEP) {
      return List.of(this);
    }
    // Aligned powers of two are the buckets that prefer the same node.
    int partSize = (int) Math.max(1, Long.highestOneBit(ROWS_PER_STEP / estimateRowsPerTablet()));
    return Lists.partition(buckets, partSize).stream()
        .sorted(Comparator.comparingInt(part -> HashCommon.mix(part.getFirst())))
        .map(part -> new PartitionTablets(partition, new IntArrayList(part)))
        .toList();
  }

  private long estimateRowsPerTablet() {
    return partition.rowCount() / partition.layout().getBucketCount();
  }
}
