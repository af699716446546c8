package io.yardmaster.ingest.format;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.ColumnDecoder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import org.jspecify.annotations.Nullable;

/** The texts of one column, as {@linkplain Cells cells} in a padded array. */
public final class TextColumn {
  /** Copying this much of the padded arrays keeps a value's length from causing a misprediction. */
  private static final int MIN_COPY_BYTES = 32;

  private final byte[] bytes;
  private final long[] cells;
  private final int firstIndex;
  private final int stride;
  private final int rowCount;

  /** Scratch space, which the columns of a batch share. */
  private final TextBuffer encoded;

  TextColumn(
      byte[] bytes, long[] cells, int firstIndex, int stride, int rowCount, TextBuffer encoded) {
    this.encoded = encoded;
    this.bytes = bytes;
    this.cells = cells;
    this.firstIndex = firstIndex;
    this.stride = stride;
    this.rowCount = rowCount;
  }

  /** Copies a vector of the type STRING. */
  public static TextColumn copyOf(Vector strings) {
    TextBuffer text = new TextBuffer();
    long[] cells = new long[strings.size()];
    for (int row = 0; row < cells.length; row++) {
      int length = strings.getStringLength(row);
      cells[row] =
          Cells.createCell(strings.isNull(row) ? Cells.NULL : Cells.TEXT, text.length, length);
      text.appendBytes(strings.getStringBytes(), strings.getStringOffset(row), length);
    }
    return new TextColumn(text.bytes, cells, 0, 1, cells.length, new TextBuffer());
  }

  public int getRowCount() {
    return rowCount;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public long getCell(int row) {
    return cells[firstIndex + row * stride];
  }

  /** Returns null for a value that is NULL or missing. */
  public @Nullable String getText(int row) {
    return Cells.decodeValue(getCell(row), bytes);
  }

  /**
   * Returns a copy without spare capacity. It goes through the batch encoding, because {@link
   * VectorBuilder} has no other way to append many strings at once.
   */
  public Vector toVector() {
    int offsetsOffset = Math.ceilDiv(rowCount, Long.SIZE) * Long.BYTES;
    int valuesOffset = offsetsOffset + (rowCount + 1) * Integer.BYTES;
    encoded.length = 0;
    encoded.reserveBytes(valuesOffset);
    byte[] data = encoded.bytes;
    Words.writeInt(data, offsetsOffset, 0);
    int position = valuesOffset;
    int valueCount = 0;
    for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
      long validity = 0;
      for (int row = firstRow; row < Math.min(rowCount, firstRow + Long.SIZE); row++) {
        long cell = getCell(row);
        int length = Cells.getLength(cell);
        if (length > data.length - Words.PADDING_BYTES - position) {
          encoded.length = position;
          encoded.reserveBytes(length);
          data = encoded.bytes;
        }
        validity |= Cells.getValidityBit(cell) << row;
        System.arraycopy(
            bytes, Cells.getOffset(cell), data, position, Math.max(length, MIN_COPY_BYTES));
        position += length;
        Words.writeInt(data, offsetsOffset + (row + 1) * Integer.BYTES, position - valuesOffset);
      }
      Words.writeWord(data, firstRow / Byte.SIZE, validity);
      valueCount += Long.bitCount(validity);
    }
    VectorBuilder strings = new VectorBuilder(Types.STRING, rowCount);
    int validityOffset = valueCount == rowCount ? ColumnDecoder.NO_VALIDITY : 0;
    ColumnDecoder.appendRows(
        strings, data, validityOffset, valuesOffset, offsetsOffset, 0, rowCount);
    return strings.build();
  }
}
