package io.yardmaster.statement;

import io.yardmaster.sql.InsertRows;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.support.MemoryBudget;
import java.time.Duration;
import java.util.function.Supplier;

/** Bounds the memory of all statements' parse trees and plans in the making. Thread-safe. */
final class TreeMemory {
  private static final int BYTES_PER_TOKEN = 1 << 10;

  /** Look-ups and dashboard queries skip the shared counter. */
  private static final int MAX_UNRESERVED_TOKENS = 128;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final MemoryBudget budget;

  TreeMemory(MemoryBudget budget) {
    this.budget = budget;
  }

  /**
   * Waits until the trees of {@code text} fit, and keeps their memory while {@code action} runs.
   */
  <T> T runReserved(SqlText text, Supplier<T> action) {
    int tokenCount = InsertRows.countTreeTokens(text);
    if (tokenCount <= MAX_UNRESERVED_TOKENS) {
      return action.get();
    }
    SqlLimits.checkLimit(
        "for this coordinator's heap, the token count",
        tokenCount,
        budget.getCapacityBytes() / BYTES_PER_TOKEN);
    long byteCount = (long) tokenCount * BYTES_PER_TOKEN;
    budget.reserveBytes(byteCount, TIMEOUT);
    try {
      return action.get();
    } finally {
      budget.releaseBytes(byteCount);
    }
  }
}
