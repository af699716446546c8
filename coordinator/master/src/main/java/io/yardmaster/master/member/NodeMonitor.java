package io.yardmaster.master.member;

import com.google.common.collect.Comparators;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/** Keeps a {@link NodeHeartbeat} running for each node of the image. */
public final class NodeMonitor {
  private static final Duration MAX_PROBE_PERIOD = Duration.ofSeconds(1);

  /**
   * A node answers its first heartbeat with a full report (T2). With this spacing the reports take
   * at most 25 MB/s, also in each later round, and leave the network and the nodes to the loads.
   */
  private static final Duration HEARTBEAT_SPACING_PER_REPLICA = Duration.ofNanos(2_000);

  private static final Duration HEARTBEAT_SPACING = Duration.ofMillis(3);

  /** Lets the loads that have waited for the election finish first. */
  private static final Duration MIN_HEARTBEAT_PERIOD = Duration.ofMillis(500);

  private static final Duration MAX_HEARTBEAT_PERIOD = Duration.ofSeconds(20);

  private final MasterContext masterContext;
  private final Long2ObjectMap<NodeHeartbeat> heartbeats = new Long2ObjectLinkedOpenHashMap<>();
  private final ZoneMonitor zones;
  private LongConsumer recoveryListener = _ -> {};

  public NodeMonitor(MasterContext masterContext) {
    this.masterContext = masterContext;
    // A node that has just registered is not alive yet, but has not been found dead either.
    zones =
        new ZoneMonitor(
            masterContext, nodeId -> isAlive(nodeId) || getStatus(nodeId).getError().isEmpty());
  }

  /** Starts the heartbeats. {@code listener} gets the id of each dead node that answers again. */
  public void start(LongConsumer listener) {
    recoveryListener = listener;
    ReplicaIndex index = masterContext.getReplicaIndex();
    Duration period = Duration.ZERO;
    for (long nodeId : index.getImage().nodes().keySet()) {
      period =
          period
              .plus(HEARTBEAT_SPACING)
              .plus(HEARTBEAT_SPACING_PER_REPLICA.multipliedBy(index.getReplicaCount(nodeId)));
    }
    updateNodes(
        Comparators.min(Comparators.max(period, MIN_HEARTBEAT_PERIOD), MAX_HEARTBEAT_PERIOD));
  }

  /** Follows the image after nodes were added, changed or dropped. */
  public void updateNodes() {
    updateNodes(/* heartbeatPeriod= */ Duration.ZERO);
  }

  /** Spreads the first heartbeats over {@code heartbeatPeriod}, or else that of the probes. */
  private void updateNodes(Duration heartbeatPeriod) {
    Set<Long> nodeIds = masterContext.getImage().nodes().keySet();
    heartbeats.keySet().retainAll(nodeIds);
    int divisor = Math.max(1, nodeIds.size());
    Duration probeSpacing = Comparators.min(HEARTBEAT_SPACING, MAX_PROBE_PERIOD.dividedBy(divisor));
    Duration heartbeatSpacing = Comparators.max(probeSpacing, heartbeatPeriod.dividedBy(divisor));
    int addedCount = 0;
    for (long nodeId : nodeIds) {
      if (!heartbeats.containsKey(nodeId)) {
        NodeHeartbeat heartbeat =
            new NodeHeartbeat(
                masterContext, nodeId, () -> recoveryListener.accept(nodeId), zones::updateZones);
        heartbeats.put(nodeId, heartbeat);
        masterContext.scheduleFirstHeartbeat(
            nodeId,
            probeSpacing.multipliedBy(addedCount),
            heartbeat::sendProbe,
            heartbeatSpacing.multipliedBy(addedCount),
            heartbeat::sendHeartbeat);
        addedCount++;
      }
    }
    zones.updateZones();
  }

  public NodeStatus getStatus(long nodeId) {
    NodeHeartbeat heartbeat = heartbeats.get(nodeId);
    return heartbeat == null ? NodeStatus.getDefaultInstance() : heartbeat.getStatus();
  }

  public List<NodeStatus> listStatuses() {
    return heartbeats.values().stream().map(NodeHeartbeat::getStatus).toList();
  }

  public boolean isAlive(long nodeId) {
    return getStatus(nodeId).getAlive();
  }

  /** Returns whether a node is alive by this master's own evidence, and not only presumed to be. */
  public boolean isConfirmedAlive(long nodeId) {
    NodeHeartbeat heartbeat = heartbeats.get(nodeId);
    return heartbeat != null && heartbeat.isConfirmedAlive();
  }

  /** Returns whether a node has neither accepted a heartbeat of this master nor been found dead. */
  public boolean hasUndecidedNodes() {
    return heartbeats
        .keySet()
        .longStream()
        .anyMatch(nodeId -> isAlive(nodeId) && !isConfirmedAlive(nodeId));
  }

  public boolean isDrained(long nodeId) {
    StorageNode node = masterContext.getImage().nodes().get(nodeId);
    return node != null && node.getDrained();
  }

  public boolean isInLostZone(StorageNode node) {
    return zones.isLost(node.getZone());
  }

  public int getLostZoneCount() {
    return zones.getLostZoneCount();
  }

  /**
   * Returns whether a node is past its grace period, but keeps its replicas because its zone is
   * lost or its repair is postponed.
   */
  public boolean isRetained(long nodeId) {
    return isExpired(nodeId) && !isEvacuating(nodeId);
  }

  /**
   * Returns whether a node's replicas must move: it is decommissioning, or dead for too long and
   * not {@linkplain #isRetained retained}.
   */
  public boolean isEvacuating(long nodeId) {
    StorageNode node = masterContext.getImage().nodes().get(nodeId);
    return node == null
        || node.getDecommissioning()
        || (isExpired(nodeId)
            && masterContext.currentTimeMillis() >= node.getRepairPostponedUntilMillis()
            && !zones.retainsDeadNodes(node.getZone()));
  }

  /** Returns whether a node's rows count as lost: it is dropped, or dead for its grace period. */
  public boolean isExpired(long nodeId) {
    NodeHeartbeat heartbeat = heartbeats.get(nodeId);
    return !masterContext.getImage().nodes().containsKey(nodeId)
        || (heartbeat != null && heartbeat.isDeadFor(getGracePeriod()));
  }

  private Duration getGracePeriod() {
    return masterContext.getSetting(MasterSettings.DEAD_NODE_GRACE_PERIOD);
  }
}
