package io.yardmaster.ingest.group;

import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
 * The waiting groups of one table. A partition has at most one group between write and commit, and
 * its groups are dispatched in order. The loads that arrive meanwhile form the next group. Only a
 * load that has seen concurrent arrivals makes a group wait for more.
 */
final class TableQueue {
  /** Longer than the gaps between the loads that a client sends at once. */
  private static final long ARRIVAL_GAP_NANOS = Duration.ofMillis(1).toNanos();

  /** About the time of a write and a commit, which later loads would otherwise wait for. */
  private static final long MAX_LINGER_NANOS = Duration.ofMillis(8).toNanos();

  private final long maxGroupBytes;
  private final List<LoadGroup> waitingGroups = new ArrayList<>();
  private final Set<Long> busyPartitionIds = new HashSet<>();
  private long lastArrivalNanos;
  private boolean expectsArrivals;

  TableQueue(long maxGroupBytes) {
    this.maxGroupBytes = maxGroupBytes;
  }

  /** Joins, and so merges, the waiting groups that accept the load. */
  void addLoad(QueuedLoad queued) {
    lastArrivalNanos = queued.arrivalNanos();
    expectsArrivals =
        queued.load().hasConcurrentArrivals() || (expectsArrivals && hasWaitingGroups());
    List<LoadGroup> joinedGroups = new ArrayList<>(1);
    for (LoadGroup group : waitingGroups) {
      if (group.acceptsLoad(queued)) {
        joinedGroups.add(group);
      }
    }
    if (joinedGroups.isEmpty() || !LoadGroup.canMerge(joinedGroups, queued, maxGroupBytes)) {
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
    Set<Long> blockedIds = new HashSet<>(busyPartitionIds);
    List<LoadGroup> unblocked = new ArrayList<>();
    for (LoadGroup group : waitingGroups) {
      if (Collections.disjoint(blockedIds, group.getPartitionIds())) {
        unblocked.add(group);
      }
      blockedIds.addAll(group.getPartitionIds());
    }
    return unblocked;
  }

  /** Returns how much longer {@code group} waits for loads that were sent with its own. */
  long getLingerNanos(LoadGroup group, long nowNanos) {
    return expectsArrivals
        ? Math.min(
            lastArrivalNanos + ARRIVAL_GAP_NANOS - nowNanos,
            group.getFirstLoad().arrivalNanos() + MAX_LINGER_NANOS - nowNanos)
        : 0;
  }

  void startGroup(LoadGroup group) {
    waitingGroups.remove(group);
    busyPartitionIds.addAll(group.getPartitionIds());
  }

  void finishGroup(LoadGroup group) {
    busyPartitionIds.removeAll(group.getPartitionIds());
  }

  boolean hasWaitingGroups() {
    return !waitingGroups.isEmpty();
  }

  boolean isIdle() {
    return waitingGroups.isEmpty() && busyPartitionIds.isEmpty();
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
