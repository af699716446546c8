package io.yardmaster.ingest.transaction;

import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps the transactions that cannot share a version within what their replicas compact. Waiting
 * saves them no version, so unlike groups they wait only as rowsets accumulate. Each reserves a
 * start time on arrival, which lets the gate refuse it at once if that is too far ahead. Confined
 * to the event loop.
 */
public final class VersionGate implements RowsetObserver {
  /** The nodes' default max_rowset_count, until a refusal reveals a lower one. */
  private static final int DEFAULT_ROWSET_LIMIT = 1_000;

  /** Beyond this count, groups of small loads into the same partition wait noticeably. */
  private static final double SOFT_ROWSET_LIMIT = 110;

  private static final double INTERVAL_AT_SOFT_LIMIT_SECONDS = 0.5;
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(30);

  /** Makes the interval negligible up to half of a limit. */
  private static final int CURVE_EXPONENT = 8;

  /** A replica further behind has a version gap. It needs repair, and pacing would not help it. */
  private static final int MAX_VERSION_LAG = 32;

  private static final long COUNT_VALIDITY_NANOS = Duration.ofSeconds(1).toNanos();

  private static final class PartitionState {
    int rowsetLimit = DEFAULT_ROWSET_LIMIT;
    int highestRowsetCount;
    long countNanos;

    /** The admitted writes that {@code highestRowsetCount} does not include yet. */
    int pendingWriteCount;

    long nextStartNanos;

    PartitionState(long nowNanos) {
      countNanos = nowNanos;
      nextStartNanos = nowNanos;
    }

    /** The last write reserved its interval by a count that its own replies have now replaced. */
    void finishWrite(boolean twoPhase, long nowNanos) {
      if (--pendingWriteCount == 0) {
        nextStartNanos =
            nowNanos + Math.min(nextStartNanos - nowNanos, computeIntervalNanos(twoPhase));
      }
    }

    /**
     * The soft limit does not apply to two-phase loads: a job commits none of its hundreds until
     * all are pre-committed, and until then the replicas cannot compact them.
     */
    long computeIntervalNanos(boolean twoPhase) {
      double rowsetCount = highestRowsetCount + pendingWriteCount;
      double occupancy = Math.min(1, rowsetCount / rowsetLimit);
      double softOccupancy = twoPhase ? 0 : Math.min(1, rowsetCount / SOFT_ROWSET_LIMIT);
      double seconds =
          Math.pow(occupancy, CURVE_EXPONENT) / (1 - occupancy)
              + Math.pow(softOccupancy, CURVE_EXPONENT) * INTERVAL_AT_SOFT_LIMIT_SECONDS;
      return Math.min((long) (seconds * 1e9), MAX_INTERVAL.toNanos());
    }
  }

  private final MetadataView metadata;
  private final EventLoop loop;
  private final Duration maxQueueDelay;
  private final Long2ObjectMap<PartitionState> states = new Long2ObjectOpenHashMap<>();

  VersionGate(ClusterContext cluster, EventLoop loop) {
    this.loop = loop;
    metadata = cluster.metadata();
    maxQueueDelay = cluster.settings().get(IngestSettings.MAX_LOAD_QUEUE_DELAY);
  }

  /**
   * Starts {@code write}, which opens a rowset in each of the partitions, once they can take it.
   * Throws {@code OVERLOADED} if that is after the queue delay limit or {@code deadlineNanos}.
   */
  CompletableFuture<Void> admitWrite(
      Collection<Long> partitionIds,
      boolean twoPhase,
      long deadlineNanos,
      Supplier<CompletableFuture<Void>> write) {
    long nowNanos = loop.nanoTime();
    List<PartitionState> partitions = partitionIds.stream().map(this::trackPartition).toList();
    long delayNanos = 0;
    for (PartitionState partition : partitions) {
      delayNanos = Math.max(delayNanos, partition.nextStartNanos - nowNanos);
      if (delayNanos > Math.clamp(deadlineNanos - nowNanos, 0, maxQueueDelay.toNanos())) {
        throw new YardmasterException(
            ErrorCode.OVERLOADED,
            ("A partition with rowsetCount=%d gets versions faster than it compacts them, so the load would"
                    + " wait %d ms, beyond its timeout or max_load_queue_delay=%d ms. Retry later, or send fewer and larger loads")
                .formatted(
                    partition.highestRowsetCount,
                    delayNanos / 1_000_000,
                    maxQueueDelay.toMillis()));
      }
    }
    for (PartitionState partition : partitions) {
      partition.nextStartNanos = nowNanos + delayNanos + partition.computeIntervalNanos(twoPhase);
      partition.pendingWriteCount++;
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    if (delayNanos == 0) {
      turn.complete(null);
    } else {
      loop.schedule(Duration.ofNanos(delayNanos), () -> turn.complete(null));
    }
    return turn.thenCompose(_ -> write.get())
        .whenComplete(
            (_, _) ->
                partitions.forEach(partition -> partition.finishWrite(twoPhase, loop.nanoTime())));
  }

  /** Returns the number of admitted writes that have not ended, counted once per partition. */
  public long getPendingWriteCount() {
    return states.values().stream().mapToLong(state -> state.pendingWriteCount).sum();
  }

  @Override
  public void observeReplica(long partitionId, long nodeId, ReplicaResult result) {
    PartitionState state = states.get(partitionId);
    if (state == null || isLagging(partitionId, result)) {
      return;
    }
    if (result.getStatus() == Status.TOO_MANY_VERSIONS) {
      state.rowsetLimit = Math.clamp(result.getRowsetCount(), 1, state.rowsetLimit);
    }
    long nowNanos = loop.nanoTime();
    if (result.getRowsetCount() >= state.highestRowsetCount
        || nowNanos - state.countNanos > COUNT_VALIDITY_NANOS) {
      state.highestRowsetCount = result.getRowsetCount();
      state.countNanos = nowNanos;
    }
  }

  private boolean isLagging(long partitionId, ReplicaResult result) {
    Partition partition = metadata.getImage().partitions().get(partitionId);
    return partition == null
        || partition.visibleVersion() - result.getContiguousVersion() > MAX_VERSION_LAG;
  }

  private PartitionState trackPartition(long partitionId) {
    if (states.isEmpty()) {
      loop.schedule(MAX_INTERVAL, this::forgetIdlePartitions);
    }
    return states.computeIfAbsent(partitionId, (long _) -> new PartitionState(loop.nanoTime()));
  }

  private void forgetIdlePartitions() {
    long nowNanos = loop.nanoTime();
    states
        .values()
        .removeIf(
            state ->
                state.pendingWriteCount == 0
                    && nowNanos - state.nextStartNanos > MAX_INTERVAL.toNanos());
    if (!states.isEmpty()) {
      loop.schedule(MAX_INTERVAL, this::forgetIdlePartitions);
    }
  }
}
