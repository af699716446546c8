package io.yardmaster.master.repair;

import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Finds the partitions and logs that would lose two replicas of a tablet with the drained nodes.
 */
final class DrainedPartitions {
  private DrainedPartitions() {}

  /**
   * Omits a commit log until its base partition has moved. Otherwise the next writer would create
   * another log on the same nodes.
   */
  static List<Partition> listWithTwoDrainedReplicas(ReplicaIndex index) {
    MetadataImage image = index.getImage();
    LongSet drainedNodeIds =
        LongOpenHashSet.toSet(
            image.nodes().values().stream()
                .filter(StorageNode::getDrained)
                .mapToLong(StorageNode::getId));
    if (drainedNodeIds.size() < 2) {
      return List.of();
    }
    LongSet partitionIds = new LongOpenHashSet();
    drainedNodeIds.forEach(nodeId -> partitionIds.addAll(index.listPartitionIds(nodeId)));
    List<Partition> partitions =
        partitionIds
            .longStream()
            .mapToObj(image::getPartition)
            .filter(Partition::created)
            .filter(partition -> hasTwoReplicasOn(partition.layout(), drainedNodeIds))
            .toList();
    LongSet colocatedLogIds = new LongOpenHashSet();
    for (Partition base : partitions) {
      CommitLogs.findCurrentLog(image, base)
          .filter(log -> CommitLogs.isColocated(log, base))
          .ifPresent(log -> colocatedLogIds.add(log.id()));
    }
    return partitions.stream()
        .filter(partition -> !colocatedLogIds.contains(partition.id()))
        .toList();
  }

  private static boolean hasTwoReplicasOn(TabletLayout layout, LongSet nodeIds) {
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      int replicaCount = 0;
      for (int slot = layout.getFirstReplicaIndex(bucket);
          slot < layout.getEndSlot(bucket);
          slot++) {
        replicaCount += nodeIds.contains(layout.getNodeId(slot)) ? 1 : 0;
      }
      if (replicaCount >= 2) {
        return true;
      }
    }
    return false;
  }
}
