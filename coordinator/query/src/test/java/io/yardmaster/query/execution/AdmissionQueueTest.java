package io.yardmaster.query.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.query.testing.ManualEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private final ManualEventLoop eventLoop = new ManualEventLoop();
  private final AdmissionQueue queue =
      new AdmissionQueue(
          "query_large_concurrency",
          new AdmissionQueue.Limits(
              2, 3, "query_large", Duration.ofMillis(100), Duration.ofSeconds(1)),
          eventLoop);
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
  void refusesAtOnceOnlyTheUserWhoseBacklogExceedsTheQueueDelay() {
    AdmissionQueue.Ticket backlog = queue.requestTicket("analyst");
    eventLoop.schedule(Duration.ofMillis(101), () -> {});
    eventLoop.runNextTimer();

    assertThatThrownBy(() -> queue.requestTicket("analyst"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED)
        .hasMessageContaining("query_large_max_queue_delay=100ms");
    assertThat(backlog.getAdmission()).isNotDone();
    assertThat(queue.requestTicket("dispatcher").getAdmission()).isNotDone();
  }

  @Test
  void evictsFromTheLongestBacklogWhenTheQueueIsFull() {
    List<AdmissionQueue.Ticket> backlog =
        Stream.generate(() -> queue.requestTicket("analyst")).limit(3).toList();

    AdmissionQueue.Ticket otherUser = queue.requestTicket("dispatcher");

    assertThat(otherUser.getAdmission()).isNotDone();
    assertThat(backlog)
        .extracting(ticket -> ticket.getAdmission().isCompletedExceptionally())
        .containsExactly(false, false, true);
    assertThatThrownBy(() -> queue.requestTicket("analyst"))
        .hasMessageContaining("query_max_queue_length=3");
    assertThat(queue.getWaitingCount()).isEqualTo(3);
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
