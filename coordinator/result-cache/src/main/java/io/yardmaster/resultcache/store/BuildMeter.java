package io.yardmaster.resultcache.store;

import java.util.function.LongPredicate;

/**
 * Measures the time that one {@link ViewScan} costs nodes and the coordinator, and stops it if its
 * first steps show that the rest costs too much. Only {@link #getSpentNanos} is thread-safe.
 */
final class BuildMeter {

  /** The failure of a build that would have cost about {@code projectedNanos} in all. */
  static final class CostlyBuildException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long projectedNanos;

    CostlyBuildException(long projectedNanos) {
      super("The build would cost projectedNanos=%d".formatted(projectedNanos));
      this.projectedNanos = projectedNanos;
    }
  }

  /** Bounds the charge for few rows, whose elapsed time is mostly pauses and cold code. */
  private static final long MAX_NANOS_PER_ROW = 10_000;

  private final LongPredicate canAfford;
  private volatile long spentNanos;
  private long totalScanCost;
  private long startedScanCost;
  private boolean hasFinishedStep;

  /** {@code canAfford} gets the cost of the steps that have not started. */
  BuildMeter(LongPredicate canAfford) {
    this.canAfford = canAfford;
  }

  static BuildMeter createUnlimited() {
    return new BuildMeter(_ -> true);
  }

  long getSpentNanos() {
    return spentNanos;
  }

  /** Call it again if the scan starts again. */
  void addScan(long scanCost) {
    totalScanCost = startedScanCost + scanCost;
  }

  void startStep(long scanCost) {
    startedScanCost += scanCost;
  }

  void finishStep(long scanCost, long nodeNanos) {
    hasFinishedStep = true;
    addWork(scanCost, nodeNanos);
  }

  /** Charges work on {@code rowCount} rows, or throws {@link CostlyBuildException}. */
  void addWork(long rowCount, long elapsedNanos) {
    long totalNanos = spentNanos + Math.min(elapsedNanos, MAX_NANOS_PER_ROW * rowCount);
    spentNanos = totalNanos;
    long remainingNanos =
        (long) ((double) totalNanos * (totalScanCost - startedScanCost) / startedScanCost);
    if (remainingNanos > 0 && !canAfford.test(remainingNanos)) {
      // Within the first step this is only a lower bound, which later attempts would keep
      // exceeding.
      throw new CostlyBuildException((totalNanos + remainingNanos) * (hasFinishedStep ? 1 : 2));
    }
  }
}
