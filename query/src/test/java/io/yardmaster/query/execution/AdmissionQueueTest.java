package io.yardmaster.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.query.testing.ManualEventLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private final ManualEventLoop eventLoop = new ManualEventLoop();
  private final AdmissionQueue queue =
      new AdmissionQueue("large", 2, 3, Duration.ofSeconds(1), eventLoop);
  private final AdmissionQueue.Ticket firstRunning = queue.requestTicket("analyst");
  private final AdmissionQueue.Ticket secondRunning = queue.requestTicket("analyst");

  @Test
  void givesAFreeSlotToTheUserWithFewestRunningQueries() {
    AdmissionQueue.Ticket backlog = queue.requestTicket("analyst");
    AdmissionQueue.Ticket otherUser = queue.requestTicket("dispatcher");

    firstRunning.release();

    assertThat(otherUser.getAdmission()).isCompleted();
    assertThat(backlog.getAdmission()).isNotDone();
  }

  @Test
  void refusesAfterTheQueueTimeoutWithoutLosingASlot() {
    AdmissionQueue.Ticket expired = queue.requestTicket("analyst");

    eventLoop.runNextTimer();
    firstRunning.release();
    secondRunning.release();
    expired.release();

    assertThat(expired.getAdmission().exceptionNow())
        .hasMessageContaining("query_large_queue_timeout=1000ms");
    assertThat(queue.getRunningCount()).isZero();
    assertThat(queue.getWaitingCount()).isZero();
  }

  @Test
  void skipsATicketThatLeftTheQueue() {
    AdmissionQueue.Ticket cancelled = queue.requestTicket("analyst");
    AdmissionQueue.Ticket successor = queue.requestTicket("analyst");

    cancelled.release();
    firstRunning.release();

    assertThat(successor.getAdmission()).isCompleted();
    assertThat(queue.getRunningCount()).isEqualTo(2);
  }
}
