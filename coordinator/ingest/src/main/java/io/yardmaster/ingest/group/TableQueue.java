package io.yardmaster.ingest.group;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The groups of one table. A group whose partitions are idle is due at once. Loads that arrive
 * while it is between write and commit form a second group, which is due as soon as their arrivals
 * pause. So a burst takes two transactions, and they overlap. A third group waits for one of them.
 */
final class TableQueue {
  /** Keeps a tablet's rows within a frame, and the encoding on the event loop short. */
  private static final long MAX_GROUP_BYTES = 4 << 20;

  private static final int MAX_STARTED_GROUPS_PER_PARTITION = 2;

  /** Longer than the gaps between the loads that a client sends at once. */
  private static final long ARRIVAL_PAUSE_NANOS = Duration.ofMillis(1).toNanos();

  private final List<LoadGroup> waitingGroups = new ArrayList<>();
  private final List<LoadGroup> startedGroups = new ArrayList<>();
  private final Multiset<Long> busyPartitionIds = HashMultiset.create();

  /** Joins, and so merges, the waiting groups that accept the load. */
  void addLoad(QueuedLoad queued) {
    List<LoadGroup> joinedGroups = new ArrayList<>(1);
    long byteCount = queued.load().rows().byteCount();
    for (LoadGroup group : waitingGroups) {
      if (group.acceptsLoad(queued)) {
        joinedGroups.add(group);
        byteCount += group.getByteCount();
      }
    }
    if (joinedGroups.isEmpty() || byteCount > MAX_GROUP_BYTES) {
      joinedGroups.forEach(LoadGroup::markFull);
      waitingGroups.add(new LoadGroup(queued));
      return;
    }
    LoadGroup oldestGroup = joinedGroups.removeFirst();
    joinedGroups.forEach(oldestGroup::mergeGroup);
    waitingGroups.removeAll(joinedGroups);
    oldestGroup.addLoad(queued);
  }

  /** Puts the loads of an aborted transaction back, ahead of those that arrived later. */
  void returnLoads(List<QueuedLoad> loads) {
    if (!loads.isEmpty()) {
      regroupLoads(Stream.concat(loads.stream(), streamLoads()));
    }
  }

  /** Removes the waiting loads for which {@code findResult} has a result, and completes them. */
  void resolveLoads(
      Function<BufferedLoad, Optional<CompletableFuture<LoadResult>>> findResult,
      BiConsumer<QueuedLoad, CompletableFuture<LoadResult>> completeLoad) {
    List<QueuedLoad> loads = streamLoads().toList();
    List<QueuedLoad> remaining = new ArrayList<>();
    for (QueuedLoad queued : loads) {
      findResult
          .apply(queued.load())
          .ifPresentOrElse(
              result -> completeLoad.accept(queued, result), () -> remaining.add(queued));
    }
    if (remaining.size() < loads.size()) {
      regroupLoads(remaining.stream());
    }
  }

  /** Returns for how long the oldest load into one of the partitions has waited. */
  long getQueueDelayNanos(Set<Long> partitionIds, long nowNanos) {
    long delayNanos = 0;
    for (LoadGroup group : waitingGroups) {
      if (group.overlapsPartitions(partitionIds)) {
        delayNanos = Math.max(delayNanos, nowNanos - group.getFirstLoad().arrivalNanos());
      }
    }
    return delayNanos;
  }

  /** Returns the groups that wait for no other group. */
  List<LoadGroup> findUnblockedGroups() {
    Set<Long> blockedIds = new HashSet<>();
    for (LoadGroup group : startedGroups) {
      for (long partitionId : group.getPartitionIds()) {
        if (group.isExclusive()
            || busyPartitionIds.count(partitionId) >= MAX_STARTED_GROUPS_PER_PARTITION) {
          blockedIds.add(partitionId);
        }
      }
    }
    List<LoadGroup> unblocked = new ArrayList<>();
    for (LoadGroup group : waitingGroups) {
      if (!group.overlapsPartitions(blockedIds)
          && !(group.isExclusive() && overlapsStartedGroup(group))) {
        unblocked.add(group);
      }
      blockedIds.addAll(group.getPartitionIds());
    }
    return unblocked;
  }

  /** Returns how much longer an unblocked group waits for further loads. */
  long getLingerNanos(LoadGroup group, long nowNanos) {
    return overlapsStartedGroup(group)
        ? group.getLoads().getLast().arrivalNanos() + ARRIVAL_PAUSE_NANOS - nowNanos
        : 0;
  }

  void startGroup(LoadGroup group) {
    startedGroups.add(group);
    waitingGroups.remove(group);
    busyPartitionIds.addAll(group.getPartitionIds());
  }

  void finishGroup(LoadGroup group) {
    startedGroups.remove(group);
    Multisets.removeOccurrences(busyPartitionIds, group.getPartitionIds());
  }

  boolean hasWaitingGroups() {
    return !waitingGroups.isEmpty();
  }

  boolean isIdle() {
    return waitingGroups.isEmpty() && busyPartitionIds.isEmpty();
  }

  private boolean overlapsStartedGroup(LoadGroup group) {
    return group.overlapsPartitions(busyPartitionIds.elementSet());
  }

  private Stream<QueuedLoad> streamLoads() {
    return waitingGroups.stream().flatMap(group -> group.getLoads().stream());
  }

  private void regroupLoads(Stream<QueuedLoad> loads) {
    List<QueuedLoad> ordered =
        loads.sorted(Comparator.comparingLong(QueuedLoad::sequenceNumber)).toList();
    waitingGroups.clear();
    ordered.forEach(this::addLoad);
  }
}
