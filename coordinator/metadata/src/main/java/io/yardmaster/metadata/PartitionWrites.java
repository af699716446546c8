package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.PartitionWrite;
import java.util.Arrays;
import java.util.Collections;

/**
 * The tablets in which a {@link PartitionWrite} has a rowset, and the versions of those rowsets.
 */
public final class PartitionWrites {
  private PartitionWrites() {}

  /** Returns the written buckets of a partition with {@code bucketCount}, in ascending order. */
  public static int[] listBuckets(PartitionWrite write, int bucketCount) {
    boolean writesAll = write.getBucketsCount() == 0;
    int[] buckets = new int[writesAll ? bucketCount : write.getBucketsCount()];
    Arrays.setAll(buckets, index -> writesAll ? index : write.getBuckets(index));
    return buckets;
  }

  public static boolean includesBucket(PartitionWrite write, int bucket) {
    return findIndex(write, bucket) >= 0;
  }

  /** Returns the version of a written bucket's rowset, or 0 before the transaction commits. */
  public static long getTabletVersion(PartitionWrite write, int bucket) {
    return write.getTabletVersionsCount() == 0
        ? write.getVersion()
        : write.getTabletVersions(findIndex(write, bucket));
  }

  /** Returns {@code write} with the versions of the partition that has just committed it. */
  public static PartitionWrite assignVersions(PartitionWrite write, Partition committed) {
    PartitionWrite.Builder assigned = write.toBuilder().setVersion(committed.committedVersion());
    if (committed.hasTabletCounters()) {
      for (int bucket : committed.listWrittenBuckets(write)) {
        assigned.addTabletVersions(committed.getCommittedTabletVersion(bucket));
      }
    }
    return assigned.build();
  }

  private static int findIndex(PartitionWrite write, int bucket) {
    return write.getBucketsCount() == 0
        ? bucket
        : Collections.binarySearch(write.getBucketsList(), bucket);
  }
}
