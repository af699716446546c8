package io.yardmaster.ingest.budget;

import io.micrometer.core.instrument.Gauge;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.MasterMethods;
import io.yardmaster.common.EventLoop;
import io.yardmaster.ingest.transaction.RowsetObserver;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells a group of loads when it may leave. Rule P6 has two limits, and each has its own feedback
 * loop: {@link PartitionPacer} for a replica's merge rate, the master's {@code CompactionThrottle}
 * for the nodes'. While compaction keeps up, neither delays anything.
 */
public final class VersionBudget implements RowsetObserver {

  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);
  private static final long EVIDENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Covers the delay of the compaction limit, and the merge itself. */
  private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(3);

  /**
   * While the cluster is throttled, a load is alone if its partition was idle for this many
   * intervals.
   */
  private static final int IDLE_INTERVAL_COUNT = 3;

  private final EventLoop loop;
  private final ThrottleClient throttle;
  private final Long2ObjectMap<PartitionPacer> pacers = new Long2ObjectLinkedOpenHashMap<>();

  public VersionBudget(ClusterContext cluster, EventLoop loop) {
    this.loop = loop;

    throttle = new ThrottleClient(cluster.master());
    Gauge.builder("yardmaster.load.node.interval", throttle::getIntervalSeconds)
        .baseUnit("seconds")
        .register(cluster.meterRegistry());
  }

  @Override
  public void observeReplica(long partitionId, long nodeId, ReplicaResult result) {
    if (result.getStatus() != Status.OK && result.getStatus() != Status.TOO_MANY_VERSIONS) {
      return;
    }
    if (pacers.isEmpty()) {
      loop.schedule(UPDATE_INTERVAL, this::updateThrottle);
    }
    long nowNanos = loop.nanoTime();
    pacers
        .computeIfAbsent(partitionId, (long _) -> new PartitionPacer(nowNanos))
        .recordReply(nodeId, result, nowNanos);
  }

  /** Charges the partitions for a write that started at {@code startNanos}. */
  public void recordVersion(Set<Long> partitionIds, long startNanos) {
    for (long partitionId : partitionIds) {
      PartitionPacer pacer = pacers.get(partitionId);
      if (pacer != null) {
        pacer.recordVersion(startNanos);
      }
    }
  }

  /** Returns how long after {@code arrivalNanos}, its first load's, a group may leave. */
  public long getDelayNanos(Set<Long> partitionIds, long arrivalNanos) {
    double delaySeconds = 0;
    for (long partitionId : partitionIds) {
      PartitionPacer pacer = pacers.get(partitionId);
      if (pacer == null) {
        continue;
      }
      double idleSeconds = (arrivalNanos - pacer.getVersionNanos()) / 1e9;
      delaySeconds =
          Math.max(
              delaySeconds,
              Math.min(pacer.getIntervalSeconds(), MasterMethods.MAX_THROTTLE_INTERVAL_SECONDS)
                  - idleSeconds);
      // Counting from the arrival saves versions, and does not lengthen the longest wait.
      double nodeInterval = throttle.getIntervalSeconds();
      if (idleSeconds < IDLE_INTERVAL_COUNT * nodeInterval) {
        delaySeconds = Math.max(delaySeconds, nodeInterval);
      }
    }
    return (long) (delaySeconds * 1e9);
  }

  private void updateThrottle() {
    long nowNanos = loop.nanoTime();
    pacers.values().removeIf(pacer -> pacer.expireReplicas(nowNanos));
    if (pacers.isEmpty()) {
      throttle.clearStatus();
      return;
    }
    loop.schedule(UPDATE_INTERVAL, this::updateThrottle);
    Set<Long> starvingNodeIds = new TreeSet<>();
    for (PartitionPacer pacer : pacers.values()) {
      pacer
          .findStarvingNodeIds(MERGE_TIMEOUT, nowNanos - EVIDENCE_NANOS)
          .forEach(starvingNodeIds::add);
    }
    throttle.exchangeStatus(starvingNodeIds);
  }
}
