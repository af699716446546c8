package io.yardmaster.admission.version;

/**
 * When a version may be written, and why not earlier.
 *
 * @param endNanos not in the future if there is no delay
 */
public record VersionDelay(Reason reason, long endNanos) {
  /** The backlog that causes a delay. */
  public enum Reason {
    REPLICA_BACKLOG,
    CLUSTER_BACKLOG,
    TRANSACTION_BACKLOG
  }

  public static VersionDelay createNone(long arrivalNanos) {
    return new VersionDelay(Reason.REPLICA_BACKLOG, arrivalNanos);
  }

  /** Returns the delay for a load that arrived at {@code arrivalNanos}. */
  public long getNanosAfter(long arrivalNanos) {
    return Math.max(0, endNanos - arrivalNanos);
  }

  /** Returns this delay, shortened to end by {@code latestNanos}. */
  public VersionDelay limitTo(long latestNanos) {
    return endNanos - latestNanos > 0 ? new VersionDelay(reason, latestNanos) : this;
  }

  VersionDelay extendTo(Reason newReason, long newEndNanos) {
    return newEndNanos - endNanos > 0 ? new VersionDelay(newReason, newEndNanos) : this;
  }
}
