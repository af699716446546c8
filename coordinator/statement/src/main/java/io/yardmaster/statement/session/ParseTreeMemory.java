package io.yardmaster.statement.session;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Permit;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.sql.InsertRows;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Reserves the memory of one statement's syntax trees and plans. Confined to the statement's
 * thread.
 */
public final class ParseTreeMemory {
  private static final long BYTES_PER_TOKEN = 1 << 10;

  /** Point queries and dashboard queries take no permit. */
  private static final int MAX_UNRESERVED_TOKEN_COUNT = 128;

  /**
   * A statement that holds more than this fraction never waits, since a few such could deadlock.
   */
  private static final int MAX_WAITING_SHARE_DIVISOR = 64;

  private final RequestControl control;
  private final Budget budget;
  private final List<Permit> permits = new ArrayList<>();
  private final List<Permit> resultPermits = new ArrayList<>();
  private long heldBytes;

  ParseTreeMemory(Admission admission, RequestControl control) {
    this.control = control;
    this.budget = admission.getMemory(MemoryShare.PARSE_TREES);
  }

  /**
   * Waits until the trees of {@code text} fit, and keeps their memory while {@code action} runs.
   */
  public <T> T runReserved(ResourceGroup group, SqlText text, Supplier<T> action) {
    return runScoped(
        () -> {
          reserveTokens(group, InsertRows.countTreeTokens(text));
          return action.get();
        });
  }

  /** Runs {@code action}, and then releases the memory that it has reserved. */
  public <T> T runScoped(Supplier<T> action) {
    int outerPermitCount = permits.size();
    long outerBytes = heldBytes;
    try {
      return action.get();
    } finally {
      while (permits.size() > outerPermitCount) {
        permits.removeLast().close();
      }
      heldBytes = outerBytes;
    }
  }

  /** Reserves the trees of {@code tokenCount} more tokens, within {@link #runScoped}. */
  public void reserveTokens(ResourceGroup group, int tokenCount) {
    if (tokenCount <= MAX_UNRESERVED_TOKEN_COUNT) {
      return;
    }
    SqlLimits.checkLimit(
        "for this coordinator's heap, the token count",
        heldBytes / BYTES_PER_TOKEN + tokenCount,
        budget.getLimit() / BYTES_PER_TOKEN);
    reserveBytes(group, tokenCount * BYTES_PER_TOKEN);
  }

  /** Reserves other memory of the statement, within {@link #runScoped}. */
  public void reserveBytes(ResourceGroup group, long byteCount) {
    Permit permit = control.requestPermit(group, byteCount);
    permits.add(permit);
    awaitPermit(permit, byteCount, mayWait());
    heldBytes += byteCount;
  }

  /**
   * Reserves {@code estimatedBytes} while {@code fetch} runs, and then the size of its result until
   * the statement ends, because a client may read the rows slowly.
   */
  public <T> T fetchReserved(long estimatedBytes, Supplier<T> fetch, ToLongFunction<T> getBytes) {
    Permit permit = reserveResultBytes(estimatedBytes, mayWait() && resultPermits.isEmpty());
    T result = fetch.get();
    long byteCount = Math.max(1, getBytes.applyAsLong(result));
    permit.shrinkTo(byteCount);
    if (byteCount > estimatedBytes) {
      var _ = reserveResultBytes(byteCount - estimatedBytes, /* mayWait= */ false);
    }
    return result;
  }

  /** Releases the memory of {@link #fetchReserved}. */
  void releaseResults() {
    resultPermits.forEach(Permit::close);
  }

  private Permit reserveResultBytes(long byteCount, boolean mayWait) {
    Permit permit = control.requestPermit(ResourceGroup.RETAINED_PARSE_TREES, byteCount);
    resultPermits.add(permit);
    awaitPermit(permit, byteCount, mayWait);
    return permit;
  }

  private void awaitPermit(Permit permit, long byteCount, boolean mayWait) {
    if (!permit.isGranted() && !mayWait) {
      throw budget.rejectAmount(byteCount);
    }
    control.awaitPermit(permit);
  }

  private boolean mayWait() {
    return heldBytes <= budget.getLimit() / MAX_WAITING_SHARE_DIVISOR;
  }
}
