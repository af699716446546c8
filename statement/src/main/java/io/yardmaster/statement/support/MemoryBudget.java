package io.yardmaster.statement.support;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.common.ErrorCode;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** A share of the heap that connections reserve from, in arrival order. Thread-safe. */
public final class MemoryBudget {
  private final String purpose;
  private final int capacityBytes;
  private final Semaphore availableBytes;

  public MemoryBudget(String purpose, long capacityBytes) {
    this.purpose = purpose;
    this.capacityBytes = Ints.saturatedCast(capacityBytes);
    this.availableBytes = new Semaphore(this.capacityBytes, /* fair= */ true);
  }

  /** A request above the capacity takes all of it. Throws {@code OVERLOADED} at the timeout. */
  public void reserveBytes(long byteCount, Duration timeout) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(
        availableBytes, limitToCapacity(byteCount), timeout)) {
      throw createError(
          ErrorCode.OVERLOADED,
          "Cannot reserve byteCount=%d for %s: capacityBytes=%d is in use; retry later",
          byteCount,
          purpose,
          capacityBytes);
    }
  }

  public void releaseBytes(long byteCount) {
    availableBytes.release(limitToCapacity(byteCount));
  }

  private int limitToCapacity(long byteCount) {
    return (int) Math.min(byteCount, capacityBytes);
  }
}
