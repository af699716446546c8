package io.yardmaster.engine.operator;

import io.yardmaster.engine.vector.Batch;

/** The part of a {@link MemoryPool} that one operator holds. Not thread-safe. */
public final class MemoryReservation {
  private final MemoryPool pool;
  private long reservedBytes;
  private long peakBytes;

  MemoryReservation(MemoryPool pool) {
    this.pool = pool;
  }

  /** Sets the total that the owner holds. Throws MEMORY_LIMIT if the pool cannot grant it. */
  public void resize(long byteCount) {
    if (byteCount > reservedBytes) {
      pool.reserve(byteCount - reservedBytes);
    } else if (byteCount < reservedBytes) {
      pool.release(reservedBytes - byteCount);
    }
    reservedBytes = byteCount;
    peakBytes = Math.max(peakBytes, byteCount);
  }

  /**
   * Adds what a copy of the strings of {@code batch} takes. This must precede the copy: rows that
   * share one long string can expand to gigabytes.
   */
  public void reserveStrings(Batch batch) {
    long byteCount = reservedBytes;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      byteCount += batch.getColumn(index).sumStringLengths();
    }
    resize(byteCount);
  }

  public void release() {
    resize(0);
  }

  public long getPeakBytes() {
    return peakBytes;
  }
}
