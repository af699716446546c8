package io.yardmaster.master.catalog;

import com.google.common.collect.Comparators;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.metadata.proto.SkippedIds;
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
  private static final Duration MAX_PAUSE = Duration.ofMinutes(1);
  private static final int PAUSE_FACTOR = 10;
  private static final int IDS_PER_REQUEST = 8_192;

  /** The share of {@code max_replicas_per_node} up to which a surplus is left to the reports. */
  private static final double MAX_SURPLUS_FRACTION = 0.1;

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final ReplicaPlacer placer;
  private final NodeCommands nodeCommands;
  private final LongSet scannedNodeIds = new LongOpenHashSet();

  public RetiredReplicaScanner(
      MasterContext masterContext,
      NodeMonitor nodes,
      ReplicaPlacer placer,
      NodeCommands nodeCommands) {
    this.masterContext = masterContext;
    this.nodes = nodes;
    this.placer = placer;
    this.nodeCommands = nodeCommands;
  }

  public void start() {
    masterContext.scheduleRepeatedly(INTERVAL, this::startScans);
  }

  private void startScans() {
    for (long nodeId : masterContext.getImage().nodes().keySet()) {
      if (hasSurplus(nodeId) && scannedNodeIds.add(nodeId)) {
        new Scan(nodeId).listNextRange();
      }
    }
  }

  private boolean hasSurplus(long nodeId) {
    return nodes.getStatus(nodeId).getReplicaCount() - placer.getReplicaCount(nodeId)
        > MAX_SURPLUS_FRACTION * masterContext.getSetting(MasterSettings.MAX_REPLICAS_PER_NODE);
  }

  /** One pass over the ids that this journal has allocated. */
  private final class Scan {
    private final long nodeId;
    private final long startNanos = masterContext.nanoTime();
    private long endId = masterContext.getImage().nextId();

    Scan(long nodeId) {
      this.nodeId = nodeId;
    }

    void listNextRange() {
      for (SkippedIds skipped : masterContext.getImage().cluster().getSkippedIdsList().reversed()) {
        if (skipped.getFirstId() < endId && endId <= skipped.getEndId()) {
          endId = skipped.getFirstId();
        }
      }
      if (getStartId() >= endId || !hasSurplus(nodeId)) {
        // Unknown tablets are never dropped (S10), so a surplus can remain and repeat the scan.
        Duration pause =
            Duration.ofNanos(masterContext.nanoTime() - startNanos).multipliedBy(PAUSE_FACTOR);
        masterContext.schedule(
            Comparators.min(pause, MAX_PAUSE), () -> scannedNodeIds.remove(nodeId));
        return;
      }
      GetReplicasRequest.Builder request = GetReplicasRequest.newBuilder();
      LongStream.range(getStartId(), endId).forEach(request::addTabletIds);
      nodeCommands.getReplicas(nodeId, request, this::dropRetiredReplicas);
    }

    private void dropRetiredReplicas(Reply listing) {
      List<ReplicaInfo> retiredReplicas =
          listing.getGetReplicas().getReplicasList().stream()
              .filter(masterContext.getTransactionStore()::isReplicaRetired)
              .toList();
      if (retiredReplicas.isEmpty()) {
        finishRange(listing);
      } else {
        nodeCommands.dropReplicas(nodeId, retiredReplicas, this::finishRange);
      }
    }

    /** Keeps its position after a failure, so a node that restarts repeatedly still progresses. */
    private void finishRange(Reply reply) {
      if (reply.getStatus() == Status.OK) {
        endId = getStartId();
        listNextRange();
      } else {
        masterContext.schedule(INTERVAL, this::listNextRange);
      }
    }

    private long getStartId() {
      return Math.max(masterContext.getImage().cluster().getFirstId(), endId - IDS_PER_REQUEST);
    }
  }
}
