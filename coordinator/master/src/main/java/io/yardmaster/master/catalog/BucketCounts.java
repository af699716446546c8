package io.yardmaster.master.catalog;

import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.Distribution;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/** Chooses the bucket count of a new partition that states none. */
final class BucketCounts {
  private static final long TARGET_TABLET_BYTES = 1L << 30;

  /** Covers the weekly cycle of daily partitions. */
  private static final int SAMPLE_COUNT = 7;

  private BucketCounts() {}

  static int chooseDefault(Table table, MetadataImage image) {
    Distribution distribution = table.definition().getDistribution();
    return distribution.getIsAutomatic() && image.supports(Feature.AUTOMATIC_BUCKETS)
        ? estimateCount(
            table.partitions().getEntries().reversed().stream()
                .mapToLong(entry -> image.getPartition(entry.id()).statistics().sizeBytes()),
            distribution.getBucketCount())
        : distribution.getBucketCount();
  }

  /**
   * Sizes for the largest of the last loaded partitions, since the newest ones are still filling.
   * Too few of them can only raise {@code initialCount}.
   *
   * @param sizes in bytes, last partition first
   */
  static int estimateCount(LongStream sizes, int initialCount) {
    LongSummaryStatistics sample =
        sizes.filter(size -> size > 0).limit(SAMPLE_COUNT).summaryStatistics();
    return Math.clamp(
        Math.ceilDiv(sample.getMax(), TARGET_TABLET_BYTES),
        sample.getCount() < SAMPLE_COUNT ? initialCount : 1,
        TabletLayout.MAX_BUCKET_COUNT);
  }
}
