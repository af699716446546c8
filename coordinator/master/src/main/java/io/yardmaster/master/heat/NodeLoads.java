package io.yardmaster.master.heat;

import io.yardmaster.cluster.topology.FailureDomain;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongToDoubleFunction;

/**
 * The load that the voting replicas put on each node, and the limits that all planners share. A
 * planner adds its own decisions. Not thread-safe.
 *
 * <p>A node gives replicas away above {@link #getOverloadThreshold}, and takes them only up to
 * {@link #getTargetLoad}. The distance between the two keeps noise from moving a replica back.
 */
public final class NodeLoads {
  /** A node with less load keeps its replicas, however idle the others are. */
  private static final double MIN_OVERLOAD_THRESHOLD = 0.3;

  private static final double MIN_MARGIN = 0.15;
  private static final double RELATIVE_MARGIN = 0.2;

  /** Less than this share of the overload threshold is not worth a clone. */
  private static final double NEGLIGIBLE_SHARE = 0.02;

  // Nodes of one host share its cores and disks, and those of one rack its network.
  private static final double HOST_WEIGHT = 1;
  private static final double RACK_WEIGHT = 0.25;

  /** A host or a rack. */
  private static final class Domain {
    int nodeCount;
    double load;

    double getMeanLoad() {
      return load / nodeCount;
    }
  }

  private static final class NodeState {
    final Domain host;
    final Domain rack;
    double load;

    NodeState(Domain host, Domain rack) {
      this.host = host;
      this.rack = rack;
      host.nodeCount++;
      rack.nodeCount++;
    }
  }

  private final Long2ObjectMap<NodeState> statesByNodeId = new Long2ObjectOpenHashMap<>();
  private final double meanLoad;

  /** Sums the measured loads of {@code liveNodes}. Every other node has none. */
  public NodeLoads(MetadataImage image, HeatMap heat, List<StorageNode> liveNodes) {
    Map<String, Domain> hosts = new HashMap<>();
    Map<String, Domain> racks = new HashMap<>();
    for (StorageNode node : liveNodes) {
      statesByNodeId.put(
          node.getId(),
          new NodeState(
              hosts.computeIfAbsent(FailureDomain.HOST.getName(node), _ -> new Domain()),
              racks.computeIfAbsent(FailureDomain.RACK.getName(node), _ -> new Domain())));
    }
    for (long partitionId : heat.ratesByPartitionId().keySet()) {
      Partition partition = image.partitions().get(partitionId);
      if (partition != null) {
        addVoters(partition.layout(), nodeId -> heat.getReplicaLoad(partition, nodeId));
      }
    }
    meanLoad = statesByNodeId.values().stream().mapToDouble(node -> node.load).average().orElse(0);
  }

  /** Adds the loads that the upcoming partitions will have. The limits stay as they are. */
  public void addForecasts(MetadataImage image, HeatMap heat) {
    for (long partitionId : heat.upcomingPartitionIds()) {
      Partition partition = image.partitions().get(partitionId);
      if (partition != null) {
        double replicaLoad = heat.forecastReplicaLoad(partition);
        addVoters(partition.layout(), _ -> replicaLoad);
      }
    }
  }

  public void addLoad(long nodeId, double load) {
    NodeState node = statesByNodeId.get(nodeId);
    if (node != null) {
      node.load += load;
      node.host.load += load;
      node.rack.load += load;
    }
  }

  public double getLoad(long nodeId) {
    NodeState node = statesByNodeId.get(nodeId);
    return node == null ? 0 : node.load;
  }

  /** Orders the destinations of hot replicas: a node's load, and that of its host and its rack. */
  public double getPlacementCost(long nodeId) {
    NodeState node = statesByNodeId.get(nodeId);
    return node == null
        ? 0
        : node.load + HOST_WEIGHT * node.host.getMeanLoad() + RACK_WEIGHT * node.rack.getMeanLoad();
  }

  /** Returns by how much {@link #getPlacementCost} rises for each unit of load on the node. */
  public double getPlacementCostPerLoad(long nodeId) {
    NodeState node = statesByNodeId.get(nodeId);
    return node == null
        ? 1
        : 1 + HOST_WEIGHT / node.host.nodeCount + RACK_WEIGHT / node.rack.nodeCount;
  }

  public double getMeanLoad() {
    return meanLoad;
  }

  public double getOverloadThreshold() {
    return Math.max(MIN_OVERLOAD_THRESHOLD, meanLoad + getMargin());
  }

  public double getTargetLoad() {
    return getOverloadThreshold() - getMargin() / 2;
  }

  public boolean isNegligible(double load) {
    return load < NEGLIGIBLE_SHARE * getOverloadThreshold();
  }

  /**
   * Returns how many buckets of one partition may share a node, from 1 to {@code maxGroupSize}.
   * Together they take at most half of the overload threshold, so two hot groups may meet.
   */
  public int getGroupSize(double replicaLoad, int maxGroupSize) {
    return (int) Math.clamp(getOverloadThreshold() / 2 / replicaLoad, 1, maxGroupSize);
  }

  private double getMargin() {
    return Math.max(MIN_MARGIN, RELATIVE_MARGIN * meanLoad);
  }

  private void addVoters(TabletLayout layout, LongToDoubleFunction getReplicaLoad) {
    for (int slot = 0; slot < layout.getSlotCount(); slot++) {
      if (layout.isVoting(slot)) {
        addLoad(layout.getNodeId(slot), getReplicaLoad.applyAsDouble(layout.getNodeId(slot)));
      }
    }
  }
}
