package io.yardmaster.admission.version;

import java.time.Duration;

/**
 * The mean number of groups that are queued for CPU or disk time, by Little's law. It counts only
 * the part of each duration above a baseline, the shortest recent one, so that nodes which are slow
 * but idle delay nothing.
 */
final class TransactionBacklog {
  private static final DelayCurve CURVE =
      new DelayCurve(/* burstBacklog= */ 6, /* maxBacklog= */ 40);
  private static final double AVERAGING_NANOS = 2e9;

  /** A longer wait is for a failed replica or master, which no delay would help. */
  private static final long MAX_COUNTED_NANOS = Duration.ofMillis(200).toNanos();

  /** Nodes differ in their latency, so durations up to this multiple of the baseline are normal. */
  private static final double BASELINE_TOLERANCE = 1.5;

  /** The baseline is the minimum of the current and the previous window. */
  private static final long WINDOW_NANOS = Duration.ofSeconds(30).toNanos();

  /** A larger group spends its time on rows, which sharing a transaction does not save. */
  private static final long MAX_COUNTED_ROW_BYTES = 1 << 20;

  private long windowStartNanos;
  private long minDurationNanos = Long.MAX_VALUE;
  private long previousMinDurationNanos = Long.MAX_VALUE;
  private double groupCount;
  private long updateNanos;

  TransactionBacklog(long nowNanos) {
    updateNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  void recordGroup(long startNanos, long nowNanos, long rowBytes) {
    if (rowBytes > MAX_COUNTED_ROW_BYTES) {
      return;
    }
    long durationNanos = nowNanos - startNanos;
    double excessNanos =
        durationNanos - BASELINE_TOLERANCE * updateBaseline(durationNanos, nowNanos);
    groupCount =
        getGroupCount(nowNanos)
            + Math.clamp(excessNanos, 0, (double) MAX_COUNTED_NANOS) / AVERAGING_NANOS;
    updateNanos = nowNanos;
  }

  long getDelayNanos(long nowNanos) {
    return (long) (1e9 * CURVE.computeDelaySeconds(getGroupCount(nowNanos)));
  }

  private long updateBaseline(long durationNanos, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      previousMinDurationNanos = minDurationNanos;
      minDurationNanos = Long.MAX_VALUE;
      windowStartNanos = nowNanos;
    }
    minDurationNanos = Math.min(minDurationNanos, durationNanos);
    return Math.min(minDurationNanos, previousMinDurationNanos);
  }

  private double getGroupCount(long nowNanos) {
    return groupCount * Math.exp((updateNanos - nowNanos) / AVERAGING_NANOS);
  }
}
