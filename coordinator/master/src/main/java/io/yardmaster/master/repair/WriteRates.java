package io.yardmaster.master.repair;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;

/**
 * The recent versions per second of each partition, as an exponential average. Each version costs
 * every replica one rowset to compact, whatever its rows. Immutable.
 */
record WriteRates(MetadataImage image, long nanoTime, Long2DoubleOpenHashMap ratesByPartition) {
  private static final double TIME_CONSTANT_SECONDS = 30;

  /** A partition below this rate counts as idle. */
  private static final double MIN_RATE = 0.005;

  WriteRates(MetadataImage image, long nanoTime) {
    this(image, nanoTime, new Long2DoubleOpenHashMap());
  }

  /** Returns the rates after the commits between this image and {@code newImage}. */
  WriteRates update(MetadataImage newImage, long newNanoTime) {
    double decay = Math.exp((nanoTime - newNanoTime) / 1e9 / TIME_CONSTANT_SECONDS);
    WriteRates updated = new WriteRates(newImage, newNanoTime);
    for (Partition partition : newImage.partitions().values()) {
      long versionCount =
          partition.committedVersion()
              - image.partitions().getOrDefault(partition.id(), partition).committedVersion();
      double rate = getRate(partition) * decay + versionCount / TIME_CONSTANT_SECONDS;
      if (rate >= MIN_RATE) {
        updated.ratesByPartition.put(partition.id(), rate);
      }
    }
    return updated;
  }

  double getRate(Partition partition) {
    return ratesByPartition.get(partition.id());
  }
}
