package io.yardmaster.master.member;

import com.google.common.collect.Comparators;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/** Keeps a {@link NodeHeartbeat} running for each node of the image. */
public final class NodeMonitor {
  /**
   * A node answers a new epoch with a full report (T2). Spacing keeps those reports from delaying
   * the few nodes that loads are waiting for.
   */
  private static final Duration FIRST_HEARTBEAT_SPACING = Duration.ofMillis(3);

  private static final Duration MAX_FIRST_HEARTBEAT_DELAY = Duration.ofSeconds(1);

  private final MasterContext masterContext;
  private final Long2ObjectMap<NodeHeartbeat> heartbeats = new Long2ObjectLinkedOpenHashMap<>();
  private final Duration gracePeriod;
  private LongConsumer recoveryListener = _ -> {};

  public NodeMonitor(MasterContext masterContext) {
    this.masterContext = masterContext;
    gracePeriod = masterContext.getSetting(MasterSettings.DEAD_NODE_GRACE_PERIOD);
  }

  /** Starts the heartbeats. {@code listener} gets the id of each dead node that answers again. */
  public void start(LongConsumer listener) {
    recoveryListener = listener;
    updateNodes();
  }

  /** Follows the image after nodes were added or dropped. */
  public void updateNodes() {
    Set<Long> nodeIds = masterContext.getImage().nodes().keySet();
    heartbeats.keySet().retainAll(nodeIds);
    Duration spacing =
        Comparators.min(
            FIRST_HEARTBEAT_SPACING, MAX_FIRST_HEARTBEAT_DELAY.dividedBy(nodeIds.size() + 1));
    Duration delay = Duration.ZERO;
    for (long nodeId : nodeIds) {
      if (!heartbeats.containsKey(nodeId)) {
        NodeHeartbeat heartbeat =
            new NodeHeartbeat(masterContext, nodeId, () -> recoveryListener.accept(nodeId));
        heartbeats.put(nodeId, heartbeat);
        masterContext.scheduleFirstHeartbeat(nodeId, delay, heartbeat::sendHeartbeat);
        delay = delay.plus(spacing);
      }
    }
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

  /** Returns whether a node's replicas must move: it is decommissioning, or dead for too long. */
  public boolean isDraining(long nodeId) {
    StorageNode node = masterContext.getImage().nodes().get(nodeId);
    return node == null || node.getDecommissioning() || isExpired(nodeId);
  }

  /** Returns whether a node's rows count as lost: it is dropped, or dead for its grace period. */
  public boolean isExpired(long nodeId) {
    NodeHeartbeat heartbeat = heartbeats.get(nodeId);
    return !masterContext.getImage().nodes().containsKey(nodeId)
        || (heartbeat != null && heartbeat.isDeadFor(gracePeriod));
  }
}
