package io.yardmaster.statement.support;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A share of the heap that connections reserve from. Thread-safe. */
public final class MemoryBudget {
  /**
   * A waiting request blocks later ones, so that small requests cannot starve a large one. It moves
   * to the end of the queue this often, because the memory that it needs may be held for hours.
   */
  private static final Duration REQUEUE_INTERVAL = Duration.ofMillis(250);

  private final String purpose;
  private final int capacityBytes;
  private final Semaphore availableBytes;
  private final @Nullable MemoryBudget parent;

  public MemoryBudget(String purpose, long capacityBytes) {
    this(purpose, capacityBytes, null);
  }

  private MemoryBudget(String purpose, long capacityBytes, @Nullable MemoryBudget parent) {
    this.parent = parent;
    this.purpose = purpose;
    this.capacityBytes = Ints.saturatedCast(capacityBytes);
    this.availableBytes = new Semaphore(this.capacityBytes, /* fair= */ true);
  }

  /**
   * Returns three quarters of this budget, for reservations that may be held for minutes. However
   * many of those there are, the last quarter stays available to direct reservations.
   */
  public MemoryBudget createLongTermShare() {
    return new MemoryBudget(purpose, capacityBytes / 4L * 3, this);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** A request above the capacity takes all of it. Throws {@code OVERLOADED} at the timeout. */
  public void reserveBytes(long byteCount, Duration timeout) {
    acquireOwnBytes(byteCount, timeout);
    if (parent != null) {
      try {
        parent.reserveBytes(limitToCapacity(byteCount), timeout);
      } catch (YardmasterException e) {
        availableBytes.release(limitToCapacity(byteCount));
        throw e;
      }
    }
  }

  public void releaseBytes(long byteCount) {
    if (parent != null) {
      parent.releaseBytes(limitToCapacity(byteCount));
    }
    availableBytes.release(limitToCapacity(byteCount));
  }

  private void acquireOwnBytes(long byteCount, Duration timeout) {
    for (Duration remaining = timeout;
        !remaining.isNegative();
        remaining = remaining.minus(REQUEUE_INTERVAL)) {
      if (Uninterruptibles.tryAcquireUninterruptibly(
          availableBytes,
          limitToCapacity(byteCount),
          Comparators.min(remaining, REQUEUE_INTERVAL))) {
        return;
      }
    }
    throw createError(
        ErrorCode.OVERLOADED,
        "Cannot reserve byteCount=%d for %s: capacityBytes=%d is in use; retry later",
        byteCount,
        purpose,
        capacityBytes);
  }

  private int limitToCapacity(long byteCount) {
    return (int) Math.min(byteCount, capacityBytes);
  }
}
