package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.Settings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LoadMemoryQueueTest {
  private final VirtualLoop loop = new VirtualLoop();
  private final LoadMemoryQueue queue =
      new LoadMemoryQueue(
          new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), loop)
              .getMemory(MemoryShare.LOADS),
          loop);
  private long freeBytes;

  @Test
  void grantsLoadsWithPriorityFirstAndOthersInArrivalOrder() {
    CompletableFuture<Long> first = requestGrant(10, 10, /* hasPriority= */ false);
    CompletableFuture<Long> second = requestGrant(10, 10, /* hasPriority= */ false);
    CompletableFuture<Long> urgent = requestGrant(10, 10, /* hasPriority= */ true);
    freeBytes = 20;

    loop.advanceMillis(10);

    assertThat(urgent).isCompleted();
    assertThat(first).isCompleted();
    assertThat(second).isNotDone();
  }

  @Test
  void grantsMinimumOnlyOnceNoOtherLoadGetsMemory() {
    freeBytes = 10;
    CompletableFuture<Long> large = requestGrant(100, 5, /* hasPriority= */ false);
    loop.advanceMillis(800);
    var _ = requestGrant(1, 1, /* hasPriority= */ false);
    loop.advanceMillis(800);
    assertThat(large).isNotDone();

    loop.advanceMillis(300);

    assertThat(large).isCompletedWithValue(5L);
  }

  @Test
  void refusesAtTimeoutAndGrantsNothingAfterCancellation() {
    CompletableFuture<Long> refused = requestGrant(100, 100, /* hasPriority= */ false);
    requestGrant(10, 10, /* hasPriority= */ false).cancel(false);
    freeBytes = 10;

    loop.advanceMillis(5_010);

    assertThat(refused.exceptionNow()).hasMessageContaining("requestBytes=100");
    assertThat(freeBytes).isEqualTo(10);
    assertThat(queue.hasWaiters()).isFalse();
  }

  private CompletableFuture<Long> requestGrant(
      long preferredBytes, long minBytes, boolean hasPriority) {
    return queue.requestGrant(
        new LoadMemoryQueue.Request(
            this::tryReserve, preferredBytes, minBytes, hasPriority, Duration.ofSeconds(5)));
  }

  private boolean tryReserve(long byteCount) {
    if (byteCount > freeBytes) {
      return false;
    }
    freeBytes -= byteCount;
    return true;
  }
}
