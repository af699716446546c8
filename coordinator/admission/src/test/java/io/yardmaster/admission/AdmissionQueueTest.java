package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.RejectedException.Reason;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private final ManualClock clock = new ManualClock();
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final Admission admission =
      new Admission(
          Settings.DEFAULTS
              .with(AdmissionSettings.LARGE_CONCURRENCY, "2")
              .with(AdmissionSettings.MAX_QUEUE_LENGTH, "3")
              .with(AdmissionSettings.LARGE_MAX_QUEUE_DELAY, "100ms")
              .with(AdmissionSettings.LARGE_QUEUE_TIMEOUT, "1s"),
          registry,
          clock,
          /* heapBytes= */ 1_000);
  private final AdmissionQueue queue = admission.getQueue(ResourceGroup.LARGE_QUERIES);
  private final AdmissionQueue trees = admission.getQueue(ResourceGroup.PARSE_TREES);
  private final Permit firstRunning = queue.requestPermit("analyst", 1);
  private final Permit secondRunning = queue.requestPermit("analyst", 1);

  @Test
  void grantsToTheUserWhoHoldsTheLeastAndRecordsTheDelay() {
    Permit backlog = queue.requestPermit("analyst", 1);
    Permit otherUser = queue.requestPermit("dispatcher", 1);
    clock.advanceTime(Duration.ofMillis(7));

    firstRunning.close();
    firstRunning.close();

    assertThat(otherUser.isGranted()).isTrue();
    assertThat(backlog.getGrant()).isNotDone();
    assertThat(
            registry
                .timer("yardmaster.admission.delay", "resource", "large_queries")
                .totalTime(TimeUnit.MILLISECONDS))
        .isEqualTo(7);
  }

  @Test
  void rejectsAfterTheQueueTimeoutWithoutLosingAPermit() {
    Permit expired = queue.requestPermit("analyst", 1);

    clock.advanceTime(Duration.ofSeconds(1));
    firstRunning.close();
    secondRunning.close();

    assertThat(expired.getGrant().exceptionNow())
        .hasMessageContainingAll(
            "resource=large_queries, reason=queue_timeout", "query_large_queue_timeout=1000ms");
    assertThat(
            registry
                .counter(
                    "yardmaster.admission.rejections",
                    "resource",
                    "large_queries",
                    "reason",
                    "queue_timeout")
                .count())
        .isOne();
    assertThat(queue.getBudget().getUsedAmount()).isZero();
    assertThat(queue.getWaitingCount()).isZero();
  }

  @Test
  void rejectsAtOnceOnlyTheUserWhoseBacklogExceedsTheQueueDelay() {
    Permit backlog = queue.requestPermit("analyst", 1);
    clock.advanceTime(Duration.ofMillis(101));

    assertThatThrownBy(() -> queue.requestPermit("analyst", 1))
        .hasFieldOrPropertyWithValue("reason", Reason.QUEUE_DELAY)
        .hasMessageContaining("query_large_max_queue_delay=100ms");
    assertThat(backlog.getGrant()).isNotDone();
    assertThat(queue.requestPermit("dispatcher", 1).getGrant()).isNotDone();
  }

  @Test
  void evictsFromTheLongestBacklogWhenTheQueueIsFull() {
    List<Permit> backlog =
        Stream.generate(() -> queue.requestPermit("analyst", 1)).limit(3).toList();

    Permit otherUser = queue.requestPermit("dispatcher", 1);

    assertThat(otherUser.getGrant()).isNotDone();
    assertThat(backlog)
        .extracting(permit -> permit.getGrant().isCompletedExceptionally())
        .containsExactly(false, false, true);
    assertThatThrownBy(() -> queue.requestPermit("analyst", 1))
        .hasMessageContaining("query_max_queue_length=3");
    assertThat(queue.getWaitingCount()).isEqualTo(3);
  }

  @Test
  void skipsAPermitThatLeftTheQueue() {
    Permit cancelled = queue.requestPermit("analyst", 1);
    Permit successor = queue.requestPermit("analyst", 1);

    cancelled.close();
    firstRunning.close();

    assertThat(successor.isGranted()).isTrue();
    assertThat(queue.getBudget().getUsedAmount()).isEqualTo(2);
  }

  @Test
  void letsOnlyASmallRequestOvertakeALargeOne() {
    Permit running = trees.requestPermit("analyst", 1);
    Permit large = trees.requestPermit("analyst", Long.MAX_VALUE);
    Permit medium = trees.requestPermit("analyst", 50);
    Permit small = trees.requestPermit("analyst", 1);
    assertThat(List.of(large, medium, small))
        .map(Permit::isGranted)
        .containsExactly(false, false, true);

    running.close();
    small.close();

    assertThat(List.of(large, medium)).map(Permit::isGranted).containsExactly(true, false);
  }

  @Test
  void grantsMemoryThatAnotherShareHasReleased() {
    Budget queries = admission.getMemory(MemoryShare.QUERIES);
    queries.reserve(queries.getLimit());
    Permit waiting = trees.requestPermit("analyst", 150);
    clock.advanceTime(Duration.ofSeconds(1));
    assertThat(waiting.getGrant()).isNotDone();

    queries.release(queries.getLimit());
    clock.advanceTime(Duration.ofMillis(20));

    assertThat(waiting.isGranted()).isTrue();
  }

  @Test
  void leavesTheQueueWhenTheWaitingRequestIsCancelled() {
    RequestControl control = new RequestControl(admission, "analyst", Duration.ofMinutes(1));
    control.cancel();

    assertThatThrownBy(() -> control.awaitPermit(queue.requestPermit("analyst", 1)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CANCELLED);
    assertThat(queue.getWaitingCount()).isZero();
  }
}
