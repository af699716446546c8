package io.yardmaster.ingest.group;

import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowBuffer;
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
  /** Counted for each load, which also bounds the size of the commit record. */
  private static final int LABEL_BYTES = 1024;

  private final List<QueuedLoad> loads = new ArrayList<>();
  private final Set<Long> partitionIds = new TreeSet<>();
  private long byteCount;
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

  long getByteCount() {
    return byteCount;
  }

  long getRowBytes() {
    return byteCount - (long) LABEL_BYTES * loads.size();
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
    return loads.stream()
        .allMatch(queued -> queued.load().getPartitionIds().size() == partitionIds.size());
  }

  /** After a failure only loads with equal partitions share a group, which isolates its cause. */
  boolean acceptsLoad(QueuedLoad queued) {
    boolean retried = queued.failureCount() > 0 || getFirstLoad().failureCount() > 0;
    return !full
        && overlapsPartitions(queued.load().getPartitionIds())
        && getSchema().equals(queued.load().schema())
        && hasSameTargetName(queued.load().label())
        && isSecondPhase() == queued.load().isSecondPhase()
        && hasNewKeyTime() == (queued.load().newKeyTime() != null)
        && (!retried || partitionIds.equals(queued.load().getPartitionIds()));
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

  void addLoad(QueuedLoad queued) {
    loads.add(queued);
    partitionIds.addAll(queued.load().getPartitionIds());
    byteCount += queued.load().rows().byteCount() + LABEL_BYTES;
  }

  void mergeGroup(LoadGroup other) {
    other.loads.forEach(this::addLoad);
    loads.sort(Comparator.comparingLong(QueuedLoad::sequenceNumber));
  }

  /** A later load's rows follow an earlier one's, so they win within the version too (R4). */
  PartitionedRows concatenateRows() {
    if (loads.size() == 1) {
      return getFirstLoad().load().rows();
    }
    RowBuffer buffer = new RowBuffer(getSchema());
    for (QueuedLoad queued : loads) {
      queued.load().rows().batches().forEach(buffer::appendRows);
    }
    return buffer.takeRows();
  }
}
