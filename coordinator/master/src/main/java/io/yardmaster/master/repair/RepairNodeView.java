package io.yardmaster.master.repair;

import com.google.common.collect.Comparators;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.StorageNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The nodes as one {@link TabletRepair} has experienced them, and as its move wants them. */
final class RepairNodeView implements TabletState.NodeView {
  /** A replica that does not vote is replaced after its repairs have failed for this long. */
  private static final Duration NEW_REPLICA_GRACE_PERIOD = Duration.ofSeconds(30);

  final Set<Long> refusingNodeIds = new HashSet<>();

  /** The live nodes that did not answer or execute a command, unless they were busy. */
  final Set<Long> failedNodeIds = new HashSet<>();

  final Set<Long> restagedReplicaIds = new HashSet<>();

  private final RepairContext context;
  private final TabletKey key;
  private final @Nullable Move move;

  RepairNodeView(RepairContext context, TabletKey key, @Nullable Move move) {
    this.context = context;
    this.key = key;
    this.move = move;
  }

  @Override
  public boolean isAlive(long nodeId) {
    return context.nodes().isAlive(nodeId);
  }

  @Override
  public boolean hasRefused(long nodeId) {
    return refusingNodeIds.contains(nodeId);
  }

  @Override
  public boolean hasRestaged(Replica replica) {
    return restagedReplicaIds.contains(replica.id());
  }

  @Override
  public boolean isExpired(long nodeId) {
    return context.nodes().isExpired(nodeId);
  }

  @Override
  public boolean isEvacuating(long nodeId) {
    Partition partition = context.masterContext().getImage().partitions().get(key.partitionId());
    return context.nodes().isEvacuating(nodeId)
        || (move != null && move.sourceNodeId() == nodeId)
        || (partition != null
            && NodeStates.blocksMajority(
                nodeId, partition.layout(), key.bucket(), context.nodes()::isRetained));
  }

  @Override
  public boolean hasExceededFailureTimeout(Replica replica) {
    Duration gracePeriod =
        context.masterContext().getSetting(MasterSettings.DEAD_NODE_GRACE_PERIOD);
    return failedNodeIds.contains(replica.nodeId())
        && context
            .failures()
            .hasFailedFor(
                key,
                replica.nodeId(),
                replica.isVoting()
                    ? gracePeriod
                    : Comparators.min(gracePeriod, NEW_REPLICA_GRACE_PERIOD));
  }

  @Override
  public boolean isOutdated(Replica replica) {
    return context.outdatedReplicas().isOutdated(key, replica);
  }

  @Override
  public boolean tryDelayPromotion(Replica replica) {
    return context.promotionDelays().tryDelayPromotion(replica);
  }

  @Override
  public boolean wasQuarantinedAsCorrupt(Replica replica) {
    return context.divergence().wasQuarantinedAsCorrupt(replica);
  }

  @Override
  public boolean hasNodeBelowWatermark(long nodeId, Tablet tablet) {
    ReplicaPlacer placer = context.placer();
    // Rebalancing chooses such a destination only if no emptier node can take the replica.
    boolean isPlanned = move != null && move.destination().getId() == nodeId && !hasRefused(nodeId);
    return placer.isAboveWatermark(nodeId)
        && !isPlanned
        && placer
            .chooseNode(tablet, /* sizeBytes= */ 0, this::isEvacuating, this::hasFailedEarlier)
            .filter(node -> !placer.isAboveWatermark(node.getId()))
            .isPresent();
  }

  @Override
  public Optional<StorageNode> chooseNode(Tablet tablet, long sizeBytes) {
    ReplicaPlacer placer = context.placer();
    return move == null
        ? placer.chooseNode(tablet, sizeBytes, this::isEvacuating, this::hasFailedEarlier)
        : Optional.of(move.destination())
            .filter(node -> isAlive(node.getId()) && !tablet.hasReplicaOn(node.getId()))
            .filter(node -> !context.nodes().isDrained(node.getId()))
            .filter(node -> placer.admitMove(move.sourceNodeId(), node, sizeBytes));
  }

  @Override
  public Optional<Replica> chooseSource(Replica destination, List<Replica> sources) {
    return sources.stream()
        .max(
            Comparator.comparingLong(
                source ->
                    context
                        .failures()
                        .getNanosSinceFailedClone(source.nodeId(), destination.nodeId())));
  }

  private boolean hasFailedEarlier(long nodeId) {
    return context.failures().hasFailedFor(key, nodeId, Duration.ZERO);
  }
}
