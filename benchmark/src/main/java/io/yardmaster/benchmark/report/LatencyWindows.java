package io.yardmaster.benchmark.report;

import io.yardmaster.benchmark.driver.RequestLog.Timing;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Requests by the 5 s window in which they were scheduled. */
final class LatencyWindows {
  static final Duration WINDOW = Duration.ofSeconds(5);

  private final NavigableMap<Long, List<Timing>> windows;

  /** Ignores the requests that were scheduled before {@code startNanos}. */
  LatencyWindows(List<Timing> timings, long startNanos) {
    windows =
        timings.stream()
            .filter(timing -> timing.scheduledNanos() >= startNanos)
            .collect(
                Collectors.groupingBy(
                    timing -> (timing.scheduledNanos() - startNanos) / WINDOW.toNanos(),
                    TreeMap::new,
                    Collectors.toList()));
  }

  List<Timing> getTimings(long windowIndex) {
    return windows.getOrDefault(windowIndex, List.of());
  }

  /** Returns the highest p99 of any consecutive windows that together last {@code span}. */
  double findWorstP99Millis(Duration span) {
    long windowCount = span.dividedBy(WINDOW);
    return windows.keySet().stream()
        .map(first -> Math.min(first, windows.lastKey() + 1 - windowCount))
        .map(first -> windows.subMap(first, first + windowCount).values())
        .mapToDouble(
            parts -> Percentiles.ofTimings(parts.stream().flatMap(List::stream).toList()).p99())
        .max()
        .orElse(0);
  }

  /**
   * Returns the time after which every window's p99 is at most {@code limitMillis}; infinity if the
   * last window's is not.
   */
  double findRecoverySeconds(double limitMillis) {
    return windows.descendingMap().entrySet().stream()
        .filter(window -> Percentiles.ofTimings(window.getValue()).p99() > limitMillis)
        .mapToDouble(
            window ->
                window.getKey().equals(windows.lastKey())
                    ? Double.POSITIVE_INFINITY
                    : (double) (window.getKey() + 1) * WINDOW.toSeconds())
        .findFirst()
        .orElse(0);
  }
}
