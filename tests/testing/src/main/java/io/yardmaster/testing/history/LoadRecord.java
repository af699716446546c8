package io.yardmaster.testing.history;

import java.util.Set;

/**
 * The outcome of all attempts to load one label.
 *
 * @param sentNanos the start of the first attempt that was not definitely refused, or {@link
 *     #NEVER}
 * @param visibleNanos the first acknowledgment that the load is visible, or {@link #NEVER}
 * @param transactionIds the ids in the {@code Success} replies; a second one violates promise 2
 */
public record LoadRecord(
    String table,
    String label,
    RowChanges changes,
    long sentNanos,
    long visibleNanos,
    Set<Long> transactionIds) {
  public static final long NEVER = Long.MAX_VALUE;
}
