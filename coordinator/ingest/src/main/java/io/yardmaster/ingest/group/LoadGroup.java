package io.yardmaster.ingest.group;

import com.google.common.collect.ImmutableSet;
import io.yardmaster.ingest.lookup.KeyLookup;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.LoadLabel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Loads that will share one transaction, in arrival order. They are connected by common partitions:
 * grouping unrelated loads would save no version, and would tie their partitions together.
 */
final class LoadGroup {
  /** Counted for each load, in addition to its label, which has its keys and offsets. */
  private static final long LABEL_BYTES = 1024;

  /** Bounds the size of the commit record. */
  private static final long MAX_LABEL_BYTES = 4 << 20;

  private final List<QueuedLoad> loads = new ArrayList<>();
  private final Set<Long> partitionIds = new TreeSet<>();
  private long rowBytes;
  private long labelBytes;
  private boolean full;

  LoadGroup(QueuedLoad first) {
    addLoad(first);
  }

  List<QueuedLoad> getLoads() {
    return loads;
  }

  QueuedLoad getFirstLoad() {
    return loads.getFirst();
  }

  Set<Long> getPartitionIds() {
    return partitionIds;
  }

  /** Returns the index segments that were current when its last load arrived. */
  List<Long> getSegmentIds() {
    return loads.getLast().segmentIds();
  }

  /** Returns the partitions and segments in which it takes a version. */
  Set<Long> getVersionedIds() {
    return getSegmentIds().isEmpty()
        ? partitionIds
        : ImmutableSet.<Long>builder().addAll(partitionIds).addAll(getSegmentIds()).build();
  }

  long getRowBytes() {
    return rowBytes;
  }

  /** Returns whether {@code groups} and {@code queued} together are small enough for one group. */
  static boolean canMerge(List<LoadGroup> groups, QueuedLoad queued, long maxRowBytes) {
    long rowBytes = queued.load().rows().byteCount();
    long labelBytes = getLabelBytes(queued);
    for (LoadGroup group : groups) {
      rowBytes += group.rowBytes;
      labelBytes += group.labelBytes;
    }
    // A lookup holds all keys in memory.
    return labelBytes <= MAX_LABEL_BYTES
        && rowBytes <= (queued.mayLookUpKeys() ? KeyLookup.MAX_LOOKUP_BYTES : maxRowBytes);
  }

  private static long getLabelBytes(QueuedLoad queued) {
    return LABEL_BYTES + queued.load().label().getSerializedSize();
  }

  WriteSchema getSchema() {
    return getFirstLoad().load().schema();
  }

  boolean hasNewKeyTime() {
    return getFirstLoad().load().newKeyTime() != null;
  }

  /** Returns whether the loads are the second phases of journaled pre-commits. */
  boolean isSecondPhase() {
    return getFirstLoad().load().isSecondPhase();
  }

  boolean overlapsPartitions(Set<Long> otherPartitionIds) {
    return !Collections.disjoint(partitionIds, otherPartitionIds);
  }

  /** Returns whether all loads write the same partitions, so that none can succeed alone. */
  boolean isUniform() {
    return loads.stream().allMatch(queued -> queued.partitionIds().size() == partitionIds.size());
  }

  boolean writesSegments() {
    return !getSegmentIds().isEmpty()
        || getFirstLoad().partitionIds().size() > getFirstLoad().load().getPartitionIds().size();
  }

  /** After a failure only loads with equal partitions share a group, which isolates its cause. */
  boolean acceptsLoad(QueuedLoad queued) {
    boolean retried = queued.failureCount() > 0 || getFirstLoad().failureCount() > 0;
    return !full
        && overlapsPartitions(queued.partitionIds())
        && getSchema().equals(queued.load().schema())
        && hasSameTargetName(queued.load().label())
        && isSecondPhase() == queued.load().isSecondPhase()
        && hasNewKeyTime() == (queued.load().newKeyTime() != null)
        && (!retried || partitionIds.equals(queued.partitionIds()));
  }

  /** A load that resolved an outdated name must not fail one with the current name. */
  private boolean hasSameTargetName(LoadLabel label) {
    LoadLabel first = getFirstLoad().load().label();
    return first.getTableName().equals(label.getTableName())
        && first.getDatabaseName().equals(label.getDatabaseName());
  }

  /** Keeps a later, smaller load from overtaking the one that did not fit. */
  void markFull() {
    full = true;
  }

  boolean isFull() {
    return full;
  }

  void addLoad(QueuedLoad queued) {
    loads.add(queued);
    partitionIds.addAll(queued.partitionIds());
    rowBytes += queued.load().rows().byteCount();
    labelBytes += getLabelBytes(queued);
  }

  void mergeGroup(LoadGroup other) {
    other.loads.forEach(this::addLoad);
    loads.sort(Comparator.comparingLong(QueuedLoad::sequenceNumber));
  }
}
