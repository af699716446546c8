package io.yardmaster.benchmark.report;

import io.yardmaster.benchmark.driver.RequestLog.Timing;
import io.yardmaster.benchmark.driver.TrafficResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The course of a run, second by second, for plots. */
public record Timeline(
    List<Second> seconds, Map<String, List<CoordinatorMonitor.Sample>> coordinatorSamples) {
  /**
   * Counts are of the requests that succeeded in this second, latencies of those scheduled in it.
   */
  public record Second(
      int second,
      long visibleLoads,
      Percentiles loadMs,
      long answeredQueries,
      Percentiles queryMs,
      int highestRowsetCount) {}

  private record Series(Map<Long, List<Timing>> scheduled, Map<Long, Long> completedCounts) {
    Series(List<Timing> timings, long startNanos) {
      this(
          timings.stream()
              .collect(
                  Collectors.groupingBy(
                      timing ->
                          TimeUnit.NANOSECONDS.toSeconds(timing.scheduledNanos() - startNanos))),
          timings.stream()
              .collect(
                  Collectors.groupingBy(
                      timing ->
                          TimeUnit.NANOSECONDS.toSeconds(timing.completedNanos() - startNanos),
                      Collectors.counting())));
    }

    long getCompletedCount(long second) {
      return completedCounts.getOrDefault(second, 0L);
    }

    Percentiles getLatency(long second) {
      return Percentiles.ofTimings(scheduled.getOrDefault(second, List.of()));
    }
  }

  public static Timeline of(
      TrafficResult traffic,
      List<NodeMonitor.Sample> samples,
      Map<String, List<CoordinatorMonitor.Sample>> coordinatorSamples) {
    Series loads = new Series(traffic.loads().getTimings(), traffic.startNanos());
    Series queries = new Series(traffic.queries().getTimings(), traffic.startNanos());
    return new Timeline(
        IntStream.range(0, (int) traffic.durationSeconds())
            .mapToObj(
                second ->
                    new Second(
                        second,
                        loads.getCompletedCount(second),
                        loads.getLatency(second),
                        queries.getCompletedCount(second),
                        queries.getLatency(second),
                        samples.get(Math.min(second, samples.size() - 1)).highestRowsetCount()))
            .toList(),
        coordinatorSamples);
  }
}
