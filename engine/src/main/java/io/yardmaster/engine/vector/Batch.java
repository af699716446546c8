package io.yardmaster.engine.vector;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows as one {@link Vector} per column. Its contents never change.
 *
 * <p>A derived batch computes each column on first use, so a column that only a filter or a join
 * key needs is never copied. Such a batch keeps its source reachable and belongs to one thread; use
 * {@link #compact} before caching or sharing it.
 */
public final class Batch {
  /** The row count that sources and operators aim for: a few columns of it fit the L2 cache. */
  public static final int TARGET_ROW_COUNT = 2048;

  private final int rowCount;
  private final @Nullable Vector[] columns;
  private final IntFunction<Vector> columnLoader;

  private Batch(int rowCount, @Nullable Vector[] columns, IntFunction<Vector> columnLoader) {
    this.rowCount = rowCount;
    this.columns = columns;
    this.columnLoader = columnLoader;
  }

  /** Every column has {@code rowCount} values. */
  public static Batch of(int rowCount, Vector... columns) {
    return new Batch(rowCount, columns, index -> columns[index]);
  }

  /** Returns a batch that calls {@code columnLoader} at most once for each column that is used. */
  public static Batch createLazy(int rowCount, int columnCount, IntFunction<Vector> columnLoader) {
    return new Batch(rowCount, new Vector[columnCount], columnLoader);
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getColumnCount() {
    return columns.length;
  }

  public Vector getColumn(int index) {
    Vector column = columns[index];
    if (column == null) {
      column = columnLoader.apply(index);
      columns[index] = column;
    }
    return column;
  }

  /** Returns false only if no value is NULL. */
  public boolean mayHaveNulls() {
    for (int index = 0; index < columns.length; index++) {
      if (getColumn(index).mayHaveNulls()) {
        return true;
      }
    }
    return false;
  }

  /** Returns true if any column is NULL in {@code row}. */
  public boolean hasNull(int row) {
    for (int index = 0; index < columns.length; index++) {
      if (getColumn(index).isNull(row)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the given columns, in that order. */
  public Batch selectColumns(List<Integer> indexes) {
    return createLazy(rowCount, indexes.size(), index -> getColumn(indexes.get(index)));
  }

  /** Returns the rows at the first {@code count} indexes of {@code rows}, which must not change. */
  public Batch selectRows(int[] rows, int count) {
    return createLazy(count, columns.length, index -> getColumn(index).select(rows, count));
  }

  /** Like {@link #selectRows} for strictly ascending indexes, and free if they are all the rows. */
  public Batch retainRows(int[] ascendingRows, int count) {
    return count == rowCount ? this : selectRows(ascendingRows, count);
  }

  /** Returns the rows whose index satisfies {@code predicate}. */
  public Batch retainRows(IntPredicate predicate) {
    int[] rows = new int[rowCount];
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if (predicate.test(row)) {
        rows[count++] = row;
      }
    }
    return retainRows(rows, count);
  }

  /** Returns the rows from {@code fromRow} up to, but without, {@code toRow}. */
  public Batch slice(int fromRow, int toRow) {
    return toRow - fromRow == rowCount
        ? this
        : selectRows(createRowRange(fromRow, toRow), toRow - fromRow);
  }

  /** Returns these columns followed by those of {@code other}, which has as many rows. */
  public Batch appendColumns(Batch other) {
    return createLazy(
        rowCount,
        columns.length + other.columns.length,
        index ->
            index < columns.length ? getColumn(index) : other.getColumn(index - columns.length));
  }

  /** Returns a copy that keeps no other data reachable, and that threads may share. */
  public Batch compact() {
    Vector[] copies = new Vector[columns.length];
    for (int index = 0; index < copies.length; index++) {
      VectorBuilder copy = new VectorBuilder(getColumn(index).getType(), rowCount);
      copy.appendAll(getColumn(index));
      copies[index] = copy.build();
    }
    return of(rowCount, copies);
  }

  /** Returns the size of the columns' arrays, without the source of a derived batch. */
  public long getRetainedBytes() {
    long byteCount = 0;
    for (int index = 0; index < columns.length; index++) {
      byteCount += getColumn(index).getRetainedBytes();
    }
    return byteCount;
  }

  /** Returns one row as the objects that {@link Values} describes. */
  public List<@Nullable Object> getRow(int row) {
    List<@Nullable Object> values = new ArrayList<>(columns.length);
    for (int index = 0; index < columns.length; index++) {
      values.add(getColumn(index).getObject(row));
    }
    return values;
  }

  /** Returns the indexes from {@code fromRow} up to, but without, {@code toRow}. */
  public static int[] createRowRange(int fromRow, int toRow) {
    int[] rows = new int[toRow - fromRow];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = fromRow + index;
    }
    return rows;
  }
}
