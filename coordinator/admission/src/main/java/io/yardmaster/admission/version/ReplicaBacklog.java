package io.yardmaster.admission.version;

import java.time.Duration;

/** The unmerged rowsets of one replica. */
final class ReplicaBacklog {
  // A node with spare capacity merges this many new small rowsets, or this many in all, within this
  // time, even uneven ones.
  private static final int MERGEABLE_VERSION_COUNT = 10;
  private static final int MERGEABLE_ROWSET_COUNT = 33;
  private static final long MERGE_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * A node merges only rowsets of similar size until it has 32, and that merge takes seconds. Sizes
   * up to this one count as similar. See journal/production-bottlenecks.md.
   */
  private static final long MAX_SMALL_WRITE_BYTES = 4 << 10;

  /** Replaces both counts above for this many versions after a larger write. */
  private static final int MERGEABLE_LARGE_ROWSET_COUNT = 64;

  /** A count also falls a little when staged rowsets are published or aborted. */
  private static final int MIN_MERGED_COUNT = 3;

  private long version;
  private int sampledCount;
  private int rowsetCount;
  private long versionAtLastMerge;
  private long mergeableSinceNanos;
  private long versionAtLastLargeWrite = Long.MIN_VALUE;

  ReplicaBacklog(long version, int rowsetCount) {
    this.version = version;
    this.rowsetCount = rowsetCount;
    versionAtLastMerge = version;
  }

  /** Only new versions add to the backlog: no delay helps to merge staged or cloned rowsets. */
  void recordSample(ReplicaSample sample, long nowNanos) {
    long addedCount = Math.max(0, sample.contiguousVersion() - version);
    if (!isMergeable()) {
      mergeableSinceNanos = nowNanos;
    }
    version += addedCount;
    if (sample.writtenBytes() > MAX_SMALL_WRITE_BYTES) {
      versionAtLastLargeWrite = version;
    }
    if (sampledCount + addedCount - sample.rowsetCount() >= MIN_MERGED_COUNT) {
      versionAtLastMerge = version;
    }
    sampledCount = sample.rowsetCount();
    rowsetCount = (int) Math.min(rowsetCount + addedCount, sampledCount);
  }

  int getRowsetCount() {
    return rowsetCount;
  }

  /** Returns whether the node seems to lack the capacity to merge this replica. */
  boolean isMergeOverdue(long nowNanos) {
    return isMergeable() && nowNanos - mergeableSinceNanos > MERGE_TIMEOUT_NANOS;
  }

  private boolean isMergeable() {
    if (versionAtLastLargeWrite > version - MERGEABLE_LARGE_ROWSET_COUNT) {
      return version > versionAtLastMerge && rowsetCount >= MERGEABLE_LARGE_ROWSET_COUNT;
    }
    return version - versionAtLastMerge >= MERGEABLE_VERSION_COUNT
        || (version > versionAtLastMerge && rowsetCount >= MERGEABLE_ROWSET_COUNT);
  }
}
