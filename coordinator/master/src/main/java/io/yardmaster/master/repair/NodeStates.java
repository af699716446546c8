package io.yardmaster.master.repair;

import com.google.common.collect.Sets;
import io.yardmaster.metadata.TabletLayout;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongPredicate;

/** Which nodes were alive, evacuating or retained when a scan began. Immutable. */
final class NodeStates {
  private final LongSet liveNodeIds;
  private final LongSet evacuatingNodeIds;
  private final LongSet retainedNodeIds;

  /** The nodes that are alive and not evacuating. */
  private final int destinationCount;

  NodeStates(LongSet liveNodeIds, LongSet evacuatingNodeIds, LongSet retainedNodeIds) {
    this.liveNodeIds = liveNodeIds;
    this.evacuatingNodeIds = evacuatingNodeIds;
    this.retainedNodeIds = retainedNodeIds;
    destinationCount = Sets.difference(liveNodeIds, evacuatingNodeIds).size();
  }

  /**
   * Returns whether a tablet's replica on {@code nodeId} must be replaced although its zone retains
   * it. Otherwise the tablet would accept no load for as long as the zone is lost.
   */
  static boolean blocksMajority(
      long nodeId, TabletLayout layout, int bucket, LongPredicate isRetained) {
    return isRetained.test(nodeId)
        && !layout.hasMajority(bucket, slot -> !isRetained.test(layout.getNodeId(slot)));
  }

  boolean hasSameState(NodeStates other, long nodeId) {
    return liveNodeIds.contains(nodeId) == other.liveNodeIds.contains(nodeId)
        && evacuatingNodeIds.contains(nodeId) == other.evacuatingNodeIds.contains(nodeId)
        && retainedNodeIds.contains(nodeId) == other.retainedNodeIds.contains(nodeId);
  }

  private boolean isEvacuating(TabletLayout layout, int bucket, int slot) {
    long nodeId = layout.getNodeId(slot);
    return evacuatingNodeIds.contains(nodeId)
        || blocksMajority(nodeId, layout, bucket, retainedNodeIds::contains);
  }

  /** Returns whether a tablet needs another voter, whether or not it can get one. */
  boolean lacksVoter(TabletLayout layout, int bucket, int replicationFactor) {
    int voterCount = 0;
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      voterCount += layout.isVoting(slot) && !isEvacuating(layout, bucket, slot) ? 1 : 0;
    }
    return voterCount < replicationFactor;
  }

  /**
   * Returns whether repair can improve a tablet's replicas. It cannot add one if every destination
   * has one, as on three nodes of which one is dead; each scan would then check every tablet.
   */
  boolean isMisplaced(TabletLayout layout, int bucket, int replicationFactor) {
    int remainingReplicaCount = 0;
    int freeDestinationCount = destinationCount;
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      boolean isAlive = liveNodeIds.contains(layout.getNodeId(slot));
      boolean isEvacuating = isEvacuating(layout, bucket, slot);
      // A replica cannot catch up on a dead node, and an adoption can leave thousands there.
      if (!layout.isWritable(slot) || (!layout.isVoting(slot) && (isAlive || isEvacuating))) {
        return true;
      }
      remainingReplicaCount += isEvacuating ? 0 : 1;
      freeDestinationCount -= isAlive && !isEvacuating ? 1 : 0;
    }
    return layout.getEndSlot(bucket) - layout.getFirstReplicaIndex(bucket) > replicationFactor
        || (remainingReplicaCount < replicationFactor && freeDestinationCount > 0);
  }
}
