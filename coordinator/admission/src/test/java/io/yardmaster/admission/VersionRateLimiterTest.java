package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.version.ReplicaSample;
import io.yardmaster.admission.version.VersionDelay;
import io.yardmaster.admission.version.VersionRateLimiter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionRateLimiterTest {
  private static final List<Long> PARTITION_IDS = List.of(1L);
  private static final long SMALL_GROUP_BYTES = 10_000;
  private static final long SMALL_WRITE_BYTES = 500;
  private static final long LARGE_WRITE_BYTES = 50_000;

  private final ManualClock clock = new ManualClock();
  private final VersionRateLimiter limiter =
      new VersionRateLimiter(clock, new SimpleMeterRegistry());

  @Test
  void delaysOnlyPartitionWhoseReplicaExceedsBurstAllowance() {
    recordSample(1, 0, 1);
    recordSample(64, 0, 64);
    assertThat(getNextDelayMillis()).isZero();

    recordSample(282, 0, 282);

    assertThat(getNextDelayMillis()).isEqualTo(1_000);
    assertThat(getNextDelay().reason()).isEqualTo(VersionDelay.Reason.REPLICA_BACKLOG);
    assertThat(limiter.getGroupDelay(List.of(2L), clock.nanoTime()).endNanos())
        .isEqualTo(clock.nanoTime());
  }

  @Test
  void ignoresReplicaWithVersionGapAndRowsetsOfItsClone() {
    recordSample(1, 0, 1);
    recordSample(1, 900, 700);
    assertThat(getNextDelayMillis()).isZero();

    recordSample(901, 0, 901);

    assertThat(getNextDelayMillis()).isZero();
  }

  @Test
  void stagedRowsetsRejectUngroupedWritesNearLimitButDelayNoGroup() {
    recordSample(1, 0, 1);
    recordSample(1, 0, 750);

    assertThat(getNextDelayMillis()).isZero();
    assertThatThrownBy(() -> limiter.admitUngroupedWrite(PARTITION_IDS, Duration.ofSeconds(5)))
        .hasMessageContaining("resource=versions, reason=exhausted");
    assertThat(limiter.getPendingWriteCount()).isZero();
  }

  @Test
  void reportsNodeThatLeavesFullReplicaUnmergedForSeconds() {
    recordSample(100, 0, 32);
    recordSample(101, 0, 33);
    assertThat(limiter.takeBackloggedNodeIds()).isEmpty();
    clock.advanceTime(Duration.ofSeconds(4));

    recordSample(102, 0, 34);

    assertThat(limiter.takeBackloggedNodeIds()).containsExactly(1L);
  }

  @Test
  void reportsNodeWithRowsetsOfUnevenSizeOnlyFromBurstAllowance() {
    for (int version = 1; version <= 66; version++) {
      recordSample(version, 0, version, version % 20 == 1 ? LARGE_WRITE_BYTES : SMALL_WRITE_BYTES);
      assertThat(limiter.takeBackloggedNodeIds()).as("version=%d", version).isEmpty();
      clock.advanceTime(Duration.ofSeconds(1));
    }
    clock.advanceTime(Duration.ofSeconds(1));

    recordSample(67, 0, 67);

    assertThat(limiter.takeBackloggedNodeIds()).containsExactly(1L);
  }

  @Test
  void reportsFewUnmergedSmallRowsetsLongAfterLargeWrite() {
    recordSample(1, 0, 1, LARGE_WRITE_BYTES);
    recordSample(100, 0, 4);
    recordSample(110, 0, 14);
    clock.advanceTime(Duration.ofSeconds(4));

    recordSample(111, 0, 15);

    assertThat(limiter.takeBackloggedNodeIds()).containsExactly(1L);
  }

  @Test
  void forgetsRowsetLimitOnceNodeExceedsIt() {
    limiter.recordSample(
        1, new ReplicaSample(1, 1, 20, 0, 20, /* isAtRowsetLimit= */ true, SMALL_WRITE_BYTES));
    assertThat(getNextDelayMillis()).isEqualTo(4_000);
    clock.advanceTime(Duration.ofMinutes(2));

    recordSample(21, 0, 21);

    assertThat(getNextDelayMillis()).isZero();
  }

  @Test
  void delaysGroupsOnlyWhileManyAreSlowerThanBaseline() {
    recordGroups(1, Duration.ofMillis(20), SMALL_GROUP_BYTES);
    recordGroups(1, Duration.ofMinutes(1), SMALL_GROUP_BYTES);
    assertThat(getNextDelayMillis()).isZero();

    recordGroups(1_000, Duration.ofMillis(180), SMALL_GROUP_BYTES);

    assertThat(getNextDelayMillis()).isBetween(250L, 300L);
    assertThat(getNextDelay().reason()).isEqualTo(VersionDelay.Reason.TRANSACTION_BACKLOG);
    clock.advanceTime(Duration.ofSeconds(2));
    assertThat(getNextDelayMillis()).isZero();
  }

  @Test
  void stopsDelayingOnceHigherLatencyHasBecomeBaseline() {
    recordGroups(1, Duration.ofMillis(20), SMALL_GROUP_BYTES);

    recordGroups(7_000, Duration.ofMillis(180), SMALL_GROUP_BYTES);

    assertThat(getNextDelayMillis()).isZero();
  }

  @Test
  void ignoresDurationsOfLargeGroups() {
    recordGroups(1, Duration.ofMillis(20), SMALL_GROUP_BYTES);

    recordGroups(1_000, Duration.ofMillis(180), 10 << 20);

    assertThat(getNextDelayMillis()).isZero();
  }

  /** Ends a group every 10 ms. */
  private void recordGroups(int groupCount, Duration duration, long rowBytes) {
    for (int group = 0; group < groupCount; group++) {
      clock.advanceTime(Duration.ofMillis(10));
      limiter.recordGroupEnd(clock.nanoTime() - duration.toNanos(), rowBytes);
    }
  }

  private void recordSample(long contiguousVersion, long versionLag, int rowsetCount) {
    recordSample(contiguousVersion, versionLag, rowsetCount, SMALL_WRITE_BYTES);
  }

  private void recordSample(
      long contiguousVersion, long versionLag, int rowsetCount, long writtenBytes) {
    limiter.recordSample(
        1,
        new ReplicaSample(
            1,
            1,
            contiguousVersion,
            versionLag,
            rowsetCount,
            /* isAtRowsetLimit= */ false,
            writtenBytes));
  }

  /** Returns the delay of a group that directly follows another. */
  private VersionDelay getNextDelay() {
    limiter.recordGroupStart(PARTITION_IDS);
    return limiter.getGroupDelay(PARTITION_IDS, clock.nanoTime());
  }

  private long getNextDelayMillis() {
    return getNextDelay().getNanosAfter(clock.nanoTime()) / 1_000_000;
  }
}
