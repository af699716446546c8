package io.yardmaster.master.repair;

import com.google.common.collect.Sets;
import io.yardmaster.metadata.TabletLayout;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Which nodes were alive and which were draining when a scan began. Immutable. */
final class NodeStates {
  private final LongSet liveNodeIds;
  private final LongSet drainingNodeIds;

  /** The nodes that are alive and not draining. */
  private final int destinationCount;

  NodeStates(LongSet liveNodeIds, LongSet drainingNodeIds) {
    this.liveNodeIds = liveNodeIds;
    this.drainingNodeIds = drainingNodeIds;
    destinationCount = Sets.difference(liveNodeIds, drainingNodeIds).size();
  }

  boolean isAlive(long nodeId) {
    return liveNodeIds.contains(nodeId);
  }

  boolean isDraining(long nodeId) {
    return drainingNodeIds.contains(nodeId);
  }

  /** Returns whether a tablet needs another voter, whether or not it can get one. */
  boolean lacksVoter(TabletLayout layout, int bucket, int replicationFactor) {
    int voterCount = 0;
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      voterCount +=
          layout.isVoting(slot) && !drainingNodeIds.contains(layout.getNodeId(slot)) ? 1 : 0;
    }
    return voterCount < replicationFactor;
  }

  /**
   * Returns whether repair can improve a tablet's replicas. It cannot add one if every destination
   * has one, as on three nodes of which one is dead; each scan would then check every tablet.
   */
  boolean isMisplaced(TabletLayout layout, int bucket, int replicationFactor) {
    int retainedReplicaCount = 0;
    int freeDestinationCount = destinationCount;
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      boolean isAlive = liveNodeIds.contains(layout.getNodeId(slot));
      boolean isDraining = drainingNodeIds.contains(layout.getNodeId(slot));
      // A replica cannot catch up on a dead node, and an adoption can leave thousands there.
      if (!layout.isWritable(slot) || (!layout.isVoting(slot) && (isAlive || isDraining))) {
        return true;
      }
      retainedReplicaCount += isDraining ? 0 : 1;
      freeDestinationCount -= isAlive && !isDraining ? 1 : 0;
    }
    return layout.getEndSlot(bucket) - layout.getFirstReplicaIndex(bucket) > replicationFactor
        || (retainedReplicaCount < replicationFactor && freeDestinationCount > 0);
  }
}
