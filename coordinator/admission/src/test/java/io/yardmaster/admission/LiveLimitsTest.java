package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.LiveOverrides;
import io.yardmaster.common.Settings;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each live setting of admission changes the queues that exist already. */
class LiveLimitsTest {
  private final ManualClock clock = new ManualClock();
  private final LiveOverrides overrides = new LiveOverrides(AdmissionSettings.ALL);
  private final Admission admission =
      new Admission(
          Settings.DEFAULTS.withOverrides(overrides),
          new SimpleMeterRegistry(),
          clock,
          /* heapBytes= */ 1L << 30);

  @ParameterizedTest
  @CsvSource({
    "query_large_concurrency, LARGE_QUERIES, 2",
    "query_export_concurrency, EXPORTS, 2",
    "query_small_concurrency, MEDIUM_QUERIES, 2",
    "query_small_concurrency, POINT, 2",
    "query_small_concurrency, SMALL, 5"
  })
  void lowersAndRaisesConcurrency(String name, String queueName, String valueForTwoPermits) {
    Supplier<Permit> requester = createRequester(queueName);
    requester.get().close();

    assignSettings(Map.of(name, "1"));
    Permit running = requester.get();
    Permit waiting = requester.get();

    assertThat(running.isGranted()).isTrue();
    assertThat(waiting.isGranted()).isFalse();

    assignSettings(Map.of(name, valueForTwoPermits));

    assertThat(waiting.isGranted()).isTrue();
    assertThat(requester.get().isGranted()).isFalse();
  }

  @Test
  void keepsLoweredLimitOfSmallScansWhileLoadsAreFast() {
    assignSettings(Map.of("query_small_concurrency", "4"));

    admission.getScanConcurrencyLimiter().recordPublish(Duration.ofMillis(1));
    clock.advanceTime(Duration.ofMillis(1));

    assertThat(admission.getSmallQueues().getLimitPerNode()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"query_large_, LARGE_QUERIES", "query_small_, MEDIUM_QUERIES", "query_small_, POINT"})
  void changesDelayAndTimeoutOfQueue(String prefix, String queueName) {
    Supplier<Permit> requester = createRequester(queueName);
    requester.get().close();

    assignSettings(Map.of(prefix + "max_queue_delay", "10ms", prefix + "queue_timeout", "20ms"));
    Permit waiting =
        Stream.generate(requester).filter(permit -> !permit.isGranted()).findFirst().orElseThrow();
    clock.advanceTime(Duration.ofMillis(11));

    assertThatThrownBy(requester::get).hasMessageContaining(prefix + "max_queue_delay=10ms");

    clock.advanceTime(Duration.ofMillis(9));

    assertThat(waiting.getGrant().exceptionNow())
        .hasMessageContaining(prefix + "queue_timeout=20ms");
  }

  @Test
  void changesAndResetsQueueLength() {
    Supplier<Permit> requester = createRequester("EXPORTS");
    assertThat(requester.get().isGranted()).isTrue();

    assignSettings(Map.of("query_max_queue_length", "0"));

    assertThatThrownBy(requester::get).hasMessageContaining("query_max_queue_length=0");

    assignSettings(Map.of());

    assertThat(requester.get().getGrant()).isNotDone();
  }

  private void assignSettings(Map<String, String> values) {
    overrides.replaceValues(values);
    clock.advanceTime(Duration.ZERO);
  }

  private Supplier<Permit> createRequester(String queueName) {
    return switch (queueName) {
      case "POINT" -> () -> admission.getPointQueues().requestPermit(1, "analyst", 1);
      case "SMALL" -> () -> admission.getSmallQueues().requestPermit(1, "analyst", 1);
      default ->
          () -> admission.getQueue(ResourceGroup.valueOf(queueName)).requestPermit("analyst", 1);
    };
  }
}
