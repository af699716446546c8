package io.yardmaster.ingest.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects input rows, and returns them by column. One thread uses it at a time. */
public final class TextBatch {
  private final int columnCount;
  private final TextBuffer text = new TextBuffer();
  private TextBuffer scratch = new TextBuffer();

  /** By row, and then by column. */
  private long[] cells = {};

  private int rowCount;
  private long valueBytes;

  public TextBatch(int columnCount) {
    this.columnCount = columnCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns about the size of the rows as vectors. */
  public long getByteCount() {
    return valueBytes + (long) Long.BYTES * rowCount * columnCount;
  }

  /** Copies the fields of {@code row} to the first columns. The caller must set the others. */
  public void appendRow(TextRow row) {
    int firstIndex = rowCount * columnCount;
    if (firstIndex == cells.length) {
      cells = Arrays.copyOf(cells, (rowCount + rowCount / 2 + 1) * columnCount);
    }
    long[] source = row.cells;
    long[] destination = cells;
    int displacement = text.length;
    for (int index = 0; index < Math.min(source.length, columnCount); index++) {
      destination[firstIndex + index] = Cells.addOffset(source[index], displacement);
    }
    text.appendBytes(row.text.bytes, 0, row.text.length);
    valueBytes += Math.max(row.length, row.text.length);
    rowCount++;
  }

  /** Sets a column of the last row to UTF-8, or to NULL. */
  public void setValue(int columnIndex, byte @Nullable [] value) {
    long cell = Cells.NULL_CELL;
    if (value != null) {
      cell = Cells.createCell(Cells.TEXT, text.length, value.length);
      text.appendBytes(value);
      valueBytes += value.length;
    }
    cells[(rowCount - 1) * columnCount + columnIndex] = cell;
  }

  /** Returns a view that is valid until this batch is modified. */
  public TextColumn getColumn(int columnIndex) {
    return new TextColumn(text.bytes, cells, columnIndex, columnCount, rowCount, scratch);
  }

  /** Drops the spare capacity. */
  public void trimArrays() {
    text.bytes = Arrays.copyOf(text.bytes, text.length + Words.PADDING_BYTES);
    cells = Arrays.copyOf(cells, rowCount * columnCount);
    scratch = new TextBuffer();
  }

  /** Removes all rows, and keeps the arrays. */
  public void clear() {
    text.length = 0;
    rowCount = 0;
    valueBytes = 0;
  }
}
