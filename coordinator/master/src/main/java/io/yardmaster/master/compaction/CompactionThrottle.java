package io.yardmaster.master.compaction;

import io.yardmaster.cluster.MasterMethods;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.protocol.GetCountersReply;
import java.util.Collection;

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

  // The target is lowest while this share of the nodes is saturated, which lets their backlog
  // drain.
  private static final double MAX_SATURATED_SHARE = 0.05;
  private static final double MIN_TARGET_UTILIZATION = 0.87;
  private static final double MAX_TARGET_UTILIZATION = 0.94;

  /**
   * The change of the interval per second and unit of relative rate error: relative up to an
   * interval of one second, and in seconds above it.
   */
  private static final double GAIN = 0.2;

  private static final double LARGE_ERROR = 0.4;

  /** Lets the multiplicative update leave zero and reach it. */
  private static final double INTERVAL_OFFSET_SECONDS = 0.2;

  private final CapacityEstimator estimator = new CapacityEstimator();

  /** The smoothed share by which the publish rate exceeds its target. */
  private double rateError;

  private double intervalSeconds;

  /** Continues from an earlier master's {@code status}, unless this one knows better. */
  public void resumeFrom(ThrottleStatus status) {
    if (!estimator.hasEstimate()) {
      estimator.resumeFrom(status);
      intervalSeconds = status.getIntervalSeconds();
    }
  }

  /** Takes a node's counters, about once a second while any node is starving replicas. */
  public void recordCounters(
      long nodeId, GetCountersReply counters, boolean isStarving, long nowNanos) {
    estimator.recordCounters(nodeId, counters, isStarving, nowNanos);
  }

  /** Adjusts the interval after {@code rowsetCount} rowsets were published in {@code seconds}. */
  public void recordPublishes(
      long rowsetCount, double seconds, Collection<Long> liveNodeIds, long nowNanos) {
    estimator.updateEstimates(seconds, nowNanos);
    double targetRate =
        getTargetUtilization(liveNodeIds.size()) * estimator.getTotalCapacity(liveNodeIds);
    if (targetRate == 0) {
      return;
    }
    // Large tables publish once per interval, so a shorter sample is mostly noise.
    double sampleWeight = seconds / Math.max(seconds, 2 * intervalSeconds);
    rateError += sampleWeight * (rowsetCount / seconds / targetRate - 1 - rateError);
    // Each second of a large excess takes many to drain, and unused capacity is only latency.
    double gain = rateError > LARGE_ERROR || rateError < 0 ? 2 * GAIN : GAIN;
    double change =
        gain
            * Math.min(seconds, 1)
            * Math.min(rateError, 1)
            * Math.min(intervalSeconds + INTERVAL_OFFSET_SECONDS, 1);
    intervalSeconds =
        Math.clamp(intervalSeconds + change, 0, MasterMethods.MAX_THROTTLE_INTERVAL_SECONDS);
  }

  public ThrottleStatus getStatus() {
    return estimator.toStatus().setIntervalSeconds(intervalSeconds).build();
  }

  NodeCapacities getCapacities() {
    return estimator.getCapacities();
  }

  private double getTargetUtilization(int nodeCount) {
    double saturation =
        Math.min(
            1, estimator.getSaturatedNodeCount() / Math.max(1, MAX_SATURATED_SHARE * nodeCount));
    return MAX_TARGET_UTILIZATION - saturation * (MAX_TARGET_UTILIZATION - MIN_TARGET_UTILIZATION);
  }
}
