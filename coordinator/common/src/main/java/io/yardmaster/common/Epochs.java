package io.yardmaster.common;

import java.time.Duration;
import java.time.Instant;

/**
 * The layout of an epoch, which is a fence's epoch plus a Raft term (S1). A fence starts a new
 * multiple of {@link #FENCE_STEP}, and a forced recovery one of {@link #FORCED_RECOVERY_STEP}.
 */
public final class Epochs {
  public static final long FENCE_STEP = 1L << 32;
  public static final long FORCED_RECOVERY_STEP = 1L << 24;

  /** Leaves one of the {@link IdRanges} unused between two recoveries. */
  private static final int GENERATIONS_PER_RECOVERY = 2;

  private static final Instant CLOCK_ORIGIN = Instant.parse("2026-01-01T00:00:00Z");
  private static final long MAX_CLOCK_MINUTES = FORCED_RECOVERY_STEP * 7 / 8;

  private Epochs() {}

  /** Returns a number that rises with each fence and each forced recovery. */
  public static long getGeneration(long epoch) {
    return epoch / FENCE_STEP
        + GENERATIONS_PER_RECOVERY * (epoch % FENCE_STEP / FORCED_RECOVERY_STEP);
  }

  /** Returns the epoch of a new fence for nodes that have stored up to {@code highestEpoch}. */
  public static long getNextFenceEpoch(long highestEpoch) {
    return Math.multiplyExact(getGeneration(highestEpoch) + GENERATIONS_PER_RECOVERY, FENCE_STEP);
  }

  /**
   * Returns a term above all that can have followed {@code lastLogTerm} through elections. {@code
   * now} orders the forced recoveries that start from the same log.
   */
  public static long getForcedRecoveryTerm(long lastLogTerm, Instant now) {
    return (lastLogTerm / FORCED_RECOVERY_STEP + 1) * FORCED_RECOVERY_STEP
        + Math.clamp(Duration.between(CLOCK_ORIGIN, now).toMinutes(), 0, MAX_CLOCK_MINUTES);
  }

  /** Compares the fences under which two epochs were issued, in the manner of a comparator. */
  public static int compareFences(long firstEpoch, long secondEpoch) {
    return Long.compare(firstEpoch / FENCE_STEP, secondEpoch / FENCE_STEP);
  }

  /** Returns the number of forced recoveries between two terms, or two epochs of one fence. */
  public static long countForcedRecoveries(long earlier, long later) {
    return later / FORCED_RECOVERY_STEP - earlier / FORCED_RECOVERY_STEP;
  }
}
