package io.yardmaster.routineload;

import io.yardmaster.admission.Budget;
import io.yardmaster.admission.Reservation;

/** Bounds the records that all jobs have fetched and not yet loaded. Thread-safe. */
final class FetchMemory {
  private final Reservation reservation;
  private final long maxBytes;
  private long usedBytes;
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

  /** The size of a poll is known only afterwards, so it is counted even if it does not fit. */
  synchronized void addBytes(long byteCount) {
    usedBytes += byteCount;
    reservation.shrinkTo(usedBytes);
    hasRoom = usedBytes == 0 || (reservation.tryGrowTo(usedBytes, 0) && usedBytes < maxBytes);
  }
}
