package io.yardmaster.resultcache.store;

import com.google.common.collect.Lists;
import io.yardmaster.metadata.Partition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** The tablets in {@code buckets} of a partition, at its visible version. */
public record PartitionTablets(Partition partition, IntList buckets) {
  /** Opening a tablet costs a node about as much as scanning this many rows. */
  private static final long ROWS_PER_OPENED_TABLET = 500;

  /** A scan spreads to one more node for about this many rows. */
  private static final double ROWS_PER_FRAGMENT = 100_000;

  long getVersion() {
    return partition.visibleVersion();
  }

  /** Returns the cost of a scan. All costs in this package are in units of one scanned row. */
  long estimateScanCost() {
    return (estimateRowsPerTablet() + ROWS_PER_OPENED_TABLET) * buckets.size();
  }

  long estimateRowCount() {
    return estimateRowsPerTablet() * buckets.size();
  }

  /** Returns how many nodes a scan keeps busy. */
  double estimateFragmentCount() {
    return Math.min(buckets.size(), estimateScanCost() / ROWS_PER_FRAGMENT);
  }

  /** Returns parts that each keep at most {@code maxFragmentCount} nodes busy. */
  List<PartitionTablets> splitBuckets(long maxFragmentCount) {
    int partSize = (int) (buckets.size() * Math.min(1, maxFragmentCount / estimateFragmentCount()));
    return Lists.partition(buckets, Math.max(1, partSize)).stream()
        .map(part -> new PartitionTablets(partition, new IntArrayList(part)))
        .toList();
  }

  private long estimateRowsPerTablet() {
    return partition.rowCount() / partition.layout().getBucketCount();
  }
}
