package io.yardmaster.master.compaction;

import com.google.common.math.Quantiles;
import io.yardmaster.master.proto.ThrottleStatus;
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
 * Finds the shortest gathering interval at which the nodes, taken together, can merge what is
 * published. It controls the publish rate and not the backlog, so the loop is of first order and
 * does not oscillate.
 *
 * <p>There is one interval for the cluster, which minimizes the longest wait. A node with more than
 * its share builds a backlog until rebalancing relieves it, and delays no load meanwhile.
 * journal/version-budget.md compares this with an interval for each node. Not thread-safe.
 */
public final class CompactionThrottle {
  public static final double MAX_INTERVAL_SECONDS = 4;

  /** Leaves room for the imbalance that rebalancing tolerates, and lets a backlog drain. */
  private static final double TARGET_UTILIZATION = 0.88;

  /**
   * While no node is saturated the estimates rise, slowly at first, which corrects a capacity
   * measured too low.
   */
  private static final double CAPACITY_DOUBLING_SECONDS = 900;

  /**
   * The change of the interval per second and unit of relative rate error: relative up to an
   * interval of one second, and in seconds above it.
   */
  private static final double GAIN = 0.2;

  private static final double LARGE_ERROR = 0.4;

  /** Lets the multiplicative update leave zero and reach it. */
  private static final double INTERVAL_OFFSET_SECONDS = 0.2;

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

  private final SortedMap<Long, CompactionMeter> meters = new TreeMap<>();
  private NodeCapacities capacities = NodeCapacities.UNKNOWN;
  private double typicalCapacity;
  private int maxMeasuredNodeCount;
  private double unsaturatedSeconds;
  private double publishRate;
  private double intervalSeconds;

  /** Continues from an earlier master's {@code status}, unless this one knows better. */
  public void resumeFrom(ThrottleStatus status) {
    if (typicalCapacity == 0) {
      typicalCapacity = status.getNodeCapacity();
      intervalSeconds = status.getIntervalSeconds();
      maxMeasuredNodeCount = Math.max(maxMeasuredNodeCount, status.getMeasuredNodeCount());
    }
  }

  /** Takes a node's counters, about once a second while any node is starving replicas. */
  public void recordCounters(
      long nodeId, GetCountersReply counters, boolean isStarving, long nowNanos) {
    if (meters
        .computeIfAbsent(nodeId, _ -> new CompactionMeter(counters, nowNanos))
        .recordCounters(counters, isStarving, nowNanos)) {
      unsaturatedSeconds = 0;
    }
  }

  /** Adjusts the interval after {@code rowsetCount} rowsets were published in {@code seconds}. */
  public void recordPublishes(
      long rowsetCount, double seconds, Collection<Long> liveNodeIds, long nowNanos) {
    unsaturatedSeconds += seconds;
    // Large tables publish once per interval, so a shorter sample is mostly noise.
    publishRate += (rowsetCount - publishRate * seconds) / Math.max(seconds, 2 * intervalSeconds);
    meters.values().removeIf(meter -> meter.getAgeSeconds(nowNanos) > METER_RETENTION_SECONDS);
    updateCapacities();
    double uncertainty =
        Math.max(
            0,
            1
                - maxMeasuredNodeCount
                    / Math.clamp(liveNodeIds.size() / 3.0, 1, REPRESENTATIVE_NODE_COUNT));
    double totalCapacity =
        liveNodeIds.stream().mapToDouble(capacities::getCapacity).sum() * (1 + uncertainty);
    if (totalCapacity > 0) {
      double error = Math.min(publishRate / (totalCapacity * TARGET_UTILIZATION) - 1, 1);
      // A large excess is no noise, and every second of it takes many to drain.
      double gain = error > LARGE_ERROR ? 2 * GAIN : GAIN;
      double change =
          gain
              * Math.min(seconds, 1)
              * error
              * Math.min(intervalSeconds + INTERVAL_OFFSET_SECONDS, 1);
      intervalSeconds = Math.clamp(intervalSeconds + change, 0, MAX_INTERVAL_SECONDS);
    }
  }

  public ThrottleStatus getStatus() {
    return ThrottleStatus.newBuilder()
        .setIntervalSeconds(intervalSeconds)
        .setMeasuredNodeCount(maxMeasuredNodeCount)
        .setNodeCapacity(typicalCapacity * getGrowthFactor())
        .build();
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
