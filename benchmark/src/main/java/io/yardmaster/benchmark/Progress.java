package io.yardmaster.benchmark;

import io.yardmaster.benchmark.driver.DriverClock;
import io.yardmaster.benchmark.driver.RequestLog;
import io.yardmaster.benchmark.report.Intervals;
import io.yardmaster.benchmark.report.NodeMonitor;
import io.yardmaster.testing.history.CheckResult;
import java.util.List;
import java.util.Locale;

/** Prints to standard error, with the times that violations quote and the time of day for logs. */
final class Progress {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 10;
  private static final int MAX_PRINTED_ERROR_COUNT = 8;

  private Progress() {}

  static void print(String message) {
    System.err.printf(
        Locale.ROOT,
        "[%tT %6.1f s] %s%n",
        System.currentTimeMillis(),
        DriverClock.readNanos() / 1e9,
        message);
  }

  static void printCounts(RequestLog loads, RequestLog queries, NodeMonitor monitor) {
    print(
        "%d loads (%d refusals), %d queries (%d refusals), highest rowset_count %d"
            .formatted(
                loads.getFinishedCount(),
                loads.getRefusalCount(),
                queries.getFinishedCount(),
                queries.getRefusalCount(),
                monitor.getSamples().getLast().highestRowsetCount()));
  }

  static void printIntervals(List<Intervals.Interval> intervals) {
    print("second  load p99  query p99  panel p99  longest stall (ms)  failed");
    for (Intervals.Interval interval : intervals) {
      print(
          "%6d %9.0f %10.0f %10.0f %19.0f %7d"
              .formatted(
                  interval.second(),
                  interval.loadP99Ms(),
                  interval.queryP99Ms(),
                  interval.panelP99Ms(),
                  interval.longestStallMs(),
                  interval.failed()));
    }
  }

  static void printErrors(List<RequestLog> logs) {
    logs.stream()
        .flatMap(log -> log.getErrorKinds().stream().limit(MAX_PRINTED_ERROR_COUNT))
        .forEach(kind -> print("%d refusals like: %.400s".formatted(kind.count(), kind.example())));
  }

  static void printViolations(CheckResult check) {
    check.violations().stream()
        .limit(MAX_PRINTED_VIOLATION_COUNT)
        .forEach(violation -> print(violation.toString()));
  }
}
