package io.yardmaster.master.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.protocol.GetCountersReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs against nodes whose publish rate falls as the interval grows. */
class CompactionStateTest {
  private static final int NODE_COUNT = 30;
  private static final List<Long> NODE_IDS = LongStream.range(0, NODE_COUNT).boxed().toList();

  private final long[] publishedCounts = new long[NODE_COUNT];
  private final long[] mergedCounts = new long[NODE_COUNT];
  private CompactionState state = new CompactionState();
  private int elapsedSeconds;

  /** The other nodes get half as many rowsets. */
  private int busyNodeCount = NODE_COUNT;

  /** The rowsets a second that each node gets on replicas that have too few for a merge. */
  private long unmergeableRate;

  @Test
  void holdsPublishRateBelowCapacityOfSaturatedNodes() {
    runSeconds(60, 200, _ -> 64, this::hasBacklog);

    assertThat(getStatus().getNodeCapacity()).isBetween(64.0, 65.0);
    assertThat(getPublishRate(200)).isBetween(58L, 62L);
  }

  @Test
  void removesIntervalWhenLoadFalls() {
    runSeconds(60, 200, _ -> 64, this::hasBacklog);

    runSeconds(15, 20, _ -> 64, this::hasBacklog);

    assertThat(getStatus().getIntervalSeconds()).isZero();
  }

  @Test
  void restoresIntervalWithinTenSecondsAfterOverload() {
    runSeconds(60, 200, _ -> 64, this::hasBacklog);
    double normalInterval = getStatus().getIntervalSeconds();
    runSeconds(60, 280, _ -> 64, this::hasBacklog);

    runSeconds(10, 200, _ -> 64, this::hasBacklog);

    assertThat(getStatus().getIntervalSeconds()).isLessThan(1.03 * normalInterval);
  }

  @Test
  void ignoresUnmergedReplicasOfNodesThatKeepUp() {
    runSeconds(60, 20, _ -> 64, _ -> true);

    assertThat(state.getCapacities().isKnown()).isFalse();
    assertThat(getStatus().getIntervalSeconds()).isZero();
  }

  @Test
  void measuresOneSlowNodeWithoutDelayingLoads() {
    runSeconds(60, 30, nodeId -> nodeId == 7 ? 5 : 64, this::hasBacklog);

    assertThat(state.getCapacities().getCapacity(7)).isBetween(5.0, 5.1);
    assertThat(state.getCapacities().getCapacity(8)).isGreaterThan(30);
    assertThat(getStatus().getIntervalSeconds()).isZero();
  }

  @Test
  void takesFewSaturatedNodesAsTypicalIfNoNodeMergesFaster() {
    busyNodeCount = 3;

    runSeconds(16, 100, _ -> 64, this::hasBacklog);

    assertThat(state.getCapacities().getCapacity(20)).isEqualTo(64);
    assertThat(getStatus().getIntervalSeconds()).isZero();
  }

  @Test
  void delaysSlightOverloadAsSoonAsCapacityIsMeasured() {
    runSeconds(24, 72, _ -> 64, nodeId -> nodeId < 3);

    assertThat(getStatus().getIntervalSeconds()).isPositive();
  }

  @Test
  void correctsCapacityThatSlowNodesGaveWhileOthersWereIdle() {
    LongUnaryOperator getCapacity = nodeId -> nodeId < 2 ? 10 : 64;
    busyNodeCount = 2;
    runSeconds(40, 20, getCapacity, this::hasBacklog);
    busyNodeCount = 10;

    runSeconds(60, 40, getCapacity, this::hasBacklog);

    assertThat(getStatus().getIntervalSeconds()).isZero();
  }

  @Test
  void keepsCapacityWhenDelayedNodesRetainUnmergeableRowsets() {
    unmergeableRate = 1;

    runSeconds(600, 200, _ -> 64, this::hasBacklog);

    assertThat(getStatus().getNodeCapacity()).isBetween(55.0, 75.0);
  }

  @Test
  void continuesFromStatusOfEarlierMaster() {
    runSeconds(60, 200, _ -> 64, this::hasBacklog);
    ThrottleStatus earlierStatus = getStatus();

    state = new CompactionState();
    state.exchangeStatus(ThrottleRequest.newBuilder().setPrevious(earlierStatus).build());
    runSeconds(5, 200, _ -> 64, _ -> false);

    assertThat(getPublishRate(200)).isBetween(58L, 62L);
  }

  @Test
  void delaysNoBurstThatNodesMergeBeforeNextOne() {
    for (int burst = 0; burst < 20; burst++) {
      runSeconds(2, 250, _ -> 64, this::hasBacklog);
      assertThat(getStatus().getIntervalSeconds()).isZero();
      runSeconds(8, 0, _ -> 64, _ -> false);
    }
  }

  private ThrottleStatus getStatus() {
    return state.exchangeStatus(ThrottleRequest.getDefaultInstance());
  }

  private boolean hasBacklog(long nodeId) {
    return publishedCounts[(int) nodeId] > mergedCounts[(int) nodeId];
  }

  private long getPublishRate(int unthrottledRate) {
    return Math.round(unthrottledRate / (1 + 4 * getStatus().getIntervalSeconds()));
  }

  private void runSeconds(
      int secondCount,
      int unthrottledRate,
      LongUnaryOperator getCapacity,
      LongPredicate isBacklogged) {
    for (int second = 0; second < secondCount; second++) {
      Map<Long, GetCountersReply> countersByNodeId = new HashMap<>();
      long publishRate = getPublishRate(unthrottledRate);
      long previousCount = LongStream.of(publishedCounts).sum();
      for (int node = 0; node < NODE_COUNT; node++) {
        publishedCounts[node] += node < busyNodeCount ? publishRate : publishRate / 2;
        mergedCounts[node] =
            Math.min(
                publishedCounts[node] - unmergeableRate * elapsedSeconds,
                mergedCounts[node] + getCapacity.applyAsLong(node));
        GetCountersReply counters =
            GetCountersReply.newBuilder()
                .setPublishedRowsetCount(publishedCounts[node])
                .setCompactedRowsetCount(mergedCounts[node])
                .build();
        countersByNodeId.put((long) node, counters);
      }
      state.exchangeStatus(
          ThrottleRequest.newBuilder()
              .addAllBackloggedNodeIds(NODE_IDS.stream().filter(isBacklogged::test).toList())
              .build());
      state.recordPublishes(LongStream.of(publishedCounts).sum() - previousCount, 1, NODE_IDS);
      if (++elapsedSeconds % 4 == 0) {
        state.recordCounters(countersByNodeId, 4);
      }
    }
  }
}
