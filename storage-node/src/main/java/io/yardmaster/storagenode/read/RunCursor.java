package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.storagenode.rowset.BinarySearch;
import io.yardmaster.storagenode.rowset.Keys;
import io.yardmaster.storagenode.rowset.RowRange;

/** The rows of one run that a merge has decoded and not yet taken. */
final class RunCursor {
  private static final RowRange NO_ROWS = RowRange.of(Batch.of(0));

  private final RunReader reader;
  private final int keyColumnCount;
  private final int stepRowCount;
  private Batch rows = NO_ROWS.batch();
  private Vector[] keys = {};
  private int nextRow;
  private long retainedBytes;

  /** A chunk takes at most {@code stepRowCount} rows from this cursor. */
  RunCursor(RunReader reader, int keyColumnCount, int stepRowCount) {
    this.reader = reader;
    this.keyColumnCount = keyColumnCount;
    this.stepRowCount = stepRowCount;
  }

  RunReader getReader() {
    return reader;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Decodes further rows if none are left. Returns false at the end of the run. */
  boolean fillRows() {
    while (nextRow == rows.getRowCount()) {
      Batch batch = reader.readBatch();
      if (batch == null) {
        return false;
      }
      rows = batch;
      keys = Keys.getLeadingColumns(batch, keyColumnCount);
      nextRow = 0;
      retainedBytes = batch.getRetainedBytes();
    }
    return true;
  }

  /** Returns true if the run may continue after the next step, which then limits the chunk. */
  boolean limitsChunk() {
    return getStepEnd() < rows.getRowCount() || !reader.isFinished();
  }

  /** Returns true if this cursor's next step ends at a lower key than that of {@code other}. */
  boolean endsStepBefore(RunCursor other) {
    return compareWithStepEnd(getStepEnd() - 1, other) < 0;
  }

  RowRange takeStep() {
    return takeRows(getStepEnd() - nextRow);
  }

  /** Takes the rows below the last key of the next step of {@code limit}, or up to that key. */
  RowRange takeRowsBefore(RunCursor limit, boolean includesEqualKeys) {
    int bound = includesEqualKeys ? 1 : 0;
    if (compareWithStepEnd(nextRow, limit) >= bound) {
      return NO_ROWS;
    }
    return takeRows(
        BinarySearch.countLeadingMatches(
            getStepEnd() - nextRow, index -> compareWithStepEnd(nextRow + index, limit) < bound));
  }

  private RowRange takeRows(int rowCount) {
    nextRow += rowCount;
    return new RowRange(rows, nextRow - rowCount, nextRow);
  }

  private int compareWithStepEnd(int row, RunCursor other) {
    return Keys.compareKeys(keys, row, other.keys, other.getStepEnd() - 1, keyColumnCount);
  }

  private int getStepEnd() {
    return Math.min(rows.getRowCount(), nextRow + stepRowCount);
  }
}
