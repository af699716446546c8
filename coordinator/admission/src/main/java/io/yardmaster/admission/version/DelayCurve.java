package io.yardmaster.admission.version;

/**
 * Converts a backlog to a delay. A square changes short delays in small steps and long ones in
 * large steps, which keeps the feedback stable at any compaction rate.
 *
 * @param burstBacklog the highest backlog without a delay
 * @param maxBacklog the backlog at which the delay reaches {@link #MAX_DELAY_SECONDS}
 */
record DelayCurve(double burstBacklog, double maxBacklog) {
  /** Below the default max_load_queue_delay, so that a delay alone rejects no small load. */
  static final double MAX_DELAY_SECONDS = 4;

  double computeDelaySeconds(double backlog) {
    double excess = Math.clamp((backlog - burstBacklog) / (maxBacklog - burstBacklog), 0, 1);
    return MAX_DELAY_SECONDS * excess * excess;
  }

  /** The inverse of {@link #computeDelaySeconds}. */
  double computeBacklog(double delaySeconds) {
    return burstBacklog + (maxBacklog - burstBacklog) * Math.sqrt(delaySeconds / MAX_DELAY_SECONDS);
  }
}
