package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.version.VersionRateLimiter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cluster's delay applies to second phases only where it can save a version. */
class SecondPhaseDelayTest {
  private static final List<Long> PARTITION_IDS = List.of(1L);
  private static final long DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private final ManualClock clock = new ManualClock();
  private final VersionRateLimiter limiter =
      new VersionRateLimiter(clock, new SimpleMeterRegistry());

  @BeforeEach
  void startOrdinaryGroup() {
    limiter.setClusterDelay(DELAY_NANOS / 1e9);
    limiter.recordGroupStart(PARTITION_IDS);
  }

  @Test
  void checkpointWaitsOnlyUntilItIsComplete() {
    assertThat(getDelayNanos(clock.nanoTime(), /* expectsLoads= */ true)).isEqualTo(DELAY_NANOS);
    assertThat(getDelayNanos(clock.nanoTime(), /* expectsLoads= */ false)).isZero();
  }

  @Test
  void onlyLoadsThatArriveAfterPreviousSecondPhaseWait() {
    limiter.recordSecondPhaseStart(PARTITION_IDS);

    assertThat(getDelayNanos(clock.nanoTime() - 1, /* expectsLoads= */ false)).isZero();
    assertThat(getDelayNanos(clock.nanoTime() + 1, /* expectsLoads= */ false))
        .isEqualTo(DELAY_NANOS);
  }

  private long getDelayNanos(long arrivalNanos, boolean expectsLoads) {
    return limiter
        .getSecondPhaseDelay(PARTITION_IDS, arrivalNanos, expectsLoads)
        .getNanosAfter(arrivalNanos);
  }
}
