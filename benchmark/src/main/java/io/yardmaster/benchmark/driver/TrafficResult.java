package io.yardmaster.benchmark.driver;

import org.HdrHistogram.Histogram;

/**
 * The requests that were scheduled between two readings of the {@link DriverClock}.
 *
 * @param neighbors the requests that a scenario adds, with one part for each kind
 */
public record TrafficResult(
    long startNanos,
    long endNanos,
    RequestLog loads,
    RequestLog queries,
    RequestLog neighbors,
    Histogram lagMicros) {
  static final String PANELS = "panels";

  public RequestLog getPanels() {
    return queries.getPart(PANELS);
  }

  public double durationSeconds() {
    return (endNanos - startNanos) / 1e9;
  }
}
