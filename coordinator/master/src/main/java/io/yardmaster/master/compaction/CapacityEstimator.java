package io.yardmaster.master.compaction;

import com.google.common.math.Quantiles;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.protocol.GetCountersReply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Estimates how many rowsets a second the nodes can merge, from the few that were saturated. Not
 * thread-safe.
 */
final class CapacityEstimator {
  /**
   * While no node is saturated the estimates rise, slowly at first, which corrects a capacity
   * measured too low.
   */
  private static final double CAPACITY_DOUBLING_SECONDS = 900;

  // A measurement enters the median early, and replaces it for its own node once it is precise.
  private static final double MIN_ROUGH_SECONDS = 2.5;
  private static final double MIN_PRECISE_SECONDS = 10;

  /**
   * Merge rates that differ by this factor differ by more than the error of a rough measurement.
   */
  private static final double SLOW_NODE_FACTOR = 1.5;

  /** Fewer saturated nodes may be slow ones, so the others are assumed up to twice as fast. */
  private static final int REPRESENTATIVE_NODE_COUNT = 6;

  private static final double METER_RETENTION_SECONDS = 600;
  private static final double SATURATION_AVERAGING_SECONDS = 20;

  private final SortedMap<Long, CompactionMeter> meters = new TreeMap<>();
  private NodeCapacities capacities = NodeCapacities.UNKNOWN;
  private double typicalCapacity;
  private int maxMeasuredNodeCount;
  private double unsaturatedSeconds;
  private int saturatedSampleCount;
  private double saturatedNodeCount;

  /** Adopts an earlier master's estimate. */
  void resumeFrom(ThrottleStatus status) {
    typicalCapacity = status.getNodeCapacity();
    maxMeasuredNodeCount = Math.max(maxMeasuredNodeCount, status.getMeasuredNodeCount());
    // An upper bound, until this master has samples of its own.
    saturatedNodeCount = maxMeasuredNodeCount;
  }

  boolean hasEstimate() {
    return typicalCapacity > 0;
  }

  /** Returns the fields that {@link #resumeFrom} reads. */
  ThrottleStatus.Builder toStatus() {
    return ThrottleStatus.newBuilder()
        .setMeasuredNodeCount(maxMeasuredNodeCount)
        .setNodeCapacity(typicalCapacity * getGrowthFactor());
  }

  void recordCounters(long nodeId, GetCountersReply counters, boolean isStarving, long nowNanos) {
    CompactionMeter meter =
        meters.computeIfAbsent(nodeId, _ -> new CompactionMeter(counters, nowNanos));
    if (meter.recordCounters(counters, isStarving, nowNanos)) {
      unsaturatedSeconds = 0;
      saturatedSampleCount++;
    }
  }

  /** Revises the estimates, {@code seconds} after the last call. */
  void updateEstimates(double seconds, long nowNanos) {
    unsaturatedSeconds += seconds;
    saturatedNodeCount +=
        (saturatedSampleCount - saturatedNodeCount)
            * Math.min(1, seconds / SATURATION_AVERAGING_SECONDS);
    saturatedSampleCount = 0;
    meters.values().removeIf(meter -> meter.getAgeSeconds(nowNanos) > METER_RETENTION_SECONDS);
    updateCapacities();
  }

  /** Returns a recent average. */
  double getSaturatedNodeCount() {
    return saturatedNodeCount;
  }

  /** Returns 0 until a node has been saturated. */
  double getTotalCapacity(Collection<Long> nodeIds) {
    double requiredNodeCount = Math.clamp(nodeIds.size() / 3.0, 1, REPRESENTATIVE_NODE_COUNT);
    double uncertainty = Math.max(0, 1 - maxMeasuredNodeCount / requiredNodeCount);
    return nodeIds.stream().mapToDouble(capacities::getCapacity).sum() * (1 + uncertainty);
  }

  NodeCapacities getCapacities() {
    return capacities;
  }

  private void updateCapacities() {
    List<Double> roughCapacities = new ArrayList<>();
    Map<Long, Double> preciseCapacities = new HashMap<>();
    double highestUnsaturatedRate = 0;
    for (Map.Entry<Long, CompactionMeter> entry : meters.entrySet()) {
      CompactionMeter meter = entry.getValue();
      OptionalDouble capacity = meter.getCapacity().findValue(MIN_ROUGH_SECONDS);
      if (capacity.isPresent()) {
        roughCapacities.add(capacity.getAsDouble());
      } else {
        highestUnsaturatedRate =
            Math.max(
                highestUnsaturatedRate,
                meter.getMergeRate().findValue(MIN_ROUGH_SECONDS).orElse(0));
      }
      meter
          .getCapacity()
          .findValue(MIN_PRECISE_SECONDS)
          .ifPresent(value -> preciseCapacities.put(entry.getKey(), value * getGrowthFactor()));
    }
    maxMeasuredNodeCount = Math.max(maxMeasuredNodeCount, roughCapacities.size());
    if (!roughCapacities.isEmpty()) {
      double median = Quantiles.median().compute(roughCapacities);
      // If others merge far more without being saturated, the measured nodes are slow ones.
      typicalCapacity =
          highestUnsaturatedRate > SLOW_NODE_FACTOR * median
              ? highestUnsaturatedRate * SLOW_NODE_FACTOR
              : median;
    }
    capacities = new NodeCapacities(typicalCapacity * getGrowthFactor(), preciseCapacities);
  }

  private double getGrowthFactor() {
    return 1 + Math.pow(unsaturatedSeconds / CAPACITY_DOUBLING_SECONDS, 2);
  }
}
