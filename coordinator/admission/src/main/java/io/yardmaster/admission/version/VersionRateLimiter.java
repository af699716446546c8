package io.yardmaster.admission.version;

import static io.yardmaster.admission.version.VersionDelay.Reason.CLUSTER_BACKLOG;
import static io.yardmaster.admission.version.VersionDelay.Reason.REPLICA_BACKLOG;
import static io.yardmaster.admission.version.VersionDelay.Reason.TRANSACTION_BACKLOG;

import com.google.common.collect.ImmutableSortedSet;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.admission.RejectedException;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Tells one coordinator's transactions when they may write. Confined to {@code loop}. */
public final class VersionRateLimiter {
  /** The nodes' default max_rowset_count, which applies until a refusal reveals another. */
  private static final int DEFAULT_ROWSET_LIMIT = 1_000;

  /** After this many delays without a version, no other load is likely to join a group. */
  private static final int IDLE_DELAY_COUNT = 3;

  private static final long RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

  private final EventLoop loop;
  private final MeterRegistry registry;
  private final Map<Long, PartitionBacklog> partitionsById = new HashMap<>();
  private final Map<Long, Integer> rowsetLimitsByNodeId = new HashMap<>();
  private final Set<Long> backloggedNodeIds = new HashSet<>();
  private final TransactionBacklog transactions;
  private volatile long clusterDelayNanos;

  public VersionRateLimiter(EventLoop loop, MeterRegistry registry) {
    this.loop = loop;
    this.registry = registry;
    transactions = new TransactionBacklog(loop.nanoTime());
    Gauge.builder("yardmaster.load.node.interval", () -> clusterDelayNanos / 1e9)
        .baseUnit("seconds")
        .register(registry);
  }

  /** Returns the delay of a group whose first load arrived at {@code arrivalNanos}. */
  public VersionDelay getGroupDelay(Collection<Long> partitionIds, long arrivalNanos) {
    return computeDelay(
        partitionIds, arrivalNanos, partition -> arrivalNanos - partition.groupStartNanos);
  }

  /**
   * Like {@link #getGroupDelay}, for second phases. Only others of their kind can join them, so a
   * complete checkpoint would save no version by waiting, however busy its partitions are.
   *
   * @param expectsLoads whether further pre-commits of the table are open
   */
  public VersionDelay getSecondPhaseDelay(
      Collection<Long> partitionIds, long arrivalNanos, boolean expectsLoads) {
    return computeDelay(
        partitionIds,
        arrivalNanos,
        partition -> {
          long idleNanos = arrivalNanos - partition.secondPhaseStartNanos;
          if (expectsLoads) {
            return 0;
          }
          // A load that the previous group has left behind is part of the same checkpoint.
          return idleNanos <= 0 ? Long.MAX_VALUE : idleNanos;
        });
  }

  /** {@code getIdleNanos} returns for how long a partition had no load that could have joined. */
  private VersionDelay computeDelay(
      Collection<Long> partitionIds,
      long arrivalNanos,
      ToLongFunction<PartitionBacklog> getIdleNanos) {
    VersionDelay delay = VersionDelay.createNone(arrivalNanos);
    // Counting from the arrival saves versions, and does not lengthen the longest wait.
    VersionDelay sharedDelay =
        delay
            .extendTo(CLUSTER_BACKLOG, arrivalNanos + clusterDelayNanos)
            .extendTo(
                TRANSACTION_BACKLOG, arrivalNanos + transactions.getDelayNanos(loop.nanoTime()));
    for (long partitionId : partitionIds) {
      PartitionBacklog partition = trackPartition(partitionId);
      long intervalNanos = partition.getIntervalNanos(loop.nanoTime());
      if (intervalNanos > 0) {
        delay = delay.extendTo(REPLICA_BACKLOG, partition.groupStartNanos + intervalNanos);
      }
      if (getIdleNanos.applyAsLong(partition)
          < IDLE_DELAY_COUNT * sharedDelay.getNanosAfter(arrivalNanos)) {
        delay = delay.extendTo(sharedDelay.reason(), sharedDelay.endNanos());
      }
    }
    return delay;
  }

  public void recordGroupStart(Collection<Long> partitionIds) {
    partitionIds.forEach(id -> trackPartition(id).groupStartNanos = loop.nanoTime());
  }

  /** Call it in addition to {@link #recordGroupStart}. */
  public void recordSecondPhaseStart(Collection<Long> partitionIds) {
    partitionIds.forEach(id -> trackPartition(id).secondPhaseStartNanos = loop.nanoTime());
  }

  /** Records that the group that started at {@code startNanos} has become visible. */
  public void recordGroupEnd(long startNanos, long rowBytes) {
    transactions.recordGroup(startNanos, loop.nanoTime(), rowBytes);
  }

  /**
   * Reserves a start time for a write that shares its version with no other load. The caller must
   * call {@link #finishUngroupedWrite}. The cluster's delay would save no version, and does not
   * apply.
   *
   * @throws RejectedException if the delay exceeds {@code maxDelay}, or a replica is nearly full
   */
  public VersionDelay admitUngroupedWrite(Collection<Long> partitionIds, Duration maxDelay) {
    long nowNanos = loop.nanoTime();
    List<PartitionBacklog> partitions = partitionIds.stream().map(this::trackPartition).toList();
    VersionDelay delay = VersionDelay.createNone(nowNanos);
    for (PartitionBacklog partition : partitions) {
      if (!partition.acceptsUngroupedWrite(nowNanos)) {
        throw rejectWrite(
            RejectedException.Reason.EXHAUSTED,
            "the unmerged and pre-committed rowsets of a partition are near the nodes' max_rowset_count");
      }
      delay =
          delay.extendTo(
              REPLICA_BACKLOG,
              partition.ungroupedStartNanos + partition.getIntervalNanos(nowNanos));
    }
    if (delay.getNanosAfter(nowNanos) > maxDelay.toNanos()) {
      throw rejectWrite(
          RejectedException.Reason.QUEUE_DELAY,
          "a partition gets versions faster than it compacts them, so the load would wait delayMillis=%d, but its timeout and max_load_queue_delay allow %d"
              .formatted(delay.getNanosAfter(nowNanos) / 1_000_000, maxDelay.toMillis()));
    }
    for (PartitionBacklog partition : partitions) {
      partition.ungroupedStartNanos = delay.endNanos();
      partition.pendingWriteCount++;
    }
    return delay;
  }

  public void finishUngroupedWrite(Collection<Long> partitionIds) {
    partitionIds.forEach(id -> trackPartition(id).pendingWriteCount--);
  }

  /** Returns the number of admitted writes that have not finished, counted once per partition. */
  public long getPendingWriteCount() {
    return partitionsById.values().stream()
        .mapToLong(partition -> partition.pendingWriteCount)
        .sum();
  }

  public void recordSample(long partitionId, ReplicaSample sample) {
    if (trackPartition(partitionId)
        .recordSample(sample, updateRowsetLimit(sample), loop.nanoTime())) {
      backloggedNodeIds.add(sample.nodeId());
    }
  }

  /** Sets the delay of the master's {@link ClusterBacklog}. */
  public void setClusterDelay(double delaySeconds) {
    clusterDelayNanos = (long) (delaySeconds * 1e9);
  }

  /** Returns the delay of the master's {@link ClusterBacklog}. Thread-safe. */
  public Duration getClusterDelay() {
    return Duration.ofNanos(clusterDelayNanos);
  }

  /** Returns the nodes on which a merge was overdue since the last call. */
  public Set<Long> takeBackloggedNodeIds() {
    Set<Long> nodeIds = ImmutableSortedSet.copyOf(backloggedNodeIds);
    backloggedNodeIds.clear();
    return nodeIds;
  }

  /** Forgets the partitions that are no longer written, and returns whether none is left. */
  public boolean evictIdlePartitions() {
    long sinceNanos = loop.nanoTime() - RETENTION_NANOS;
    partitionsById.values().removeIf(partition -> partition.isIdleSince(sinceNanos));
    return partitionsById.isEmpty();
  }

  private int updateRowsetLimit(ReplicaSample sample) {
    int limit = rowsetLimitsByNodeId.getOrDefault(sample.nodeId(), DEFAULT_ROWSET_LIMIT);
    if (sample.isAtRowsetLimit()) {
      limit = Math.clamp(sample.rowsetCount(), 1, limit);
      rowsetLimitsByNodeId.put(sample.nodeId(), limit);
    } else if (sample.rowsetCount() > limit) {
      limit = DEFAULT_ROWSET_LIMIT;
      rowsetLimitsByNodeId.remove(sample.nodeId());
    }
    return limit;
  }

  private PartitionBacklog trackPartition(long partitionId) {
    return partitionsById.computeIfAbsent(
        partitionId,
        _ ->
            new PartitionBacklog(
                DEFAULT_ROWSET_LIMIT, loop.nanoTime() - RETENTION_NANOS, loop.nanoTime()));
  }

  private RejectedException rejectWrite(RejectedException.Reason reason, String detail) {
    return RejectedException.createCounted(registry, "versions", reason, detail);
  }
}
