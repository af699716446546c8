package io.yardmaster.statement.activity;

import io.yardmaster.statement.proto.Timing;
import org.jspecify.annotations.Nullable;

/** Histograms of durations. Their bounds double every two buckets, so they can be added up. */
public final class Timings {
  private static final double FIRST_BOUND_MICROS = 250;
  private static final double LOG_BOUND_RATIO = Math.log(2) / 2;

  private Timings() {}

  static void addDuration(Timing.Builder timing, long micros, boolean hasFailed) {
    timing
        .setCount(timing.getCount() + 1)
        .setFailedCount(timing.getFailedCount() + (hasFailed ? 1 : 0))
        .setTotalMicros(timing.getTotalMicros() + micros)
        .setMaxMicros(Math.max(timing.getMaxMicros(), micros));
    double firstBoundRatio = Math.max(1, micros / FIRST_BOUND_MICROS);
    addToBucket(timing, (int) Math.ceil(Math.log(firstBoundRatio) / LOG_BOUND_RATIO), 1);
  }

  static Timing addTimings(Timing first, Timing second) {
    Timing.Builder sum =
        first.toBuilder()
            .setCount(first.getCount() + second.getCount())
            .setFailedCount(first.getFailedCount() + second.getFailedCount())
            .setTotalMicros(first.getTotalMicros() + second.getTotalMicros())
            .setMaxMicros(Math.max(first.getMaxMicros(), second.getMaxMicros()));
    for (int bucket = 0; bucket < second.getBucketCountsCount(); bucket++) {
      addToBucket(sum, bucket, second.getBucketCounts(bucket));
    }
    return sum.build();
  }

  /** Interpolates within a bucket. Returns null without any request. */
  public static @Nullable Double estimateMillis(Timing timing, double quantile) {
    double rank = quantile * (double) timing.getCount();
    for (int bucket = 0; bucket < timing.getBucketCountsCount(); bucket++) {
      long count = timing.getBucketCounts(bucket);
      if (count > 0 && (double) count >= rank) {
        double upperBound = Math.min(getBoundMicros(bucket), (double) timing.getMaxMicros());
        double lowerBound = bucket == 0 ? 0 : getBoundMicros(bucket - 1);
        return (lowerBound + (upperBound - lowerBound) * rank / (double) count) / 1_000;
      }
      rank -= (double) count;
    }
    return null;
  }

  /** Returns null if {@code count} is 0. */
  public static @Nullable Double computeMeanMillis(long totalMicros, long count) {
    return count == 0 ? null : (double) totalMicros / 1_000 / (double) count;
  }

  private static double getBoundMicros(int bucket) {
    return FIRST_BOUND_MICROS * Math.exp(bucket * LOG_BOUND_RATIO);
  }

  private static void addToBucket(Timing.Builder timing, int bucket, long count) {
    while (timing.getBucketCountsCount() <= bucket) {
      timing.addBucketCounts(0);
    }
    timing.setBucketCounts(bucket, timing.getBucketCounts(bucket) + count);
  }
}
