package io.yardmaster.resultcache.keyfilter;

import io.yardmaster.admission.Budget;

/** The share of the result cache's memory that all key filters take. Thread-safe. */
final class KeyFilterMemory {
  private static final int MEMORY_DIVISOR = 4;

  private final Budget budget;
  private long usedBytes;

  KeyFilterMemory(Budget budget) {
    this.budget = budget;
  }

  /** The memory of one filter. */
  final class Account {
    private long heldBytes;
    private boolean isReleased;

    boolean tryGrowTo(long totalBytes) {
      synchronized (KeyFilterMemory.this) {
        long addedBytes = totalBytes - heldBytes;
        if (isReleased
            || usedBytes + addedBytes > budget.getLimit() / MEMORY_DIVISOR
            || !budget.tryReserve(addedBytes)) {
          return false;
        }
        heldBytes += addedBytes;
        usedBytes += addedBytes;
        return true;
      }
    }

    void release() {
      synchronized (KeyFilterMemory.this) {
        budget.release(heldBytes);
        usedBytes -= heldBytes;
        heldBytes = 0;
        isReleased = true;
      }
    }
  }
}
