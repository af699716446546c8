package io.yardmaster.master.compaction;

import java.util.Map;

/**
 * The rowsets that each node can merge per second. No reply reveals them (P6), so they are known
 * only after a node has been saturated. Immutable.
 *
 * @param typicalCapacity applies to the nodes that have no measurement of their own; 0 if unknown
 */
public record NodeCapacities(double typicalCapacity, Map<Long, Double> capacitiesByNodeId) {
  public static final NodeCapacities UNKNOWN = new NodeCapacities(0, Map.of());

  public boolean isKnown() {
    return typicalCapacity > 0;
  }

  /**
   * Returns the share of its capacity by which a node's measured write load varies through chance.
   * That is two standard deviations for groups of eight tablets and a 30 s average.
   */
  public double getNoiseMargin() {
    return Math.min(0.7 / Math.sqrt(typicalCapacity), 0.25);
  }

  public double getCapacity(long nodeId) {
    return capacitiesByNodeId.getOrDefault(nodeId, typicalCapacity);
  }
}
