package io.yardmaster.engine.vector;

import io.yardmaster.protocol.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects rows in one {@link VectorBuilder} per column. Not thread-safe. */
public final class BatchBuilder {
  private final VectorBuilder[] columns;
  private int rowCount;

  public BatchBuilder(List<DataType> types) {
    this(types, 0);
  }

  public BatchBuilder(List<DataType> types, int initialCapacity) {
    columns = new VectorBuilder[types.size()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = new VectorBuilder(types.get(index), initialCapacity);
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** After appending equally many values to every column directly, call {@link #finishRows}. */
  public VectorBuilder getColumn(int index) {
    return columns[index];
  }

  /** Counts {@code count} rows whose values were appended through {@link #getColumn}. */
  public void finishRows(int count) {
    rowCount += count;
  }

  /** Appends one row of the objects that {@link Values} describes. */
  public void appendValues(@Nullable Object... values) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendObject(values[index]);
    }
    rowCount++;
  }

  public void appendRow(Batch source, int row) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendFrom(source.getColumn(index), row);
    }
    rowCount++;
  }

  public void appendAll(Batch source) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendAll(source.getColumn(index));
    }
    rowCount = Math.addExact(rowCount, source.getRowCount());
  }

  public long getRetainedBytes() {
    long byteCount = 0;
    for (VectorBuilder column : columns) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }

  /** Returns the rows so far without copying them. It does not empty the builder. */
  public Batch build() {
    Vector[] vectors = new Vector[columns.length];
    for (int index = 0; index < columns.length; index++) {
      if (columns[index].size() != rowCount) {
        throw new IllegalStateException(
            "column=%d has size=%d, expected rowCount=%d"
                .formatted(index, columns[index].size(), rowCount));
      }
      vectors[index] = columns[index].build();
    }
    return Batch.of(rowCount, vectors);
  }
}
