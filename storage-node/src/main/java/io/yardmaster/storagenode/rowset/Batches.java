package io.yardmaster.storagenode.rowset;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import java.util.List;

/** Operations on batches that reads and writes share. */
public final class Batches {
  private Batches() {}

  /** Returns the rows of one or more ranges of the same types. A single batch is not copied. */
  public static Batch concatenate(List<RowRange> ranges) {
    RowRange first = ranges.getFirst();
    if (ranges.size() == 1) {
      return first.batch().slice(first.fromRow(), first.toRow());
    }
    int rowCount = (int) Rowset.sum(ranges, RowRange::getRowCount);
    RowRange[] rangeArray = ranges.toArray(new RowRange[ranges.size()]);
    Vector[] columns = new Vector[first.batch().getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] =
          hasOnlyIntegers(rangeArray, index)
              ? copySlots(rangeArray, index, rowCount)
              : copyValues(rangeArray, index, rowCount);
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

  private static boolean hasOnlyIntegers(RowRange[] ranges, int index) {
    for (RowRange range : ranges) {
      Vector column = range.batch().getColumn(index);
      if (column.mayHaveNulls() || !column.hasIntegerSlots()) {
        return false;
      }
    }
    return true;
  }

  private static Vector copySlots(RowRange[] ranges, int index, int rowCount) {
    long[] slots = new long[rowCount];
    int row = 0;
    for (RowRange range : ranges) {
      System.arraycopy(
          range.batch().getColumn(index).getSlots(),
          range.fromRow(),
          slots,
          row,
          range.getRowCount());
      row += range.getRowCount();
    }
    return Vector.wrap(ranges[0].batch().getColumn(index).getType(), slots);
  }

  private static Vector copyValues(RowRange[] ranges, int index, int rowCount) {
    VectorBuilder output =
        new VectorBuilder(ranges[0].batch().getColumn(index).getType(), rowCount);
    for (RowRange range : ranges) {
      Vector column = range.batch().getColumn(index);
      for (int row = range.fromRow(); row < range.toRow(); row++) {
        output.appendFrom(column, row);
      }
    }
    return output.build();
  }
}
