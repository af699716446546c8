package io.yardmaster.master.repair;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.function.ToDoubleFunction;

/**
 * One measure of the stored data on each node, and what its imbalance costs. The cost is zero
 * within a tolerated range and grows quadratically outside it.
 */
final class NodeUtilization {
  private static final double REPLICA_COUNT_TOLERANCE = 0.05;
  private static final double ROW_COUNT_TOLERANCE = 0.1;

  /** Differences that are small against this many rows per node are not worth a clone. */
  private static final double MIN_SIGNIFICANT_ROW_COUNT = 10_000_000;

  private final ToDoubleFunction<Partition> getReplicaLoad;
  private final Long2DoubleOpenHashMap levelsByNodeId = new Long2DoubleOpenHashMap();

  private final double meanLevel;
  private double minLevel;
  private double maxLevel;
  private double weight;

  private NodeUtilization(
      MetadataImage image,
      List<StorageNode> nodes,
      LongToDoubleFunction getLevel,
      ToDoubleFunction<Partition> getReplicaLoad) {
    this.getReplicaLoad = getReplicaLoad;
    for (long nodeId : image.nodes().keySet()) {
      levelsByNodeId.put(nodeId, getLevel.applyAsDouble(nodeId));
    }
    meanLevel =
        nodes.stream().mapToDouble(node -> levelsByNodeId.get(node.getId())).average().orElse(0);
  }

  static NodeUtilization ofReplicaCounts(ReplicaIndex index, List<StorageNode> nodes) {
    return new NodeUtilization(index.getImage(), nodes, index::getReplicaCount, _ -> 1)
        .tolerateAroundMean(REPLICA_COUNT_TOLERANCE, 1);
  }

  /** Loaded rows stand in for size. */
  static NodeUtilization ofRowCounts(ReplicaIndex index, List<StorageNode> nodes) {
    return new NodeUtilization(
            index.getImage(),
            nodes,
            index::getRowCount,
            partition -> (double) partition.rowCount() / partition.layout().getBucketCount())
        .tolerateAroundMean(ROW_COUNT_TOLERANCE, MIN_SIGNIFICANT_ROW_COUNT);
  }

  /** Returns how the cost changes if {@code destination} replaces {@code source} in the group. */
  double getCostChange(TabletGroup group, StorageNode source, StorageNode destination) {
    int replicaCount = group.buckets().size();
    return getCostChange(source, group.partition(), -replicaCount)
        + getCostChange(destination, group.partition(), replicaCount);
  }

  private double getCostChange(StorageNode node, Partition partition, int replicaCount) {
    double level = levelsByNodeId.get(node.getId());
    return getCost(level + getLevelChange(partition, replicaCount)) - getCost(level);
  }

  void addReplicas(StorageNode node, Partition partition, int replicaCount) {
    levelsByNodeId.addTo(node.getId(), getLevelChange(partition, replicaCount));
  }

  private NodeUtilization tolerateAroundMean(double tolerance, double minScale) {
    double scale = Math.max(meanLevel, minScale);
    minLevel = meanLevel - tolerance * scale;
    maxLevel = meanLevel + tolerance * scale;
    weight = 1 / (scale * scale);
    return this;
  }

  private double getLevelChange(Partition partition, int replicaCount) {
    return getReplicaLoad.applyAsDouble(partition) * replicaCount;
  }

  private double getCost(double level) {
    double excess = level - Math.clamp(level, minLevel, maxLevel);
    return weight * excess * excess;
  }
}
