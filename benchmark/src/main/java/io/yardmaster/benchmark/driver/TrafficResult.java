package io.yardmaster.benchmark.driver;

import org.HdrHistogram.Histogram;

/** The requests that were scheduled between two readings of the {@link DriverClock}. */
public record TrafficResult(
    long startNanos, long endNanos, RequestLog loads, RequestLog queries, Histogram lagMicros) {
  public double durationSeconds() {
    return (endNanos - startNanos) / 1e9;
  }
}
