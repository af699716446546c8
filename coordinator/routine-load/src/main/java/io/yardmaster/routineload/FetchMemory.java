package io.yardmaster.routineload;

import io.yardmaster.admission.Budget;
import io.yardmaster.admission.Reservation;

/** Bounds the records that all jobs have fetched and not yet loaded. Thread-safe. */
final class FetchMemory {
  private static final int MIN_FETCH_BYTES = 32 << 10;
  private static final int MAX_FETCH_BYTES = 4 << 20;

  private final Reservation reservation;
  private final long maxBytes;
  private long usedBytes;
  private int consumerCount;
  private volatile boolean hasRoom = true;

  /** It takes at most an eighth of {@code budget}, and so never keeps its batches from loading. */
  FetchMemory(Budget budget) {
    reservation = new Reservation(budget);
    maxBytes = budget.getLimit() / 8;
  }

  /** Returns the size from which a job fetches only for partitions that have no records. */
  long getMaxJobBytes() {
    return maxBytes / 2;
  }

  boolean hasRoom() {
    return hasRoom;
  }

  /**
   * Returns the size of the new consumer's fetches. All consumers can hold a response at once, so
   * each gets less than the one before it.
   */
  synchronized int addConsumer() {
    return Math.clamp(maxBytes / 2 / ++consumerCount, MIN_FETCH_BYTES, MAX_FETCH_BYTES);
  }

  synchronized void removeConsumer() {
    consumerCount--;
  }

  /** The size of a poll is known only afterwards, so it is counted even if it does not fit. */
  synchronized void addBytes(long byteCount) {
    usedBytes += byteCount;
    reservation.shrinkTo(usedBytes);
    hasRoom = usedBytes == 0 || (reservation.tryGrowTo(usedBytes, 0) && usedBytes < maxBytes);
  }
}
