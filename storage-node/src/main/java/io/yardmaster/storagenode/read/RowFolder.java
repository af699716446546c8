package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Builds the output rows of a merge. This class copies each row; its subclasses fold the rows of a
 * key. A value is held as a reference into its input, and is copied only if it reaches the output.
 */
sealed class RowFolder permits UniqueFolder, AggregateFolder {
  /** For each output column, its index in a cursor's columns. */
  final int[] inputIndexes;

  final Vector[] valueVectors;
  final int[] valueRows;

  RowFolder(Projection projection) {
    List<Integer> outputIndexes = projection.getOutputIndexes();
    inputIndexes = new int[outputIndexes.size()];
    Arrays.setAll(inputIndexes, outputIndexes::get);
    valueVectors = new Vector[inputIndexes.length];
    valueRows = new int[inputIndexes.length];
  }

  /** Returns true if rows with equal keys become one. */
  boolean foldsKeys() {
    return false;
  }

  /** Starts an output row with the row of {@code cursor}. */
  void startRow(RunCursor cursor) {
    for (int column = 0; column < inputIndexes.length; column++) {
      setValue(column, cursor.columns[inputIndexes[column]], cursor.row);
    }
  }

  /** Applies a later row with the same key. It is called only if {@link #foldsKeys}. */
  void foldRow(RunCursor cursor) {
    startRow(cursor);
  }

  void finishRow(BatchBuilder output) {
    for (int column = 0; column < inputIndexes.length; column++) {
      output.getColumn(column).appendFrom(valueVectors[column], valueRows[column]);
    }
    output.finishRows(1);
  }

  final void setValue(int column, Vector vector, int row) {
    valueVectors[column] = vector;
    valueRows[column] = row;
  }
}
