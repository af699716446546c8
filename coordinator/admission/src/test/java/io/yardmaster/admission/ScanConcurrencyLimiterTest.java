package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the pacer against nodes whose mean publish latency is a function of the limit. */
class ScanConcurrencyLimiterTest {
  private record Outcome(double medianLimit, double p99Millis) {}

  private final ManualClock clock = new ManualClock();
  private final Admission admission =
      new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock);
  private final AdmissionQueue queue = admission.getQueue(ResourceGroup.PACED_FRAGMENTS);
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"10, 40", "10, 400", "1000, 40", "1000, 4"})
  void findsTheIdleCores(int idleCoreCount, int publishesPerSecond) {
    LongToDoubleFunction nodes =
        limit -> 4 + 40.0 * Math.max(0, limit - idleCoreCount) / idleCoreCount;
    queueFragments();
    var _ = runLoads(60, publishesPerSecond, nodes);

    Outcome outcome = runLoads(120, publishesPerSecond, nodes);

    assertThat(outcome.medianLimit()).isBetween(0.7 * idleCoreCount, 1.5 * idleCoreCount);
    assertThat(outcome.p99Millis()).isLessThan(75);
  }

  @Test
  void raisesTheTargetOnlyWhileLoadsAreSlowWithoutScans() {
    queueFragments();

    assertThat(runLoads(600, 40, limit -> 40 + Math.max(0, limit - 1_000)).medianLimit())
        .isGreaterThan(500);

    LongToDoubleFunction fastNodes = limit -> 4 + 4 * Math.max(0, limit - 10);
    var _ = runLoads(600, 40, fastNodes);
    assertThat(runLoads(60, 40, fastNodes).p99Millis()).isLessThan(75);
  }

  @Test
  void lowersTheTargetSoonAfterAShortSlowPeriod() {
    LongToDoubleFunction fastNodes = limit -> 4 + 4 * Math.max(0, limit - 10);
    queueFragments();
    var _ = runLoads(30, 40, limit -> 60 + fastNodes.applyAsDouble(limit));
    var _ = runLoads(15, 40, fastNodes);

    assertThat(runLoads(30, 40, fastNodes).p99Millis()).isLessThan(75);
  }

  @ParameterizedTest
  @CsvSource({"40, 40", "40, 4", "200, 40", "200, 1"})
  void findsTheIdleCoresOfASlowClusterWithinMinutes(int meanMillis, int publishesPerSecond) {
    LongToDoubleFunction nodes = limit -> meanMillis + Math.max(0, limit - 1_000);
    queueFragments();
    var _ = runLoads(600, publishesPerSecond, nodes);

    assertThat(runLoads(600, publishesPerSecond, nodes).medianLimit()).isGreaterThan(500);
  }

  @Test
  void keepsALimitThatNothingWaitsFor() {
    assertThat(runLoads(60, 40, _ -> 1).medianLimit()).isEqualTo(8);
  }

  @Test
  void lowersTheSmallScansOfEachNodeOnlyWhileLoadsAreSlow() {
    var _ = runLoads(2, 40, _ -> 100);
    assertThat(admission.getSmallQueues().getLimitPerNode()).isEqualTo(2);
    assertThat(admission.getPointQueues().getLimitPerNode()).isEqualTo(64);

    var _ = runLoads(10, 40, _ -> 1);
    assertThat(admission.getSmallQueues().getLimitPerNode()).isEqualTo(16);
  }

  @Test
  void removesTheLimitWhenLoadsStop() {
    queueFragments();

    clock.advanceTime(Duration.ofSeconds(5));

    assertThat(queue.getWaitingCount()).isZero();
  }

  @Test
  void grantsEachUserOnePermitAboveTheLimit() {
    queueFragments();

    Permit first = queue.requestPermit("dispatcher", 1);
    Permit second = queue.requestPermit("dispatcher", 1);

    assertThat(first.isGranted()).isTrue();
    assertThat(second.isGranted()).isFalse();
    first.close();
    assertThat(second.isGranted()).isTrue();
  }

  private void queueFragments() {
    admission.getScanConcurrencyLimiter().recordPublish(Duration.ZERO);
    clock.advanceTime(Duration.ZERO);
    refillQueue();
  }

  /** Keeps one fragment waiting while there is a limit. */
  private void refillQueue() {
    while (queue.getBudget().getLimit() < Long.MAX_VALUE && queue.getWaitingCount() == 0) {
      Permit permit = queue.requestPermit("analyst", 1);
      if (!permit.isGranted()) {
        var _ = permit.getGrant().whenComplete((_, _) -> clock.execute(this::refillQueue));
      }
    }
  }

  private Outcome runLoads(
      int seconds, int publishesPerSecond, LongToDoubleFunction meanMillisByLimit) {
    List<Long> limits = new ArrayList<>();
    List<Long> latenciesMillis = new ArrayList<>();
    for (int index = 0; index < seconds * publishesPerSecond; index++) {
      limits.add(queue.getBudget().getLimit());
      double meanMillis = meanMillisByLimit.applyAsDouble(limits.getLast());
      latenciesMillis.add(Math.round(meanMillis * random.nextExponential()));
      admission
          .getScanConcurrencyLimiter()
          .recordPublish(Duration.ofMillis(latenciesMillis.getLast()));
      clock.advanceTime(Duration.ofSeconds(1).dividedBy(publishesPerSecond));
    }
    return new Outcome(
        Quantiles.median().compute(limits),
        Quantiles.percentiles().index(99).compute(latenciesMillis));
  }
}
