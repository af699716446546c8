package io.yardmaster.master.repair;

/**
 * Limits the rows that optional moves copy to a share of the rows that loads write, whatever the
 * size of a tablet. The budget accumulates only while a move waits for it, so past loads cause no
 * sudden copying. Used by one round of rebalancing at a time.
 */
final class CopyBudget {
  private static final double COPIED_SHARE = 0.5;

  private double availableRowCount;
  private double carriedRowCount;
  private boolean hasDeferredMove;

  /** Credits {@code rowCount} loaded rows, counted once for each replica. */
  void addWrittenRows(long rowCount) {
    availableRowCount += COPIED_SHARE * rowCount;
  }

  /** Deducts {@code rowCount} and returns true, or else defers the move and returns false. */
  boolean tryConsumeRows(double rowCount) {
    if (rowCount > availableRowCount) {
      hasDeferredMove = true;
      return false;
    }
    availableRowCount -= rowCount;
    return true;
  }

  void finishRound() {
    if (!hasDeferredMove) {
      availableRowCount = Math.min(availableRowCount, carriedRowCount);
    }
    carriedRowCount = availableRowCount;
    hasDeferredMove = false;
  }
}
