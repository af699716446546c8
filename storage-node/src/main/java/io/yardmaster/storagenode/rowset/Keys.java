package io.yardmaster.storagenode.rowset;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import java.util.Arrays;

/** The order of keys: column by column, with NULL lowest (R4). */
public final class Keys {
  private Keys() {}

  /** Compares two rows by their first {@code columnCount} columns. */
  public static int compareKeys(
      Vector[] left, int leftRow, Vector[] right, int rightRow, int columnCount) {
    for (int index = 0; index < columnCount; index++) {
      int comparison = compareValues(left[index], leftRow, right[index], rightRow);
      if (comparison != 0) {
        return comparison;
      }
    }
    return 0;
  }

  public static int compareValues(Vector left, int leftRow, Vector right, int rightRow) {
    boolean isLeftNull = left.isNull(leftRow);
    boolean isRightNull = right.isNull(rightRow);
    return isLeftNull || isRightNull
        ? Boolean.compare(isRightNull, isLeftNull)
        : left.compareValues(leftRow, right, rightRow);
  }

  /** Returns the first {@code columnCount} columns of {@code batch}. */
  public static Vector[] getLeadingColumns(Batch batch, int columnCount) {
    Vector[] columns = new Vector[columnCount];
    for (int index = 0; index < columnCount; index++) {
      columns[index] = batch.getColumn(index);
    }
    return columns;
  }

  /** Sorts the rows of {@code batch} stably by its first {@code keyColumnCount} columns. */
  public static Batch sortByKey(Batch batch, int keyColumnCount) {
    Vector[] keys = getLeadingColumns(batch, keyColumnCount);
    Integer[] order = new Integer[batch.getRowCount()];
    Arrays.setAll(order, row -> row);
    Arrays.sort(order, (left, right) -> compareKeys(keys, left, keys, right, keyColumnCount));
    int[] rows = new int[order.length];
    Arrays.setAll(rows, index -> order[index]);
    return batch.selectRows(rows, rows.length);
  }
}
