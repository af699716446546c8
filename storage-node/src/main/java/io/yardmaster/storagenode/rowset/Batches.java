package io.yardmaster.storagenode.rowset;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import java.util.List;

/** Operations on batches that reads and writes share. */
public final class Batches {
  private Batches() {}

  /** Returns the rows of one or more batches of the same types. A single one is not copied. */
  public static Batch concatenate(List<Batch> batches) {
    Batch first = batches.getFirst();
    if (batches.size() == 1) {
      return first;
    }
    int rowCount = (int) Rowset.sum(batches, Batch::getRowCount);
    Vector[] columns = new Vector[first.getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      VectorBuilder column = new VectorBuilder(first.getColumn(index).getType(), rowCount);
      for (Batch batch : batches) {
        column.appendAll(batch.getColumn(index));
      }
      columns[index] = column.build();
    }
    return Batch.of(rowCount, columns);
  }

  /** Removes {@code excludedRow} and the rows whose marker is set. Either index may be -1. */
  public static Batch removeRows(Batch batch, int excludedRow, int deleteMarkerIndex) {
    if (excludedRow < 0 && deleteMarkerIndex < 0) {
      return batch;
    }
    Vector markers = deleteMarkerIndex < 0 ? null : batch.getColumn(deleteMarkerIndex);
    int[] rows = new int[batch.getRowCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      if (row != excludedRow && (markers == null || !markers.getBoolean(row))) {
        rows[count++] = row;
      }
    }
    return batch.retainRows(rows, count);
  }
}
