package io.yardmaster.ingest.budget;

import io.yardmaster.ingest.proto.NodeBudget;
import io.yardmaster.protocol.GetCountersReply;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shortest gathering interval at which one node publishes no more rowsets than it can
 * merge. What the node merges while it is saturated is its capacity. The loop then controls the
 * publish rate and not the backlog, so it is of first order and does not oscillate.
 */
final class NodeThrottle {
  /** Slightly below 1, so that a backlog drains. */
  private static final double SATURATED_UTILIZATION = 0.99;

  /** Without signs of saturation the target rises, which corrects a capacity measured too low. */
  private static final double UTILIZATION_GROWTH_PER_SECOND = 0.002;

  /** The relative change of the interval per second, for each unit of relative rate error. */
  private static final double GAIN = 0.2;

  /** Lets the multiplicative update leave zero and reach it. */
  private static final double INTERVAL_OFFSET_SECONDS = 0.2;

  private static final double CAPACITY_WINDOW_SECONDS = 30;

  /** Merges end in steps, so one sample says little. */
  private static final double MIN_MEASURED_SECONDS = 2;

  private static final double EXPIRY_SECONDS = 60;

  private final long nodeId;
  private double intervalSeconds;
  private double compactionRate;
  private double measuredSeconds;
  private double unsaturatedSeconds;
  private boolean saturated;
  private @Nullable GetCountersReply previousCounters;
  private long previousNanos;

  NodeThrottle(NodeBudget initial) {
    nodeId = initial.getNodeId();
    intervalSeconds = initial.getIntervalSeconds();
    compactionRate = initial.getCompactionRate();
    measuredSeconds = compactionRate > 0 ? CAPACITY_WINDOW_SECONDS : 0;
  }

  /** Applies to the next sample. */
  void markSaturated() {
    saturated = true;
  }

  void recordCounters(GetCountersReply counters, long nowNanos) {
    GetCountersReply previous = previousCounters;
    double seconds = (nowNanos - previousNanos) / 1e9;
    previousCounters = counters;
    previousNanos = nowNanos;
    if (previous == null || seconds <= 0) {
      return;
    }
    long publishedCount = counters.getPublishedRowsetCount() - previous.getPublishedRowsetCount();
    long compactedCount = counters.getCompactedRowsetCount() - previous.getCompactedRowsetCount();
    // The counters start again with the process.
    if (publishedCount >= 0 && compactedCount >= 0) {
      measureCapacity(compactedCount / seconds, seconds);
      adjustInterval(publishedCount / seconds, seconds);
    }
  }

  boolean isExpired() {
    return intervalSeconds == 0 && unsaturatedSeconds > EXPIRY_SECONDS;
  }

  NodeBudget getBudget() {
    return NodeBudget.newBuilder()
        .setNodeId(nodeId)
        .setIntervalSeconds(intervalSeconds)
        .setCompactionRate(measuredSeconds < MIN_MEASURED_SECONDS ? 0 : compactionRate)
        .build();
  }

  private void measureCapacity(double sampleRate, double seconds) {
    if (saturated) {
      measuredSeconds = Math.min(measuredSeconds, CAPACITY_WINDOW_SECONDS) + seconds;
      compactionRate += (sampleRate - compactionRate) * seconds / measuredSeconds;
    }
    unsaturatedSeconds = saturated ? 0 : unsaturatedSeconds + seconds;
    saturated = false;
  }

  private void adjustInterval(double publishRate, double seconds) {
    if (measuredSeconds < MIN_MEASURED_SECONDS) {
      return;
    }
    double utilization = SATURATED_UTILIZATION + UTILIZATION_GROWTH_PER_SECOND * unsaturatedSeconds;
    double error = Math.min(publishRate / (Math.max(1, compactionRate) * utilization) - 1, 2);
    double change =
        GAIN * Math.min(seconds, 2) * error * (intervalSeconds + INTERVAL_OFFSET_SECONDS);
    intervalSeconds = Math.clamp(intervalSeconds + change, 0, VersionBudget.MAX_INTERVAL_SECONDS);
  }
}
