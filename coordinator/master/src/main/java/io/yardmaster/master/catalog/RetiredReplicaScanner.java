package io.yardmaster.master.catalog;

import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.master.term.MasterSettings;
import io.yardmaster.master.term.Term;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Drops the retired replicas of a node that stores far more replicas than the image places there.
 * Reports normally reveal them, but a report lists every replica (T1), so such a node may be unable
 * to send one. This scan asks for ranges of tablet ids instead, from the newest down.
 */
public final class RetiredReplicaScanner {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration RESCAN_DELAY = Duration.ofMinutes(1);
  private static final int IDS_PER_REQUEST = 8_192;

  /** The share of {@code max_replicas_per_node} up to which a surplus is left to the reports. */
  private static final double MAX_SURPLUS_FRACTION = 0.1;

  private final Term term;
  private final NodeMonitor nodes;
  private final ReplicaPlacer placer;
  private final NodeCommands nodeCommands;
  private final LongSet scannedNodeIds = new LongOpenHashSet();

  public RetiredReplicaScanner(
      Term term, NodeMonitor nodes, ReplicaPlacer placer, NodeCommands nodeCommands) {
    this.term = term;
    this.nodes = nodes;
    this.placer = placer;
    this.nodeCommands = nodeCommands;
  }

  public void start() {
    term.scheduleRepeatedly(INTERVAL, this::startScans);
  }

  private void startScans() {
    for (long nodeId : term.getImage().nodes().keySet()) {
      if (hasSurplus(nodeId) && scannedNodeIds.add(nodeId)) {
        scanIdsBelow(nodeId, term.getImage().nextId());
      }
    }
  }

  private boolean hasSurplus(long nodeId) {
    return nodes.getStatus(nodeId).getReplicaCount() - placer.getReplicaCount(nodeId)
        > MAX_SURPLUS_FRACTION * term.getSetting(MasterSettings.MAX_REPLICAS_PER_NODE);
  }

  private void scanIdsBelow(long nodeId, long endId) {
    long startId = Math.max(term.getImage().cluster().getFirstId(), endId - IDS_PER_REQUEST);
    if (!hasSurplus(nodeId)) {
      scannedNodeIds.remove(nodeId);
    } else if (startId == endId) {
      // A surplus that remains consists of unknown tablets, which are never dropped (S10).
      term.schedule(RESCAN_DELAY, () -> scannedNodeIds.remove(nodeId));
    } else {
      GetReplicasRequest.Builder request = GetReplicasRequest.newBuilder();
      LongStream.range(startId, endId).forEach(request::addTabletIds);
      nodeCommands.getReplicas(
          nodeId, request, reply -> dropRetiredReplicas(nodeId, startId, endId, reply));
    }
  }

  private void dropRetiredReplicas(long nodeId, long startId, long endId, Reply listing) {
    List<ReplicaInfo> retiredReplicas =
        listing.getGetReplicas().getReplicasList().stream()
            .filter(term.getHistory()::isReplicaRetired)
            .toList();
    if (retiredReplicas.isEmpty()) {
      continueScan(nodeId, startId, endId, listing);
    } else {
      nodeCommands.dropReplicas(
          nodeId, retiredReplicas, reply -> continueScan(nodeId, startId, endId, reply));
    }
  }

  /** Keeps its position after a failure, so a node that restarts repeatedly still progresses. */
  private void continueScan(long nodeId, long startId, long endId, Reply reply) {
    if (reply.getStatus() == Status.OK) {
      scanIdsBelow(nodeId, startId);
    } else {
      term.schedule(INTERVAL, () -> scanIdsBelow(nodeId, endId));
    }
  }
}
