package io.yardmaster.statement.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class MemoryBudgetTest {
  private final MemoryBudget budget = new MemoryBudget("packets", 10);

  @Test
  void keepsAQuarterFreeOfLongTermReservations() {
    MemoryBudget total = new MemoryBudget("parse trees", 100);
    MemoryBudget share = total.createLongTermShare();

    share.reserveBytes(1_000, Duration.ZERO);
    total.reserveBytes(25, Duration.ZERO);

    assertThatThrownBy(() -> total.reserveBytes(1, Duration.ZERO))
        .hasMessageContaining("capacityBytes=100");
    assertThatThrownBy(() -> share.reserveBytes(1, Duration.ZERO))
        .hasMessageContaining("capacityBytes=75");
    share.releaseBytes(1_000);
    total.reserveBytes(1, Duration.ZERO);
    assertThatThrownBy(() -> share.reserveBytes(75, Duration.ZERO))
        .hasMessageContaining("capacityBytes=100");
    share.reserveBytes(74, Duration.ZERO);
  }

  @Test
  void refusesARequestThatDoesNotFitByItsTimeout() {
    budget.reserveBytes(6, Duration.ZERO);

    assertThatThrownBy(() -> budget.reserveBytes(5, Duration.ofMillis(1)))
        .hasMessageContaining("byteCount=5 for packets");
  }

  @Test
  void admitsASmallRequestWhileALargeOneWaits() throws InterruptedException {
    budget.reserveBytes(1, Duration.ZERO);
    Thread largeRequest =
        Thread.ofPlatform().daemon().start(() -> budget.reserveBytes(10, Duration.ofHours(1)));
    while (largeRequest.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }

    budget.reserveBytes(1, Duration.ofSeconds(30));

    assertThat(largeRequest.isAlive()).isTrue();
    budget.releaseBytes(2);
    largeRequest.join();
  }
}
