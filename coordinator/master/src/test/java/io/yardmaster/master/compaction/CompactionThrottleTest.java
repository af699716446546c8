package io.yardmaster.master.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.protocol.GetCountersReply;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the throttle against nodes whose publish rate falls as the interval grows. */
class CompactionThrottleTest {
  private static final int NODE_COUNT = 30;
  private static final List<Long> NODE_IDS = LongStream.range(0, NODE_COUNT).boxed().toList();

  private final long[] publishedCounts = new long[NODE_COUNT];
  private final long[] mergedCounts = new long[NODE_COUNT];
  private CompactionThrottle throttle = new CompactionThrottle();
  private long nowNanos;

  @Test
  void holdsPublishRateBelowCapacityOfSaturatedNodes() {
    runSeconds(60, 200, _ -> 64, this::hasBacklog);

    assertThat(throttle.getStatus().getNodeCapacity()).isBetween(64.0, 65.0);
    assertThat(getPublishRate(200)).isBetween(54L, 58L);
  }

  @Test
  void removesIntervalWhenLoadFalls() {
    runSeconds(60, 200, _ -> 64, this::hasBacklog);

    runSeconds(15, 20, _ -> 64, this::hasBacklog);

    assertThat(throttle.getStatus().getIntervalSeconds()).isZero();
  }

  @Test
  void restoresIntervalWithinTenSecondsAfterOverload() {
    runSeconds(60, 200, _ -> 64, this::hasBacklog);
    double normalInterval = throttle.getStatus().getIntervalSeconds();
    runSeconds(60, 280, _ -> 64, this::hasBacklog);

    runSeconds(10, 200, _ -> 64, this::hasBacklog);

    assertThat(throttle.getStatus().getIntervalSeconds()).isLessThan(1.03 * normalInterval);
  }

  @Test
  void ignoresUnmergedReplicasOfNodesThatKeepUp() {
    runSeconds(60, 20, _ -> 64, _ -> true);

    assertThat(throttle.getCapacities().isKnown()).isFalse();
    assertThat(throttle.getStatus().getIntervalSeconds()).isZero();
  }

  @Test
  void measuresOneSlowNodeWithoutDelayingLoads() {
    runSeconds(60, 30, nodeId -> nodeId == 7 ? 5 : 64, this::hasBacklog);

    assertThat(throttle.getCapacities().getCapacity(7)).isBetween(5.0, 5.1);
    assertThat(throttle.getCapacities().getCapacity(8)).isGreaterThan(30);
    assertThat(throttle.getStatus().getIntervalSeconds()).isZero();
  }

  @Test
  void continuesFromStatusOfEarlierMaster() {
    runSeconds(60, 200, _ -> 64, this::hasBacklog);
    ThrottleStatus earlierStatus = throttle.getStatus();

    throttle = new CompactionThrottle();
    throttle.resumeFrom(earlierStatus);
    runSeconds(5, 200, _ -> 64, _ -> false);

    assertThat(getPublishRate(200)).isBetween(54L, 58L);
  }

  private boolean hasBacklog(long nodeId) {
    return publishedCounts[(int) nodeId] > mergedCounts[(int) nodeId];
  }

  private long getPublishRate(int unthrottledRate) {
    return Math.round(unthrottledRate / (1 + 4 * throttle.getStatus().getIntervalSeconds()));
  }

  private void runSeconds(
      int secondCount,
      int unthrottledRate,
      LongUnaryOperator getCapacity,
      LongPredicate isStarving) {
    for (int second = 0; second < secondCount; second++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      long publishRate = getPublishRate(unthrottledRate);
      for (int node = 0; node < NODE_COUNT; node++) {
        publishedCounts[node] += publishRate;
        mergedCounts[node] =
            Math.min(publishedCounts[node], mergedCounts[node] + getCapacity.applyAsLong(node));
        GetCountersReply counters =
            GetCountersReply.newBuilder()
                .setPublishedRowsetCount(publishedCounts[node])
                .setCompactedRowsetCount(mergedCounts[node])
                .build();
        throttle.recordCounters(node, counters, isStarving.test(node), nowNanos);
      }
      throttle.recordPublishes(publishRate * NODE_COUNT, 1, NODE_IDS, nowNanos);
    }
  }
}
