package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SchedulingDelayMeterTest {
  private final ManualClock clock = new ManualClock();
  private Duration executorDelay = Duration.ZERO;
  private final SchedulingDelayMeter meter =
      new SchedulingDelayMeter(
          clock, task -> clock.schedule(executorDelay, task), new SimpleMeterRegistry());

  @Test
  void followsTheDelayOfItsExecutor() {
    executorDelay = Duration.ofMillis(30);
    clock.advanceTime(Duration.ofSeconds(2));
    assertThat(Duration.ofNanos(meter.getDelayNanos()).toMillis()).isBetween(28L, 30L);

    executorDelay = Duration.ZERO;
    clock.advanceTime(Duration.ofSeconds(2));
    assertThat(Duration.ofNanos(meter.getDelayNanos()).toMillis()).isZero();
  }

  @Test
  void limitsTheEffectOfOneLateTask() {
    executorDelay = Duration.ofSeconds(5);
    clock.advanceTime(Duration.ofMillis(20));
    executorDelay = Duration.ZERO;

    clock.advanceTime(Duration.ofSeconds(5));

    assertThat(Duration.ofNanos(meter.getDelayNanos()).toMillis()).isBetween(1L, 9L);
  }
}
