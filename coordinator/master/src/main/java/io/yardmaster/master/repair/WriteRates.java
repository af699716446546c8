package io.yardmaster.master.repair;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * What loads have recently written, from the differences between images. Used by one thread at a
 * time.
 */
final class WriteRates {
  private static final double TIME_CONSTANT_SECONDS = 30;

  /** A partition below this rate counts as idle. */
  private static final double MIN_RATE = 0.005;

  // While nodes retain a tablet's first rowsets (P5), a clone copies up to one per version (C2).
  private static final int MAX_SHORT_HISTORY_VERSION = 96;
  private static final long RETENTION_NANOS = Duration.ofMinutes(12).toNanos();

  private final long startNanos;

  /** When each partition passed {@link #MAX_SHORT_HISTORY_VERSION}, if that was recently. */
  private final Long2LongMap longHistoryNanosByPartition = new Long2LongOpenHashMap();

  private Long2DoubleMap ratesByPartition = new Long2DoubleOpenHashMap();
  private MetadataImage image;
  private long nanoTime;

  WriteRates(MetadataImage image, long nanoTime) {
    this.image = image;
    this.nanoTime = nanoTime;
    startNanos = nanoTime;
  }

  /** Adds the commits up to {@code newImage}, and returns their rows, once for each replica. */
  long advanceTo(MetadataImage newImage, long newNanoTime) {
    double decay = Math.exp((nanoTime - newNanoTime) / 1e9 / TIME_CONSTANT_SECONDS);
    Long2DoubleMap newRates = new Long2DoubleOpenHashMap();
    long writtenRowCount = 0;
    for (Partition partition : newImage.partitions().values()) {
      Partition previous = image.partitions().getOrDefault(partition.id(), partition);
      double rate = getRate(partition) * decay;
      if (partition.committedVersion() > previous.committedVersion()) {
        double version = computeMeanTabletVersion(partition);
        double previousVersion = computeMeanTabletVersion(previous);
        rate += (version - previousVersion) / TIME_CONSTANT_SECONDS;
        if (previousVersion <= MAX_SHORT_HISTORY_VERSION && version > MAX_SHORT_HISTORY_VERSION) {
          longHistoryNanosByPartition.put(partition.id(), newNanoTime);
        }
      }
      if (rate >= MIN_RATE) {
        newRates.put(partition.id(), rate);
      }
      writtenRowCount +=
          partition.layout().getReplicationFactor()
              * (partition.statistics().loadedRowCount() - previous.statistics().loadedRowCount());
    }
    longHistoryNanosByPartition
        .values()
        .removeIf((long nanos) -> newNanoTime - nanos > RETENTION_NANOS);
    ratesByPartition = newRates;
    image = newImage;
    nanoTime = newNanoTime;
    return writtenRowCount;
  }

  MetadataImage getImage() {
    return image;
  }

  long getNanoTime() {
    return nanoTime;
  }

  /** Returns the rowsets a second that a replica of {@code partition} gets, on average. */
  double getRate(Partition partition) {
    return ratesByPartition.get(partition.id());
  }

  /**
   * Returns whether a clone might bring so many rowsets that merging them takes minutes. A new
   * master has not seen the history, and assumes so for every partition that is being written.
   */
  boolean hasLongRetainedHistory(Partition partition) {
    return longHistoryNanosByPartition.containsKey(partition.id())
        || (nanoTime - startNanos <= RETENTION_NANOS
            && getRate(partition) > 0
            && computeMeanTabletVersion(partition) > MAX_SHORT_HISTORY_VERSION);
  }

  private static double computeMeanTabletVersion(Partition partition) {
    return IntStream.range(0, partition.layout().getBucketCount())
        .mapToLong(partition::getCommittedTabletVersion)
        .average()
        .orElseThrow();
  }
}
