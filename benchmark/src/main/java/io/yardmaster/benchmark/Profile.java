package io.yardmaster.benchmark;

import io.yardmaster.benchmark.workload.Warehouse.BucketCounts;
import java.util.Locale;

/** The sizes of a cluster and its traffic. */
enum Profile {
  CI(6, 3_600, new BucketCounts(8, 4, 1), 400, 30, 20),
  LOCAL(30, 18_000, new BucketCounts(16, 8, 2), 1_000, 150, 100),
  CUSTOMER(300, 180_000, new BucketCounts(48, 16, 4), 4_000, 1_500, 600),
  TARGET(1_000, 1_000_000, new BucketCounts(48, 16, 4), 20_000, 5_000, 3_000),
  /** The customer's hottest table alone, with a whole day of rows. */
  END_OF_DAY(15, 180 * 48, new BucketCounts(48, 16, 4), 720, 270, 108);

  final int nodeCount;
  final int tabletCount;
  final BucketCounts bucketCounts;
  final double loadsPerMinute;
  final int connectionCount;
  final double queriesPerSecond;

  Profile(
      int nodeCount,
      int tabletCount,
      BucketCounts bucketCounts,
      double loadsPerMinute,
      int connectionCount,
      double queriesPerSecond) {
    this.nodeCount = nodeCount;
    this.tabletCount = tabletCount;
    this.bucketCounts = bucketCounts;
    this.loadsPerMinute = loadsPerMinute;
    this.connectionCount = connectionCount;
    this.queriesPerSecond = queriesPerSecond;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
