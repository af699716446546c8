package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestControlTest {
  private final ManualClock clock = new ManualClock();
  private final Admission admission =
      new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock);
  private final RequestControl control =
      new RequestControl(admission, "analyst", Duration.ofSeconds(1));

  @Test
  void checksTheDeadlineOnlyWithinTheRequest() {
    clock.advanceTime(Duration.ofSeconds(1));

    assertThatThrownBy(
            () ->
                control.callAsCurrent(
                    () -> {
                      RequestControl.checkCurrent();
                      return "result";
                    }))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TIMEOUT);
    RequestControl.checkCurrent();
  }

  @ParameterizedTest
  @CsvSource({"2000, false", "3000, true"})
  void rejectsARequestWhoseDeadlineWouldPassInTheQueue(long queueDelayMillis, boolean isRejected) {
    AdmissionQueue queue = admission.getQueue(ResourceGroup.EXPORTS);
    var _ = queue.requestPermit("analyst", 1);
    var _ = queue.requestPermit("analyst", 1);
    clock.advanceTime(Duration.ofMillis(queueDelayMillis));
    RequestControl later = new RequestControl(admission, "analyst", Duration.ofSeconds(10));

    Throwable failure =
        Assertions.catchThrowable(
            () -> later.requestPermitWithinDeadline(ResourceGroup.EXPORTS).close());

    assertThat(failure instanceof RejectedException).isEqualTo(isRejected);
  }

  @Test
  void countsTheComputationBetweenWaitsButNotTheWaits() {
    for (int page = 0; page < 30; page++) {
      clock.advanceTime(Duration.ofNanos(200_000));
      CompletableFuture<String> reply =
          new CompletableFuture<>() {
            @Override
            public CompletableFuture<String> whenComplete(
                BiConsumer<? super String, ? super Throwable> action) {
              clock.advanceTime(Duration.ofMillis(20));
              complete("page");
              return super.whenComplete(action);
            }
          };
      control.awaitResult(reply);
      control.checkRunning();
    }

    assertThat(control.getComputeNanos()).isBetween(4_000_000L, 6_000_000L);
  }

  @Test
  void endsACancelledRequestWhileItsIsolatedCallKeepsThePermit() {
    CompletableFuture<String> callEnd = new CompletableFuture<>();

    assertThatThrownBy(
            () ->
                control.callAsCurrent(
                    () ->
                        RequestControl.callIsolated(
                            () -> {
                              control.cancel();
                              return callEnd.join();
                            })))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CANCELLED);

    Permit next = admission.getQueue(ResourceGroup.ISOLATED_CALLS).requestPermit("analyst", 1);
    assertThat(next.isGranted()).isFalse();
    callEnd.complete("result");
    assertThat(next.getGrant()).succeedsWithin(Duration.ofMinutes(1));
  }
}
