package io.yardmaster.master.repair;

import io.yardmaster.master.compaction.NodeCapacities;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.function.ToDoubleFunction;

/**
 * One kind of load on each node, and what its imbalance costs. The cost is zero within a tolerated
 * range and grows quadratically outside it.
 */
final class NodeUtilization {
  private static final double REPLICA_COUNT_TOLERANCE = 0.05;
  private static final double ROW_COUNT_TOLERANCE = 0.1;

  /** Differences that are small against this many rows per node are not worth a clone. */
  private static final double MIN_SIGNIFICANT_ROW_COUNT = 10_000_000;

  private static final double WRITE_TOLERANCE = 0.04;

  /**
   * A node that uses less of its compaction capacity keeps its partitions, however idle the others
   * are.
   */
  private static final double REBALANCE_UTILIZATION_THRESHOLD = 0.8;

  /** A smaller share of a node's capacity is not worth a clone. */
  private static final double MIN_UTILIZATION_DECREASE = 0.015;

  /** Uneven writes delay loads, so they outweigh uneven storage. */
  private static final double WRITE_WEIGHT = 100;

  private final ToDoubleFunction<Partition> getReplicaLoad;
  private final LongToDoubleFunction getCapacity;

  /** Loads divided by capacities. */
  private final Long2DoubleOpenHashMap levelsByNodeId = new Long2DoubleOpenHashMap();

  /** The nodes that began the round above {@link #maxLevel}, but by no more than noise explains. */
  private final LongSet exemptNodeIds = new LongOpenHashSet();

  private final double meanLevel;
  private double minLevel;
  private double maxLevel;
  private double weight;
  private double minDecrease;

  private NodeUtilization(
      MetadataImage image,
      List<StorageNode> nodes,
      ToDoubleFunction<Partition> getReplicaLoad,
      LongToDoubleFunction getCapacity) {
    this.getReplicaLoad = getReplicaLoad;
    this.getCapacity = getCapacity;
    for (Partition partition : image.partitions().values()) {
      double replicaLoad = getReplicaLoad.applyAsDouble(partition);
      for (int slot = 0; replicaLoad > 0 && slot < partition.layout().getSlotCount(); slot++) {
        long nodeId = partition.layout().getNodeId(slot);
        levelsByNodeId.addTo(nodeId, replicaLoad / getCapacity.applyAsDouble(nodeId));
      }
    }
    meanLevel =
        nodes.stream().mapToDouble(node -> levelsByNodeId.get(node.getId())).average().orElse(0);
  }

  static NodeUtilization ofReplicaCounts(MetadataImage image, List<StorageNode> nodes) {
    return new NodeUtilization(image, nodes, _ -> 1, _ -> 1)
        .tolerateAroundMean(REPLICA_COUNT_TOLERANCE, 1);
  }

  /** Loaded rows stand in for size. */
  static NodeUtilization ofRowCounts(MetadataImage image, List<StorageNode> nodes) {
    return new NodeUtilization(
            image,
            nodes,
            partition -> (double) partition.rowCount() / partition.layout().getBucketCount(),
            _ -> 1)
        .tolerateAroundMean(ROW_COUNT_TOLERANCE, MIN_SIGNIFICANT_ROW_COUNT);
  }

  /** Until a node has been saturated, the capacities are unknown and no write load counts. */
  static NodeUtilization ofWrites(
      MetadataImage image, List<StorageNode> nodes, WriteRates rates, NodeCapacities capacities) {
    NodeUtilization utilization =
        new NodeUtilization(image, nodes, rates::getRate, capacities::getCapacity);
    utilization.maxLevel =
        Math.max(REBALANCE_UTILIZATION_THRESHOLD, utilization.meanLevel * (1 + WRITE_TOLERANCE));
    utilization.weight = WRITE_WEIGHT;
    utilization.minDecrease = MIN_UTILIZATION_DECREASE;
    utilization.levelsByNodeId.forEach(
        (long nodeId, double level) -> {
          if (level > utilization.maxLevel
              && level <= utilization.maxLevel + capacities.getNoiseMargin()) {
            utilization.exemptNodeIds.add(nodeId);
          }
        });
    return utilization;
  }

  /** Returns how the cost changes if {@code destination} replaces {@code source} in the group. */
  double getCostChange(TabletGroup group, StorageNode source, StorageNode destination) {
    int replicaCount = group.buckets().size();
    return getCostChange(source, group.partition(), -replicaCount)
        + getCostChange(destination, group.partition(), replicaCount);
  }

  private double getCostChange(StorageNode node, Partition partition, int replicaCount) {
    double levelChange = getLevelChange(node, partition, replicaCount);
    if (levelChange < 0 && (-levelChange < minDecrease || exemptNodeIds.contains(node.getId()))) {
      return 0;
    }
    double level = getLevel(node);
    return getCost(level + levelChange) - getCost(level);
  }

  double getLevel(StorageNode node) {
    return levelsByNodeId.get(node.getId());
  }

  /** Returns the fraction of a node's highest tolerated load that the replicas take. */
  double getShare(StorageNode node, Partition partition, int replicaCount) {
    return getLevelChange(node, partition, replicaCount) / maxLevel;
  }

  void addReplicas(StorageNode node, Partition partition, int replicaCount) {
    levelsByNodeId.addTo(node.getId(), getLevelChange(node, partition, replicaCount));
  }

  private NodeUtilization tolerateAroundMean(double tolerance, double minScale) {
    double scale = Math.max(meanLevel, minScale);
    minLevel = meanLevel - tolerance * scale;
    maxLevel = meanLevel + tolerance * scale;
    weight = 1 / (scale * scale);
    return this;
  }

  private double getLevelChange(StorageNode node, Partition partition, int replicaCount) {
    return getReplicaLoad.applyAsDouble(partition)
        * replicaCount
        / getCapacity.applyAsDouble(node.getId());
  }

  private double getCost(double level) {
    double excess = level - Math.clamp(level, minLevel, maxLevel);
    return weight * excess * excess;
  }
}
