package io.yardmaster.storagenode.read;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rowset.Batches;
import io.yardmaster.storagenode.rowset.RowRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts sorted runs into chunks with ascending intervals of keys. A chunk fits the processor's cache
 * and is folded a column at a time, which is several times faster than merging row by row. See
 * journal/node-scans.md.
 */
final class ChunkReader {
  private static final int MIN_STEP_ROW_COUNT = 64;

  /** Reached only by many runs of very large rows, since a cursor holds at least one row. */
  private static final long MAX_RETAINED_BYTES = Runtime.getRuntime().maxMemory() / 3;

  private List<RunCursor> cursors = new ArrayList<>();
  private long retainedBytes;

  /** {@code readers} is in the order of application. */
  ChunkReader(List<RunReader> readers, int keyColumnCount) {
    long totalRowCount = 0;
    for (RunReader reader : readers) {
      totalRowCount += reader.getRun().getRowCount();
    }
    for (RunReader reader : readers) {
      // Steps in proportion to the runs' sizes span similar intervals of keys.
      int stepRowCount =
          (int) (Batch.TARGET_ROW_COUNT * reader.getRun().getRowCount() / totalRowCount);
      cursors.add(new RunCursor(reader, keyColumnCount, MIN_STEP_ROW_COUNT + stepRowCount));
    }
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the next chunk, which starts with {@code carriedRow} if there is one, or null. */
  @Nullable Chunk readChunk(@Nullable RowRange carriedRow) {
    fillCursors();
    RunCursor limit = findLimit();
    int limitIndex = cursors.indexOf(limit);
    RowRange[] takenRows = new RowRange[cursors.size()];
    for (int index = 0; index < takenRows.length; index++) {
      if (index != limitIndex) {
        // The limiting run may have more rows with its last key, and later runs must follow those.
        takenRows[index] =
            limit == null
                ? cursors.get(index).takeStep()
                : cursors.get(index).takeRowsBefore(limit, index < limitIndex);
      }
    }
    if (limit != null) {
      takenRows[limitIndex] = limit.takeStep();
    }
    return cursors.isEmpty() && carriedRow == null
        ? null
        : assembleChunk(carriedRow, takenRows, limitIndex);
  }

  private Chunk assembleChunk(@Nullable RowRange carriedRow, RowRange[] takenRows, int limitIndex) {
    List<Chunk.Slice> slices = new ArrayList<>();
    if (carriedRow != null) {
      slices.add(new Chunk.Slice(carriedRow, null));
    }
    int rowCount = slices.size();
    int openRow = -1;
    for (int index = 0; index < takenRows.length; index++) {
      if (takenRows[index].getRowCount() > 0) {
        slices.add(new Chunk.Slice(takenRows[index], cursors.get(index).getReader()));
        rowCount += takenRows[index].getRowCount();
        openRow = index == limitIndex ? rowCount - 1 : openRow;
      }
    }
    List<RowRange> ranges = new ArrayList<>(slices.size());
    for (Chunk.Slice slice : slices) {
      ranges.add(slice.rows());
    }
    return new Chunk(Batches.concatenate(ranges), slices, openRow);
  }

  /** Removes the cursors that are exhausted. */
  private void fillCursors() {
    List<RunCursor> remaining = new ArrayList<>(cursors.size());
    retainedBytes = 0;
    for (RunCursor cursor : cursors) {
      if (cursor.fillRows()) {
        remaining.add(cursor);
        retainedBytes += cursor.getRetainedBytes();
      }
      if (retainedBytes > MAX_RETAINED_BYTES && remaining.size() > 2) {
        throw new EngineException(
            Status.MEMORY_LIMIT,
            "Merging %d sorted runs needs more than %d bytes"
                .formatted(cursors.size(), MAX_RETAINED_BYTES));
      }
    }
    cursors = remaining;
  }

  /** Returns the first of the limiting cursors whose step ends at the lowest key. */
  private @Nullable RunCursor findLimit() {
    RunCursor limit = null;
    for (RunCursor cursor : cursors) {
      if (cursor.limitsChunk() && (limit == null || cursor.endsStepBefore(limit))) {
        limit = cursor;
      }
    }
    return limit;
  }
}
