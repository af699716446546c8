package io.yardmaster.master.repair;

import com.google.common.collect.Sets;
import io.yardmaster.metadata.TabletLayout;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Which nodes were alive and which were leaving when a survey began. Immutable. */
final class NodeStates {
  private final LongSet liveNodeIds;
  private final LongSet leavingNodeIds;

  /** The nodes that are alive and staying. */
  private final int destinationCount;

  NodeStates(LongSet liveNodeIds, LongSet leavingNodeIds) {
    this.liveNodeIds = liveNodeIds;
    this.leavingNodeIds = leavingNodeIds;
    destinationCount = Sets.difference(liveNodeIds, leavingNodeIds).size();
  }

  /** Returns whether a tablet needs another voter, whether or not it can get one. */
  boolean lacksVoter(TabletLayout layout, int bucket) {
    int voterCount = 0;
    for (int slot = layout.getFirstSlot(bucket); slot < layout.getEndSlot(bucket); slot++) {
      voterCount +=
          layout.isVoting(slot) && !leavingNodeIds.contains(layout.getNodeId(slot)) ? 1 : 0;
    }
    return voterCount < layout.getReplicationFactor();
  }

  /**
   * Returns whether repair can improve a tablet's replicas. It cannot add one if every destination
   * has one, as on three nodes of which one is dead; each survey would then check every tablet.
   */
  boolean isMisplaced(TabletLayout layout, int bucket) {
    int stayingCount = 0;
    int freeDestinationCount = destinationCount;
    for (int slot = layout.getFirstSlot(bucket); slot < layout.getEndSlot(bucket); slot++) {
      boolean isAlive = liveNodeIds.contains(layout.getNodeId(slot));
      boolean isLeaving = leavingNodeIds.contains(layout.getNodeId(slot));
      // A replica cannot catch up on a dead node, and an adoption can leave thousands there.
      if (!layout.isWritable(slot) || (!layout.isVoting(slot) && (isAlive || isLeaving))) {
        return true;
      }
      stayingCount += isLeaving ? 0 : 1;
      freeDestinationCount -= isAlive && !isLeaving ? 1 : 0;
    }
    return layout.getEndSlot(bucket) - layout.getFirstSlot(bucket) > layout.getReplicationFactor()
        || (stayingCount < layout.getReplicationFactor() && freeDestinationCount > 0);
  }
}
