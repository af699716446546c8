package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuRateLimiterTest {
  private static final long SLICE_NANOS = Duration.ofMillis(2).toNanos();

  @ParameterizedTest
  @CsvSource({"1, 1", "6, 6", "8, 6", "100, 6"})
  void leavesAQuarterOfTheCarriersIdle(int threadCount, double expectedCoreCount) {
    CpuRateLimiter limiter =
        new CpuRateLimiter(/* carrierCount= */ 8, 0, new SimpleMeterRegistry());
    Queue<Long> sliceEnds = new PriorityQueue<>(Collections.nCopies(threadCount, SLICE_NANOS));
    int sliceCount = 100_000;

    for (int index = 0; index < sliceCount; index++) {
      long nowNanos = sliceEnds.remove();
      sliceEnds.add(nowNanos + limiter.chargeSlice(SLICE_NANOS, nowNanos) + SLICE_NANOS);
    }

    assertThat((double) sliceCount * SLICE_NANOS / sliceEnds.element())
        .isCloseTo(expectedCoreCount, withinPercentage(1));
  }

  @ParameterizedTest
  @CsvSource({"1", "15"})
  void runsNewThreadsBesideMoreEndlessRequestsThanCarriers(int checkIntervalMillis) {
    try (ThreadEventLoop clock = new ThreadEventLoop("timers")) {
      Admission admission = new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock);
      List<RequestControl> requests =
          Stream.generate(() -> new RequestControl(admission, "analyst", Duration.ofHours(1)))
              .limit(4L * Runtime.getRuntime().availableProcessors())
              .toList();
      requests.forEach(
          request -> {
            var _ =
                startTask(
                    () -> computeUntilCancelled(request, Duration.ofMillis(checkIntervalMillis)));
          });

      try {
        for (int index = 0; index < 20; index++) {
          assertThat(startTask(() -> {})).succeedsWithin(Duration.ofSeconds(30));
        }
      } finally {
        requests.forEach(RequestControl::cancel);
      }
    }
  }

  private static CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, Thread::startVirtualThread);
  }

  private static void computeUntilCancelled(RequestControl request, Duration checkInterval) {
    while (true) {
      long endNanos = System.nanoTime() + checkInterval.toNanos();
      while (System.nanoTime() - endNanos < 0) {
        Thread.onSpinWait();
      }
      request.checkRunning();
    }
  }
}
