package io.yardmaster.benchmark.report;

import io.yardmaster.benchmark.driver.RequestLog;
import io.yardmaster.benchmark.driver.RequestLog.Timing;
import io.yardmaster.benchmark.driver.TrafficResult;
import java.util.List;

/**
 * The loads, or the queries, of a run.
 *
 * @param perSecond the requests that succeeded before the run's end, over its duration
 * @param rowsPerSecond the rows that loads made visible, or that background readers received
 * @param failed the requests that never succeeded
 * @param refusals the attempts that were answered with an error
 * @param connectionFailures the attempts that were not answered
 */
public record RequestSummary(
    Percentiles latencyMs,
    long count,
    double perSecond,
    double rowsPerSecond,
    long failed,
    long refusals,
    long connectionFailures) {
  public static RequestSummary summarizeLog(RequestLog log, TrafficResult traffic) {
    List<Timing> timings = log.getTimings();
    return new RequestSummary(
        Percentiles.ofTimings(timings),
        timings.size(),
        (timings.stream().filter(timing -> timing.completedNanos() <= traffic.endNanos()).count()
                + log.getBacklogAnswerCount())
            / traffic.durationSeconds(),
        log.getRowCount() / traffic.durationSeconds(),
        timings.stream().filter(timing -> !timing.succeeded()).count(),
        log.getRefusalCount(),
        log.getConnectionFailureCount());
  }
}
