package io.yardmaster.master.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactionStaggerTest {
  @Test
  void spreadsTheMergesAfterABulkLoadOverSeconds() {
    assertThat(listDelays(500_000))
        .map(Duration::toSeconds)
        .containsOnly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
  }

  @Test
  void boundsTheDelayForSmallAndForHugeLoads() {
    assertThat(listDelays(10_000)).allMatch(delay -> delay.toMillis() < 200);
    assertThat(listDelays(Long.MAX_VALUE)).allMatch(delay -> delay.toSeconds() < 30);
  }

  private static List<Duration> listDelays(long loadRowCount) {
    return LongStream.range(1_000, 1_018)
        .mapToObj(nodeId -> NodeCommands.computeStaggerDelay(nodeId, loadRowCount))
        .toList();
  }
}
