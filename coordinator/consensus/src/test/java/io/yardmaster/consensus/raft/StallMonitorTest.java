package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallMonitorTest {
  private static final Duration SLEEP = Duration.ofMillis(50);
  private static final Duration STALL = Duration.ofSeconds(1);
  private static final Duration PERIOD = Duration.ofMillis(800);

  private final ManualTicker ticker = new ManualTicker();
  private final StallMonitor monitor = new StallMonitor(ticker);

  @Test
  void countsOnlyStallsThatRecurWithinTheWindow() {
    for (int i = 0; i < 4; i++) {
      recordStall();
    }
    assertThat(monitor.getRecurringStall()).isZero();

    recordStall();
    assertThat(monitor.getRecurringStall()).isEqualTo(STALL);

    ticker.advanceTime(Duration.ofSeconds(21));
    recordStall();
    assertThat(monitor.getRecurringStall()).isZero();
  }

  @Test
  void reportsStallFromBeforeTheWakeUpUntilThePeriodEnds() {
    monitor.recordSleep(SLEEP);
    ticker.advanceTime(SLEEP.plus(STALL));
    assertThat(monitor.getLongestStall(PERIOD)).isEqualTo(STALL);

    monitor.recordWakeUp();
    assertThat(monitor.getLongestStall(PERIOD)).isEqualTo(STALL);

    ticker.advanceTime(PERIOD);
    assertThat(monitor.getLongestStall(PERIOD)).isZero();
  }

  private void recordStall() {
    monitor.recordSleep(SLEEP);
    ticker.advanceTime(SLEEP.plus(STALL));
    monitor.recordWakeUp();
  }
}
