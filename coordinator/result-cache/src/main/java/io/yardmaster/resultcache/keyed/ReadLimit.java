package io.yardmaster.resultcache.keyed;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.protocol.Status;

/**
 * Bounds the rows that one read decodes, since a single key may have any number, and reserves the
 * memory for copies of their strings, which share a dictionary until then. Not thread-safe.
 */
final class ReadLimit implements AutoCloseable {
  /** A growing array has up to twice the size of its contents, beside its predecessor. */
  private static final int BYTES_PER_STRING_BYTE = 3;

  private final MemoryReservation memory;
  private final long maxRowCount;
  private long rowCount;
  private long stringBytes;

  ReadLimit(long maxRowCount, MemoryPool pool) {
    this.memory = pool.createReservation();
    this.maxRowCount = maxRowCount;
  }

  /** Throws {@link EngineException} with MEMORY_LIMIT beyond the limit. */
  void addRows(int addedRowCount) {
    rowCount += addedRowCount;
    if (rowCount > maxRowCount) {
      throw new EngineException(
          Status.MEMORY_LIMIT,
          "The selected keys have at least rowCount=%d, which exceeds maxRowCount=%d"
              .formatted(rowCount, maxRowCount));
    }
  }

  /** Throws {@link EngineException} with MEMORY_LIMIT if a copy of the strings would not fit. */
  void reserveStrings(long byteCount) {
    stringBytes += byteCount;
    memory.resize(BYTES_PER_STRING_BYTE * stringBytes);
  }

  @Override
  public void close() {
    memory.release();
  }
}
