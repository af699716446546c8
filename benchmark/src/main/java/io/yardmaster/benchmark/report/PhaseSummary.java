package io.yardmaster.benchmark.report;

import org.HdrHistogram.Histogram;

/** The milliseconds that loads spent in one phase. Only the means of the phases add up. */
public record PhaseSummary(double mean, double p50, double p99) {

  public static PhaseSummary ofMicros(Histogram histogram) {
    Percentiles percentiles = Percentiles.ofMicros(histogram);
    return new PhaseSummary(histogram.getMean() / 1000, percentiles.p50(), percentiles.p99());
  }
}
