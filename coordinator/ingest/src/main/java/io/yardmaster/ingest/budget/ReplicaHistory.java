package io.yardmaster.ingest.budget;

import java.time.Duration;

/**
 * What write replies reveal of one replica's compaction.
 *
 * <p>A count alone does not show whether the node is behind, because size-tiered merging leaves a
 * healthy replica with anything from 2 to 30 rowsets. Merges do: {@code contiguous_version -
 * rowset_count} rises only through them.
 */
final class ReplicaHistory {
  /** So many new rowsets form a tier even if their sizes vary widely. */
  private static final int MERGEABLE_VERSION_COUNT = 10;

  /** The difference also moves a little with the number of staged rowsets. */
  private static final int MIN_DETECTED_MERGE = 3;

  /** Only a clone adds this many rowsets between two writes. It can copy one per version (C2). */
  private static final int MIN_CLONED_COUNT = 128;

  private final long nodeId;
  private int rowsetCount;
  private int clonedRowsetCount;
  private long version;
  private long updateNanos;
  private long mergedCount = Long.MIN_VALUE;
  private long versionAtLastMerge;
  private boolean mergeable;
  private long mergeableNanos;

  ReplicaHistory(long nodeId) {
    this.nodeId = nodeId;
  }

  void recordReply(long contiguousVersion, int newRowsetCount, long nowNanos) {
    int addedCount = newRowsetCount - rowsetCount;
    clonedRowsetCount =
        Math.min(
            newRowsetCount, clonedRowsetCount + (addedCount >= MIN_CLONED_COUNT ? addedCount : 0));
    rowsetCount = newRowsetCount;
    version = contiguousVersion;
    updateNanos = nowNanos;
    if (version - rowsetCount - MIN_DETECTED_MERGE >= mergedCount) {
      mergedCount = version - rowsetCount;
      versionAtLastMerge = version;
      mergeable = false;
    } else if (!mergeable && version - versionAtLastMerge >= MERGEABLE_VERSION_COUNT) {
      mergeable = true;
      mergeableNanos = nowNanos;
    }
  }

  /** Returns whether the replica has had rowsets to merge for longer than {@code timeout}. */
  boolean isStarved(Duration timeout) {
    return mergeable && updateNanos - mergeableNanos > timeout.toNanos();
  }

  long getNodeId() {
    return nodeId;
  }

  /** Leaves out the rowsets from a clone, which fewer versions would hardly help to merge. */
  int getWrittenRowsetCount() {
    return rowsetCount - clonedRowsetCount;
  }

  long getVersion() {
    return version;
  }

  long getUpdateNanos() {
    return updateNanos;
  }
}
