package io.yardmaster.master.heat;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Finds the young partitions with many tiny versions. While nodes retain such a tablet's first
 * rowsets (P5), a clone copies up to one per version (C2).
 */
final class RetainedHistories {
  private static final int MAX_SHORT_HISTORY_VERSION = 96;
  private static final Duration RETENTION = Duration.ofMinutes(12);

  /** A replica merges 16 rowsets a second, so a tablet with more versions is past the retention. */
  private static final long MAX_RETAINED_VERSION = 16 * RETENTION.toSeconds();

  /** Larger rowsets are merged in tiers, and a clone copies those tiers. */
  private static final double MAX_TINY_ROWSET_BYTES = 4096;

  private final long startNanos;
  private final Long2LongMap expiryNanosByPartitionId = new Long2LongOpenHashMap();

  RetainedHistories(long startNanos) {
    this.startNanos = startNanos;
  }

  /** Records that the tablets of {@code partition} got {@code addedCount} versions, on average. */
  void recordVersions(MetadataImage image, Partition partition, double addedCount, long nanoTime) {
    double version =
        IntStream.range(0, partition.layout().getBucketCount())
            .mapToLong(partition::getVisibleTabletVersion)
            .average()
            .orElseThrow();
    double loadedBytes =
        RowSizes.estimateBytes(image, partition, (double) partition.statistics().loadedRowCount());
    if (version <= MAX_SHORT_HISTORY_VERSION
        || version > MAX_RETAINED_VERSION
        || loadedBytes / partition.layout().getBucketCount() / version > MAX_TINY_ROWSET_BYTES) {
      return;
    }
    // A new master has not seen when a partition passed the limit, and assumes at its own start.
    long passedNanos = version - addedCount <= MAX_SHORT_HISTORY_VERSION ? nanoTime : startNanos;
    expiryNanosByPartitionId.putIfAbsent(partition.id(), passedNanos + RETENTION.toNanos());
  }

  LongSet listLongHistoryPartitionIds(long nanoTime) {
    expiryNanosByPartitionId.values().removeIf((long expiryNanos) -> nanoTime - expiryNanos > 0);
    return new LongOpenHashSet(expiryNanosByPartitionId.keySet());
  }
}
