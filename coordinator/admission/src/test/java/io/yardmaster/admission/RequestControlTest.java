package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
