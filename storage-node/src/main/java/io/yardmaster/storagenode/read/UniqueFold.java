package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.storagenode.rowset.Keys;
import java.util.Arrays;

/**
 * Folds a chunk of a UNIQUE replica: sequence values, delete markers (R4) and partial rows (R6).
 */
final class UniqueFold {
  private static final int NO_ROW = -1;
  private static final int IGNORED = -2;

  private final Chunk chunk;
  private final KeyGroups groups;
  private final int sequenceIndex;
  private final Vector deleteMarkers;

  /** For each key, the last row that applied. */
  private final int[] currentRows;

  /** For each row, the row that it replaced, or {@link #NO_ROW}, or {@link #IGNORED}. */
  private final int[] replacedRows;

  private UniqueFold(Chunk chunk, KeyGroups groups, Projection projection) {
    this.chunk = chunk;
    this.groups = groups;
    sequenceIndex = projection.getSequenceIndex();
    deleteMarkers = chunk.rows().getColumn(projection.getDeleteMarkerIndex());
    currentRows = new int[groups.count()];
    replacedRows = new int[groups.ids().length];
    applyRows();
  }

  /** Returns one row for each group, deleted ones included. */
  static Batch foldChunk(Chunk chunk, KeyGroups groups, Projection projection) {
    return Batch.createLazy(
        groups.count(),
        chunk.rows().getColumnCount(),
        new UniqueFold(chunk, groups, projection)::foldColumn);
  }

  private void applyRows() {
    Arrays.fill(currentRows, NO_ROW);
    int[] ids = groups.ids();
    int[] sequenceRows = new int[groups.count()];
    int row = 0;
    for (Chunk.Slice slice : chunk.slices()) {
      Vector sequences =
          sequenceIndex < 0 || slice.keepsColumn(sequenceIndex)
              ? null
              : chunk.rows().getColumn(sequenceIndex);
      for (int endRow = row + slice.rows().getRowCount(); row < endRow; row++) {
        int id = ids[row];
        int currentRow = currentRows[id];
        if (sequences != null
            && currentRow != NO_ROW
            && Keys.compareValues(sequences, row, sequences, sequenceRows[id]) < 0) {
          replacedRows[row] = IGNORED;
          continue;
        }
        if (sequenceIndex >= 0 && (sequences != null || currentRow == NO_ROW)) {
          sequenceRows[id] = row;
        }
        replacedRows[row] = currentRow;
        currentRows[id] = row;
      }
    }
  }

  private Vector foldColumn(int index) {
    Vector column = chunk.rows().getColumn(index);
    for (Chunk.Slice slice : chunk.slices()) {
      if (slice.keepsColumn(index)) {
        return column.select(findPartialSourceRows(index), groups.count());
      }
    }
    return column.select(currentRows, groups.count());
  }

  /** A row has the default in a column that its run lacks, which a new or deleted key takes. */
  private int[] findPartialSourceRows(int index) {
    int[] sourceRows = new int[groups.count()];
    int row = 0;
    for (Chunk.Slice slice : chunk.slices()) {
      boolean keepsColumn = slice.keepsColumn(index);
      for (int endRow = row + slice.rows().getRowCount(); row < endRow; row++) {
        int replacedRow = replacedRows[row];
        boolean keepsValue =
            keepsColumn
                && replacedRow >= 0
                && (index == sequenceIndex || !deleteMarkers.getBoolean(replacedRow));
        if (replacedRow != IGNORED && !keepsValue) {
          sourceRows[groups.ids()[row]] = row;
        }
      }
    }
    return sourceRows;
  }
}
