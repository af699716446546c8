package io.yardmaster.master.compaction;

import java.util.Map;

/**
 * The rowsets that each node can merge per second. No reply reveals them (P6), so they count as
 * infinite until a node has been saturated. Immutable.
 *
 * @param typicalCapacity applies to all nodes but the slow ones
 */
public record NodeCapacities(double typicalCapacity, Map<Long, Double> capacitiesBySlowNodeId) {
  public static final NodeCapacities UNKNOWN =
      new NodeCapacities(Double.POSITIVE_INFINITY, Map.of());

  public boolean isKnown() {
    return Double.isFinite(typicalCapacity) || !capacitiesBySlowNodeId.isEmpty();
  }

  public double getCapacity(long nodeId) {
    return capacitiesBySlowNodeId.getOrDefault(nodeId, typicalCapacity);
  }
}
