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
 * The groups of one table. A partition's groups start and commit in order, and the loads that
 * arrive meanwhile form the next group. If writes are slow, those of several groups overlap. Only a
 * load that has seen concurrent arrivals, or {@link ExpectedCommits}, make a group wait for more.
 */
final class TableQueue {
  /** Longer than the gaps between the loads that a client sends at once. */
  private static final long ARRIVAL_GAP_NANOS = Duration.ofMillis(1).toNanos();

  /** About the time of a write and a commit, which later loads would otherwise wait for. */
  private static final long MAX_LINGER_NANOS = Duration.ofMillis(8).toNanos();

  /** A replica merges 16 rowsets a second, so overlapping writes never start more often. */
  static final long OVERLAP_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos() / 16;

  /** Per partition. At that interval, it hides writes of up to 250 ms. */
  private static final int MAX_RUNNING_GROUP_COUNT = 4;

  private final GroupWindow window;
  private final ExpectedCommits expectedCommits = new ExpectedCommits();
  private final List<LoadGroup> waitingGroups = new ArrayList<>();
  private final List<RunningGroup> runningGroups = new ArrayList<>();
  private long lastArrivalNanos;
  private boolean expectsArrivals;

  TableQueue(long maxGroupBytes) {
    window = new GroupWindow(maxGroupBytes);
  }

  ExpectedCommits getExpectedCommits() {
    return expectedCommits;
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
    if (joinedGroups.isEmpty()
        || !LoadGroup.canMerge(joinedGroups, queued, window.getMaxGroupBytes())) {
      joinedGroups.forEach(LoadGroup::markFull);
      waitingGroups.add(new LoadGroup(queued));
      return;
    }
    LoadGroup oldestGroup = joinedGroups.removeFirst();
    joinedGroups.forEach(oldestGroup::mergeGroup);
    waitingGroups.removeAll(joinedGroups);
    oldestGroup.addLoad(queued);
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
    List<LoadGroup> unblocked = new ArrayList<>();
    for (LoadGroup group : waitingGroups) {
      if (Collections.disjoint(blockedIds, group.getPartitionIds()) && canOverlap(group)) {
        unblocked.add(group);
      }
      blockedIds.addAll(group.getPartitionIds());
    }
    return unblocked;
  }

  /** Returns how much longer {@code group} waits for loads that were sent with its own. */
  long getLingerNanos(LoadGroup group, long nowNanos) {
    if (group.isSecondPhase()) {
      return expectedCommits.getLingerNanos(group, nowNanos);
    }
    return expectsArrivals
        ? Math.min(
            lastArrivalNanos + ARRIVAL_GAP_NANOS - nowNanos,
            group.getFirstLoad().arrivalNanos() + MAX_LINGER_NANOS - nowNanos)
        : 0;
  }

  /** Returns how much longer {@code group} waits before it overlaps the running groups. */
  long getOverlapDelayNanos(LoadGroup group, long nowNanos) {
    List<RunningGroup> predecessors = listPredecessors(group);
    return predecessors.isEmpty() || group.isFull()
        ? 0
        : predecessors.getLast().getStartNanos() + OVERLAP_INTERVAL_NANOS - nowNanos;
  }

  /**
   * Returns how much longer {@code group} waits so that it can share its index entries with later
   * groups. It is at most {@link #OVERLAP_INTERVAL_NANOS}, even if the running groups are stuck.
   */
  long getSegmentDelayNanos(LoadGroup group, long nowNanos) {
    int index = runningGroups.size() - MAX_RUNNING_GROUP_COUNT;
    return index < 0 || group.getSegmentIds().isEmpty()
        ? 0
        : runningGroups.get(index).getStartNanos() + OVERLAP_INTERVAL_NANOS - nowNanos;
  }

  RunningGroup startGroup(LoadGroup group, long nowNanos) {
    waitingGroups.remove(group);
    if (group.isSecondPhase() && waitingGroups.stream().noneMatch(LoadGroup::isSecondPhase)) {
      expectedCommits.clear();
    }
    RunningGroup running = new RunningGroup(group, nowNanos, listPredecessors(group));
    runningGroups.add(running);
    return running;
  }

  /** Adapts the size of the next groups to the time that {@code running} has taken. */
  void recordDuration(RunningGroup running, long nowNanos, boolean isWritten) {
    long previousMaxBytes = window.getMaxGroupBytes();
    window.recordGroup(running.getInFlightBytes(), nowNanos - running.getStartNanos(), isWritten);
    if (window.getMaxGroupBytes() != previousMaxBytes) {
      regroupLoads(streamLoads());
    }
  }

  /** Puts {@code retries} back, ahead of the loads that arrived later. */
  void finishGroup(RunningGroup running, List<QueuedLoad> retries) {
    runningGroups.remove(running);
    if (!retries.isEmpty()) {
      // The retries wait until the group's successors have returned their loads too.
      runningGroups.forEach(RunningGroup::markExclusive);
      regroupLoads(Stream.concat(retries.stream(), streamLoads()));
    }
    running.finish(/* isRepeated= */ !retries.isEmpty());
  }

  boolean hasWaitingGroups() {
    return !waitingGroups.isEmpty();
  }

  boolean isIdle() {
    return waitingGroups.isEmpty() && runningGroups.isEmpty();
  }

  private boolean canOverlap(LoadGroup group) {
    List<RunningGroup> predecessors = listPredecessors(group);
    return predecessors.isEmpty()
        || (predecessors.size() < MAX_RUNNING_GROUP_COUNT
            && RunningGroup.sumRowBytes(group, predecessors) <= window.getByteCount()
            && !group.getFirstLoad().mayLookUpKeys()
            && predecessors.stream().noneMatch(RunningGroup::isExclusive));
  }

  /** Returns the running groups that share a partition with {@code group}, oldest first. */
  private List<RunningGroup> listPredecessors(LoadGroup group) {
    return runningGroups.stream()
        .filter(running -> running.getGroup().overlapsPartitions(group.getPartitionIds()))
        .toList();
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
