package io.yardmaster.master.member;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps the first versions that a zone or a drained node misses from being merged with earlier
 * ones. Once such a merge's inputs have expired, a returning node copies the whole replica (C2),
 * even for one late row. See journal/zones-test.md.
 */
public final class CompactionHolds {
  /**
   * With the three versions that may be unmerged already, this stays below the ten from which
   * admission suspects a node of lacking compaction capacity.
   */
  private static final int MAX_HELD_VERSION_COUNT = 6;

  private record HeldTablet(long partitionId, int bucket) {}

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final Map<HeldTablet, Long> firstHeldVersions = new HashMap<>();
  private int prunedSize;

  public CompactionHolds(MasterContext masterContext, NodeMonitor nodes) {
    this.masterContext = masterContext;
    this.nodes = nodes;
  }

  /** Returns whether the tablet's compaction limit must stay. A later load or report asks again. */
  public boolean tryHoldTablet(Partition partition, int bucket) {
    HeldTablet tablet = new HeldTablet(partition.id(), bucket);
    if (!hasAbsentVoterThatMayReturn(partition.layout(), bucket)) {
      firstHeldVersions.remove(tablet);
      return false;
    }
    removeDroppedTablets();
    long version = partition.getVisibleTabletVersion(bucket);
    return version - firstHeldVersions.computeIfAbsent(tablet, _ -> version)
        < MAX_HELD_VERSION_COUNT;
  }

  /** Forgets dropped partitions whenever the map has doubled. */
  private void removeDroppedTablets() {
    if (firstHeldVersions.size() > 2 * prunedSize) {
      Map<Long, Partition> partitions = masterContext.getImage().partitions();
      firstHeldVersions.keySet().removeIf(tablet -> !partitions.containsKey(tablet.partitionId()));
      prunedSize = firstHeldVersions.size();
    }
  }

  /** A new master gets reports before it finds the zone lost, so any unconfirmed node counts. */
  private boolean hasAbsentVoterThatMayReturn(TabletLayout layout, int bucket) {
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      long nodeId = layout.getNodeId(slot);
      if (layout.isVoting(slot) && !nodes.isConfirmedAlive(nodeId) && isExpectedBack(nodeId)) {
        return true;
      }
    }
    return false;
  }

  /** A delayed limit can name a node that was dropped meanwhile. */
  private boolean isExpectedBack(long nodeId) {
    StorageNode node = masterContext.getImage().nodes().get(nodeId);
    return node != null && (!node.getZone().isEmpty() || node.getDrained());
  }
}
