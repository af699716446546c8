package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.storagenode.rowset.Keys;

/** Folds the rows of a UNIQUE key: sequence values, delete markers (R4) and partial rows (R6). */
final class UniqueFolder extends RowFolder {
  private final int deleteMarkerIndex;
  private final int sequenceIndex;
  private final boolean returnsDeletedRows;
  private boolean deleted;
  private Vector[] sequenceColumns = {};
  private int sequenceRow;

  UniqueFolder(Projection projection, boolean returnsDeletedRows) {
    super(projection);
    this.returnsDeletedRows = returnsDeletedRows;
    deleteMarkerIndex = projection.getDeleteMarkerIndex();
    sequenceIndex = projection.getSequenceIndex();
  }

  @Override
  boolean foldsKeys() {
    return true;
  }

  @Override
  void startRow(RunCursor cursor) {
    super.startRow(cursor);
    deleted = cursor.columns[deleteMarkerIndex].getBoolean(cursor.row);
    sequenceColumns = cursor.columns;
    sequenceRow = cursor.row;
  }

  @Override
  void foldRow(RunCursor cursor) {
    if (sequenceIndex >= 0 && !cursor.reader.keepsColumn(sequenceIndex)) {
      if (Keys.compareValues(
              cursor.columns[sequenceIndex],
              cursor.row,
              sequenceColumns[sequenceIndex],
              sequenceRow)
          < 0) {
        return;
      }
      sequenceColumns = cursor.columns;
      sequenceRow = cursor.row;
    }
    for (int column = 0; column < inputIndexes.length; column++) {
      int index = inputIndexes[column];
      // The cursor has the default where its run lacks a column, which a deleted row needs.
      if (!cursor.reader.keepsColumn(index) || (deleted && index != sequenceIndex)) {
        setValue(column, cursor.columns[index], cursor.row);
      }
    }
    deleted = cursor.columns[deleteMarkerIndex].getBoolean(cursor.row);
  }

  @Override
  void finishRow(BatchBuilder output) {
    if (!deleted || returnsDeletedRows) {
      super.finishRow(output);
    }
  }
}
