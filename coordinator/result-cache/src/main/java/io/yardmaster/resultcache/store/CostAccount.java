package io.yardmaster.resultcache.store;

import com.google.common.primitives.Longs;
import java.time.Duration;

/**
 * Compares what a maintained entry costs with the scans that it saves. All amounts are nanoseconds
 * of a core, on nodes or on the coordinator. It outlives the entry's states. Thread-safe.
 *
 * <p>Nobody knows how often a plan will recur, so both decisions are those of the ski rental
 * problem: an entry is built once its misses have cost a part of the build, and is dropped once its
 * maintenance has cost about a rebuild more than it saved. See journal/cache-costs.md.
 */
final class CostAccount {

  /** What an entry may spend on builds, and again on maintenance, before it has saved anything. */
  private static final long ALLOWANCE_NANOS = Duration.ofMillis(500).toNanos();

  /** A miss pays for this multiple of its cost, divided by it for each build that was a loss. */
  private static final double BUILD_CREDIT_PER_MISS = 4;

  private static final int MAX_LOSS_COUNT = 3;

  /** A scan's cost is that of its fastest recent runs, while maintenance counts as it happened. */
  private static final long CREDIT_PER_SAVING = 2;

  /** Past savings pay for at most this many rebuilds' worth of maintenance. */
  private static final long MAX_CREDIT_PER_REBUILD = 4;

  /** A query waits for a build that costs at most this much more than its scan. */
  private static final long MAX_EXTRA_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  private long buildCredit = ALLOWANCE_NANOS;
  private long expectedBuildNanos;
  private int lossCount;
  private boolean wasMaintainedAtALoss;

  // Since the start of the last build.
  private boolean isBuilt;
  private long buildNanos;
  private long netSavedNanos;
  private long maintenanceCredit;
  private long scanNanos;
  private long unsharedScanNanos;

  /**
   * The scans of the queries that wait for a state. If that is dropped, they have waited in vain.
   */
  private long awaitedScanNanos;

  synchronized void recordMiss(long missNanos) {
    buildCredit += (long) (missNanos * Math.pow(BUILD_CREDIT_PER_MISS, 1 - lossCount));
  }

  synchronized boolean canAffordBuild() {
    return expectedBuildNanos <= buildCredit;
  }

  /** Returns whether the last states cost more than they saved, as those of similar views would. */
  synchronized boolean wasMaintainedAtALoss() {
    return wasMaintainedAtALoss;
  }

  synchronized void beginBuild() {
    netSavedNanos = 0;
    maintenanceCredit = 0;
    unsharedScanNanos = 0;
    awaitedScanNanos = 0;
  }

  /** Returns whether a running build that will cost {@code remainingNanos} more should go on. */
  synchronized boolean canContinueBuild(long remainingNanos) {
    return remainingNanos <= buildCredit;
  }

  /**
   * Returns whether a miss should wait for the running build. Misses scan until together they have
   * cost as much as the build, after which more scans would only delay it. None waits if the last
   * states were a loss, because these may be dropped before they answer it, too.
   */
  synchronized boolean shouldAwaitBuild(long missNanos) {
    unsharedScanNanos += missNanos;
    return !wasMaintainedAtALoss && expectedBuildNanos <= unsharedScanNanos + MAX_EXTRA_WAIT_NANOS;
  }

  /** {@code spentNanos} is 0 for a copy, which says nothing about the cost of a scan. */
  synchronized void finishBuild(long spentNanos) {
    isBuilt = true;
    buildNanos = spentNanos;
    buildCredit = Math.min(buildCredit - spentNanos, ALLOWANCE_NANOS);
    maintenanceCredit += Math.max(ALLOWANCE_NANOS, spentNanos);
    if (spentNanos > 0) {
      expectedBuildNanos = spentNanos;
    }
  }

  /** Records a build that was stopped because it would have cost {@code projectedNanos}. */
  synchronized void deferBuild(long spentNanos, long projectedNanos) {
    buildCredit -= spentNanos;
    expectedBuildNanos = Math.max(expectedBuildNanos, projectedNanos);
  }

  synchronized void failBuild(long spentNanos) {
    deferBuild(spentNanos, spentNanos);
    if (spentNanos > 0) {
      lossCount = Math.min(lossCount + 1, MAX_LOSS_COUNT);
    }
  }

  synchronized void beginWait(long missNanos) {
    awaitedScanNanos += missNanos;
  }

  synchronized void endWait(long missNanos) {
    awaitedScanNanos = Math.max(0, awaitedScanNanos - missNanos);
  }

  /** Records a query that the entry has answered in place of a scan of {@code savedNanos}. */
  synchronized void recordSaving(long savedNanos) {
    scanNanos = savedNanos;
    netSavedNanos += CREDIT_PER_SAVING * savedNanos;
    maintenanceCredit += CREDIT_PER_SAVING * savedNanos;
  }

  /** Undoes {@link #recordSaving} for a query that has scanned nevertheless. */
  synchronized void revokeSaving(long savedNanos) {
    recordMaintenance(CREDIT_PER_SAVING * savedNanos);
  }

  synchronized void recordMaintenance(long spentNanos) {
    netSavedNanos -= spentNanos;
    maintenanceCredit -= spentNanos;
  }

  synchronized long getMaintenanceCredit() {
    return maintenanceCredit;
  }

  /** Returns whether the entry is still worth its maintenance. Call it every few seconds. */
  synchronized boolean auditMaintenance() {
    long rebuildNanos = Longs.max(ALLOWANCE_NANOS, expectedBuildNanos, scanNanos);
    maintenanceCredit = Math.min(maintenanceCredit, MAX_CREDIT_PER_REBUILD * rebuildNanos);
    // In an overload the savings come late, and dropping the entry would send all those scans.
    return maintenanceCredit + CREDIT_PER_SAVING * awaitedScanNanos >= 0;
  }

  synchronized boolean hasPaidForBuild() {
    return netSavedNanos >= buildNanos;
  }

  /** Records that the states were dropped. A gain pays for the next build, and a loss delays it. */
  synchronized void settleStates() {
    if (!isBuilt) {
      return;
    }
    isBuilt = false;
    netSavedNanos -= awaitedScanNanos;
    wasMaintainedAtALoss = !hasPaidForBuild();
    if (wasMaintainedAtALoss) {
      lossCount = Math.min(lossCount + 1, MAX_LOSS_COUNT);
      buildCredit += Math.min(0, netSavedNanos);
    } else {
      lossCount = 0;
      buildCredit =
          ALLOWANCE_NANOS + Math.min(netSavedNanos, MAX_CREDIT_PER_REBUILD * expectedBuildNanos);
    }
  }
}
