package io.yardmaster.resultcache.keyed;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.Status;

/**
 * Bounds the rows that one read decodes, since a single key may have any number. Not thread-safe.
 */
final class RowLimit {
  private final long maxRowCount;
  private long rowCount;

  RowLimit(long maxRowCount) {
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
}
