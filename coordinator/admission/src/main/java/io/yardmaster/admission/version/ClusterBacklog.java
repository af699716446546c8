package io.yardmaster.admission.version;

/**
 * A leaky bucket of all published rowsets, measured in the seconds that the nodes need to merge
 * them. The master has the only one: the same delay for all tables minimizes the longest wait. Not
 * thread-safe.
 */
public final class ClusterBacklog {
  private static final DelayCurve CURVE =
      new DelayCurve(/* burstBacklog= */ 7, /* maxBacklog= */ 16);

  /** The remaining capacity merges the rowsets that a burst has left. */
  private static final double TARGET_UTILIZATION = 0.9;

  /** A longer delay saves hardly any more versions. */
  private static final double MAX_DELAY_SECONDS = 2;

  private double backlogSeconds;
  private boolean isCapacityKnown;

  /**
   * Adds the rowsets that were published during {@code elapsedSeconds}.
   *
   * @param capacity the rowsets a second that all nodes can merge; infinite if unknown
   */
  public void addRowsets(long rowsetCount, double elapsedSeconds, double capacity) {
    if (!isCapacityKnown) {
      // To be measured, nodes must be saturated for longer than a burst lasts.
      backlogSeconds = CURVE.burstBacklog();
    }
    isCapacityKnown = Double.isFinite(capacity);
    backlogSeconds =
        Math.clamp(
            backlogSeconds + rowsetCount / capacity - TARGET_UTILIZATION * elapsedSeconds,
            0,
            CURVE.computeBacklog(MAX_DELAY_SECONDS));
  }

  /** Continues from the delay of an earlier master. */
  public void restoreDelay(double delaySeconds) {
    isCapacityKnown = true;
    backlogSeconds = delaySeconds > 0 ? CURVE.computeBacklog(delaySeconds) : 0;
  }

  public double getDelaySeconds() {
    return CURVE.computeDelaySeconds(backlogSeconds);
  }
}
