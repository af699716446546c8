package io.yardmaster.benchmark.report;

import io.yardmaster.benchmark.driver.RequestLog;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;
import org.HdrHistogram.Histogram;

/** Nearest-rank percentiles in milliseconds. A request that never succeeded counts as infinite. */
public record Percentiles(double p50, double p99, double p999, double max) {
  public static Percentiles ofTimings(List<RequestLog.Timing> timings) {
    double[] sorted =
        timings.stream().mapToDouble(RequestLog.Timing::latencyMillis).sorted().toArray();
    return ofQuantiles(
        quantile -> sorted.length == 0 ? 0 : sorted[(int) Math.ceil(quantile * sorted.length) - 1]);
  }

  public static Percentiles ofMicros(Histogram histogram) {
    return ofQuantiles(quantile -> histogram.getValueAtPercentile(100 * quantile) / 1000.0);
  }

  private static Percentiles ofQuantiles(DoubleUnaryOperator quantiles) {
    double[] values = DoubleStream.of(0.5, 0.99, 0.999, 1).map(quantiles).toArray();
    return new Percentiles(values[0], values[1], values[2], values[3]);
  }
}
