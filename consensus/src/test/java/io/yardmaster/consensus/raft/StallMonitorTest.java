package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallHistoryTest {
  private static final Duration STALL = Duration.ofSeconds(1);

  private final StallHistory history = new StallHistory();

  @Test
  void countsOnlyStallsThatRecurWithinTheWindow() {
    for (int i = 0; i < 4; i++) {
      history.recordStall(0, STALL);
    }
    assertThat(history.getRecurringStall()).isZero();

    history.recordStall(0, STALL);
    assertThat(history.getRecurringStall()).isEqualTo(STALL);

    history.recordStall(Duration.ofSeconds(21).toNanos(), STALL);
    assertThat(history.getRecurringStall()).isZero();
  }
}
