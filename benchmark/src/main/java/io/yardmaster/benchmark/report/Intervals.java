package io.yardmaster.benchmark.report;

import io.yardmaster.benchmark.driver.RequestLog.Timing;
import io.yardmaster.benchmark.driver.TrafficResult;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** The course of a run in steps of 5 s, which shows what a fault costs and for how long. */
public final class Intervals {
  /**
   * The requests that were scheduled from {@code second} on, and the stalls that overlap that time.
   *
   * @param failed the loads and queries that never succeeded
   */
  public record Interval(
      long second,
      double loadP99Ms,
      double queryP99Ms,
      double panelP99Ms,
      double longestStallMs,
      long failed) {}

  private final long intervalCount;
  private final LatencyWindows loads;
  private final LatencyWindows queries;
  private final LatencyWindows panels;
  private final Map<Long, Double> stallMillisByIndex;

  public Intervals(TrafficResult traffic) {
    long startNanos = traffic.startNanos();
    long intervalNanos = LatencyWindows.WINDOW.toNanos();
    intervalCount = Math.ceilDiv(traffic.endNanos() - startNanos, intervalNanos);
    loads = new LatencyWindows(traffic.loads().getTimings(), startNanos);
    queries = new LatencyWindows(traffic.queries().getTimings(), startNanos);
    panels = new LatencyWindows(traffic.getPanels().getTimings(), startNanos);
    stallMillisByIndex =
        Stalls.findLongestStallsByInterval(
            traffic.loads().getTimings(), startNanos, traffic.endNanos(), intervalNanos);
  }

  public List<Interval> listIntervals() {
    return mapIndexes(
        index ->
            new Interval(
                index * LatencyWindows.WINDOW.toSeconds(),
                Percentiles.ofTimings(loads.getTimings(index)).p99(),
                Percentiles.ofTimings(queries.getTimings(index)).p99(),
                Percentiles.ofTimings(panels.getTimings(index)).p99(),
                stallMillisByIndex.getOrDefault(index, 0.0),
                countFailures(loads.getTimings(index)) + countFailures(queries.getTimings(index))));
  }

  /** Returns each interval's requests by kind and latency, which add up across drivers. */
  public List<Map<String, Map<Double, Long>>> listLatencyCounts() {
    return mapIndexes(
        index ->
            Map.of(
                "load", Report.countLatencies(loads.getTimings(index)),
                "query", Report.countLatencies(queries.getTimings(index)),
                "panel", Report.countLatencies(panels.getTimings(index))));
  }

  private <T> List<T> mapIndexes(LongFunction<T> mapper) {
    return LongStream.range(0, intervalCount).mapToObj(mapper).toList();
  }

  private static long countFailures(List<Timing> timings) {
    return timings.stream().filter(timing -> !timing.succeeded()).count();
  }
}
