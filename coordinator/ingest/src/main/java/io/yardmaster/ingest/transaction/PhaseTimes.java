package io.yardmaster.ingest.transaction;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Arrays;

/** The time that a load has spent in each {@link LoadPhase}, indexed by ordinal. */
public record PhaseTimes(ImmutableLongArray nanos) {
  public static final PhaseTimes NONE = new PhaseTimes(ImmutableLongArray.of());

  private static final int PHASE_COUNT = LoadPhase.values().length;

  @SuppressWarnings("EnumOrdinal")
  public long getNanos(LoadPhase phase) {
    return phase.ordinal() < nanos.length() ? nanos.get(phase.ordinal()) : 0;
  }

  @SuppressWarnings("EnumOrdinal")
  public PhaseTimes plus(LoadPhase phase, long durationNanos) {
    long[] sums = Arrays.copyOf(nanos.toArray(), PHASE_COUNT);
    sums[phase.ordinal()] += durationNanos;
    return new PhaseTimes(ImmutableLongArray.copyOf(sums));
  }

  /** Adds to {@code phase} the part of {@code totalNanos} that no phase accounts for yet. */
  public PhaseTimes plusRemainder(LoadPhase phase, long totalNanos) {
    return plus(phase, Math.max(0, totalNanos - nanos.stream().sum()));
  }
}
