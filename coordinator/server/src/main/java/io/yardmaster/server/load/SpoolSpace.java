package io.yardmaster.server.load;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the temporary files of all {@link SpooledLoadBody} instances together. A body takes space
 * only as its bytes arrive, so a slow sender holds no more than it has sent. It does so only while
 * its whole remainder fits, so partly copied bodies cannot deadlock (the banker's algorithm).
 */
final class SpoolSpace {
  private final long capacityBytes;
  private long usedBytes;

  SpoolSpace(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns whether a body of {@code length} bytes fits into the empty spool. */
  boolean canHold(long length) {
    return length <= getLimit(length);
  }

  /**
   * Takes {@code byteCount} more bytes for a body of {@code length} bytes that has {@code
   * heldBytes}. Returns false if its remainder does not fit within {@code timeout}.
   */
  synchronized boolean tryAcquire(long byteCount, long heldBytes, long length, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (usedBytes - heldBytes + length > getLimit(length)) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    usedBytes += byteCount;
    return true;
  }

  synchronized void release(long byteCount) {
    usedBytes -= byteCount;
    notifyAll();
  }

  /** Bodies above 1/128 of the capacity leave 1/16 of it to the smaller ones. */
  private long getLimit(long length) {
    return length > capacityBytes / 128 ? capacityBytes - capacityBytes / 16 : capacityBytes;
  }
}
