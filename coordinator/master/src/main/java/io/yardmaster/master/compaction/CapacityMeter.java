package io.yardmaster.master.compaction;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.yardmaster.protocol.GetCountersReply;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Measures the nodes' capacities: what a node merges while it is saturated is all that it can
 * merge. Not thread-safe.
 */
final class CapacityMeter {
  /** Uneven rowset sizes can delay a merge too, so the node's counters must confirm a backlog. */
  private static final int MIN_UNMERGED_COUNT = 64;

  /** This share of saturated nodes is typical even if other nodes merge faster. */
  private static final double REPRESENTATIVE_SHARE = 0.25;

  /** A node below this share of the typical capacity is slow, beyond the error of a measurement. */
  private static final double SLOW_CAPACITY_SHARE = 0.7;

  /** Capacities grow by this factor in a round without saturation, in case they are too low. */
  private static final double GROWTH_FACTOR = 1.003;

  /** A peak exceeds the capacity by about the rest, through noise. */
  private static final double MIN_SHARE_OF_PEAK = 0.9;

  /**
   * @param recentPeakRate the highest sustained merge rate. It decays while the node falls behind,
   *     since it may have become slower.
   * @param unmergedCount by how many rowsets the node has fallen behind while it was polled
   */
  private record NodeSample(
      GetCountersReply counters,
      double recentPeakRate,
      double mergeRate,
      long previousUnmergedCount,
      long unmergedCount) {
    NodeSample(GetCountersReply counters) {
      this(counters, 0, 0, 0, 0);
    }

    /**
     * Rowsets that are too few to merge make a node seem saturated, also once a delay has lowered
     * its rate.
     */
    double estimateCapacity() {
      return Math.max(1, Math.max(mergeRate, MIN_SHARE_OF_PEAK * recentPeakRate));
    }

    boolean wasBehindThroughout() {
      return Math.min(previousUnmergedCount, unmergedCount) >= MIN_UNMERGED_COUNT;
    }

    NodeSample advanceTo(GetCountersReply newCounters, double elapsedSeconds) {
      long publishedCount =
          newCounters.getPublishedRowsetCount() - counters.getPublishedRowsetCount();
      long mergedCount = newCounters.getCompactedRowsetCount() - counters.getCompactedRowsetCount();
      boolean hasRestarted = publishedCount < 0 || mergedCount < 0;
      boolean isFallingBehind = mergedCount < SLOW_CAPACITY_SHARE * publishedCount;
      double newRate = mergedCount / elapsedSeconds;
      // Merges that end together can raise the rate of a single round by half.
      double sustainedRate = (mergeRate + newRate) / 2;
      return hasRestarted
          ? new NodeSample(newCounters)
          : new NodeSample(
              newCounters,
              Math.max(
                  isFallingBehind ? MIN_SHARE_OF_PEAK * recentPeakRate : recentPeakRate,
                  sustainedRate),
              newRate,
              unmergedCount,
              Math.max(0, unmergedCount + publishedCount - mergedCount));
    }
  }

  private final Map<Long, NodeSample> samplesByNodeId = new TreeMap<>();
  private double typicalCapacity = Double.POSITIVE_INFINITY;
  private double peakMergeRate;

  /** Whether so few nodes gave {@link #typicalCapacity} that they may have been the slow ones. */
  private boolean isProvisional;

  private NodeCapacities capacities = NodeCapacities.UNKNOWN;

  /** Continues from the measurement of an earlier master. */
  void restoreCapacity(double capacity) {
    typicalCapacity = capacity;
  }

  /**
   * Takes the counters of the nodes that were polled, {@code elapsedSeconds} after the last round.
   */
  void recordRound(
      Map<Long, GetCountersReply> countersByNodeId,
      Set<Long> backloggedNodeIds,
      double elapsedSeconds) {
    samplesByNodeId.keySet().retainAll(countersByNodeId.keySet());
    countersByNodeId.forEach(
        (nodeId, counters) ->
            samplesByNodeId.merge(
                nodeId,
                new NodeSample(counters),
                (previous, _) -> previous.advanceTo(counters, elapsedSeconds)));
    recordMergeRates();
    Map<Long, Double> saturatedRates =
        Maps.transformValues(
            Maps.filterEntries(
                samplesByNodeId,
                node ->
                    backloggedNodeIds.contains(node.getKey())
                        && node.getValue().wasBehindThroughout()),
            NodeSample::estimateCapacity);
    if (saturatedRates.isEmpty()) {
      typicalCapacity *= GROWTH_FACTOR;
      updateCapacities(capacities.typicalCapacity() * GROWTH_FACTOR, saturatedRates);
      return;
    }
    double medianRate = Quantiles.median().compute(saturatedRates.values());
    updateTypicalCapacity(medianRate, saturatedRates.size());
    // Until it is measured, the average node is assumed to have room for the saturated ones'
    // replicas.
    double meanRate =
        Stats.of(samplesByNodeId.values().stream().mapToDouble(NodeSample::mergeRate)).mean();
    updateCapacities(Math.min(typicalCapacity, Math.max(medianRate, 2 * meanRate)), saturatedRates);
  }

  /** Returns the capacities for rebalancing, which can rest on a single saturated node. */
  NodeCapacities getCapacities() {
    return capacities;
  }

  /**
   * Returns the capacity for delaying all loads. It is infinite until typical nodes were saturated.
   */
  double getTypicalCapacity() {
    return typicalCapacity;
  }

  double getCapacity(long nodeId) {
    return capacities.capacitiesBySlowNodeId().getOrDefault(nodeId, typicalCapacity);
  }

  /** What a node has merged is a lower bound of its capacity, saturated or not. */
  private void recordMergeRates() {
    for (NodeSample sample : samplesByNodeId.values()) {
      peakMergeRate = Math.max(peakMergeRate, sample.recentPeakRate());
    }
    if (isProvisional && typicalCapacity < SLOW_CAPACITY_SHARE * peakMergeRate) {
      typicalCapacity = Double.POSITIVE_INFINITY;
    }
  }

  private void updateTypicalCapacity(double medianRate, int saturatedCount) {
    double saturatedShare = (double) saturatedCount / samplesByNodeId.size();
    // The first nodes to saturate are the busiest ones, unless another has merged faster.
    boolean isRepresentative =
        saturatedShare >= REPRESENTATIVE_SHARE
            || (Double.isInfinite(typicalCapacity)
                && medianRate >= SLOW_CAPACITY_SHARE * peakMergeRate);
    if (saturatedCount > 1 && isRepresentative) {
      typicalCapacity = medianRate;
      isProvisional = saturatedShare < REPRESENTATIVE_SHARE;
    } else if (medianRate >= SLOW_CAPACITY_SHARE * typicalCapacity) {
      typicalCapacity += saturatedShare * (medianRate - typicalCapacity);
    } else {
      typicalCapacity *= GROWTH_FACTOR;
    }
  }

  private void updateCapacities(double defaultCapacity, Map<Long, Double> saturatedRates) {
    Map<Long, Double> slowCapacities = new HashMap<>(capacities.capacitiesBySlowNodeId());
    slowCapacities.replaceAll((_, capacity) -> capacity * GROWTH_FACTOR);
    slowCapacities.putAll(saturatedRates);
    slowCapacities.values().removeIf(capacity -> capacity >= SLOW_CAPACITY_SHARE * defaultCapacity);
    capacities = new NodeCapacities(defaultCapacity, slowCapacities);
  }
}
