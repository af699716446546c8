package io.yardmaster.benchmark.report;

import static io.yardmaster.testing.history.LoadRecord.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.benchmark.driver.RequestLog.Timing;
import io.yardmaster.benchmark.report.NodeMonitor.Sample;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MeasurementTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  @Test
  void findsWorstWindowAndRecoveryTime() {
    List<Timing> timings =
        List.of(createTiming(0, 10), createTiming(6_000, 8_000), createTiming(11_000, 11_020));
    LatencyWindows windows = new LatencyWindows(timings, 0);

    assertThat(windows.findWorstP99Millis(LatencyWindows.WINDOW)).isEqualTo(2_000);
    assertThat(windows.findRecoverySeconds(100)).isEqualTo(10);
    assertThat(windows.findRecoverySeconds(15)).isInfinite();
  }

  @Test
  void countsLoadThatNeverBecameVisibleAsInfinite() {
    List<Timing> timings = new ArrayList<>(Collections.nCopies(98, createTiming(0, 5)));
    timings.addAll(Collections.nCopies(2, new Timing(0, NEVER, "")));

    Percentiles latency = Percentiles.ofTimings(timings);

    assertThat(latency.p50()).isEqualTo(5);
    assertThat(latency.p99()).isInfinite();
  }

  @Test
  void countsOnlyIntervalsWithWaitingLoadsAsStalls() {
    List<Timing> timings =
        List.of(createTiming(0, 10), createTiming(5000, 5900), createTiming(5100, 5700));

    assertThat(Stalls.findLongestStallMillis(timings, 9000 * NANOS_PER_MILLI)).isEqualTo(700);
  }

  @Test
  void countsStallInEachIntervalThatItOverlaps() {
    List<Timing> timings = List.of(createTiming(4900, 12_000), createTiming(16_000, 16_010));

    assertThat(
            Stalls.findLongestStallsByInterval(
                timings,
                /* startNanos= */ 0,
                /* endNanos= */ 20_000 * NANOS_PER_MILLI,
                /* intervalNanos= */ 5000 * NANOS_PER_MILLI))
        .isEqualTo(Map.of(0L, 7100.0, 1L, 7100.0, 2L, 7100.0, 3L, 10.0));
  }

  @Test
  void requiresCompactionToKeepUpAndNoUpwardTrendForLevellingOff() {
    assertThat(isLevelledOff(second -> new Sample(20, 100L * second, 96L * second))).isTrue();
    assertThat(isLevelledOff(second -> new Sample(20, 100L * second, 94L * second))).isFalse();
    assertThat(isLevelledOff(second -> new Sample(2 * second, 100L * second, 96L * second)))
        .isFalse();
  }

  @Test
  void countsEveryRequestIfNoCoordinatorSurvived() {
    List<Timing> timings = List.of(new Timing(0, 1, "a"), new Timing(0, 2, "b"));

    assertThat(Report.selectSurvivorTimings(timings, Set.of("a")))
        .containsExactly(timings.getLast());
    assertThat(Report.selectSurvivorTimings(timings, Set.of("a", "b"))).isEqualTo(timings);
  }

  @Test
  void showsHeapGrowthBeneathGarbageAndCountsRestarts() {
    List<CoordinatorMonitor.Sample> samples =
        IntStream.range(0, 80)
            .mapToObj(
                second ->
                    new CoordinatorMonitor.Sample(
                        second, second % 30, second + 50 * (second % 10), 0, 0, 0, 0, 0))
            .toList();

    FootprintSummary summary = FootprintSummary.summarizeSamples(samples);

    assertThat(summary.heapMib()).containsExactly(0L, 10L, 20L, 30L, 40L, 50L, 60L, 70L);
    assertThat(summary.restarts()).isEqualTo(2);
  }

  @Test
  void uncompactedRowsetsAreLevelOnlyWhileTheirCountIsToleratedAndSteady() {
    assertThat(isLevelledOff(second -> new Sample(30, 100L * second, 0), 64)).isTrue();
    assertThat(isLevelledOff(second -> new Sample(65, 100L * second, 0), 64)).isFalse();
    assertThat(isLevelledOff(second -> new Sample(second / 2, 100L * second, 0), 64)).isFalse();
  }

  private static boolean isLevelledOff(IntFunction<Sample> samples) {
    return isLevelledOff(samples, 0);
  }

  private static boolean isLevelledOff(IntFunction<Sample> samples, int toleratedRowsetCount) {
    return RowsetSummary.summarizeSamples(
            IntStream.range(0, 100).mapToObj(samples).toList(), toleratedRowsetCount)
        .levelledOff();
  }

  private static Timing createTiming(long scheduledMillis, long completedMillis) {
    return new Timing(scheduledMillis * NANOS_PER_MILLI, completedMillis * NANOS_PER_MILLI, "");
  }
}
