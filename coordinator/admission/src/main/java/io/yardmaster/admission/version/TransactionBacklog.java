package io.yardmaster.admission.version;

import java.time.Duration;

/**
 * The mean number of groups between write and visibility, from their durations by Little's law. It
 * rises when the cluster runs out of CPU or disk time before it runs out of compaction.
 */
final class TransactionBacklog {
  private static final DelayCurve CURVE =
      new DelayCurve(/* burstBacklog= */ 6, /* maxBacklog= */ 40);
  private static final double AVERAGING_NANOS = 2e9;

  /** A longer wait is for a failed replica or master, which no delay would help. */
  private static final long MAX_COUNTED_NANOS = Duration.ofMillis(200).toNanos();

  private double groupCount;
  private long updateNanos;

  TransactionBacklog(long nowNanos) {
    updateNanos = nowNanos;
  }

  void recordGroup(long startNanos, long nowNanos) {
    groupCount =
        getGroupCount(nowNanos)
            + Math.min(nowNanos - startNanos, MAX_COUNTED_NANOS) / AVERAGING_NANOS;
    updateNanos = nowNanos;
  }

  long getDelayNanos(long nowNanos) {
    return (long) (1e9 * CURVE.computeDelaySeconds(getGroupCount(nowNanos)));
  }

  private double getGroupCount(long nowNanos) {
    return groupCount * Math.exp((updateNanos - nowNanos) / AVERAGING_NANOS);
  }
}
