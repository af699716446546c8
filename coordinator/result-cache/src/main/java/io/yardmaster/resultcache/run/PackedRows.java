package io.yardmaster.resultcache.run;

import com.google.common.io.ByteArrayDataOutput;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable, compressed copy of a batch, for random access. All rows have the same length, and
 * their bit-packed columns are adjacent, so a row costs one cache miss instead of several for each
 * column. See journal/dashboard-cpu.md.
 */
public final class PackedRows {
  private static final int OVERHEAD_BYTES = 64;

  private final PackedField[] fields;
  private final int rowBytes;

  /** Has one word of padding, so that any field can be read as 8 bytes. */
  private final byte[] bytes;

  /** Row i is row {@code order[i]} of {@code rows}. {@code order} is a permutation. */
  public PackedRows(Batch rows, int[] order) {
    fields = new PackedField[rows.getColumnCount()];
    Vector[] codes = new Vector[fields.length];
    int bitCount = 0;
    for (int column = 0; column < fields.length; column++) {
      PackedField.Encoding encoding = PackedField.encodeValues(rows.getColumn(column), bitCount);
      fields[column] = encoding.field();
      codes[column] = encoding.codes();
      bitCount = fields[column].getEndBit();
    }
    rowBytes = Math.ceilDiv(bitCount, Byte.SIZE);
    bytes = new byte[Math.toIntExact((long) rowBytes * order.length + Long.BYTES)];
    for (int column = 0; column < fields.length; column++) {
      fields[column].writeValues(codes[column], order, bytes, rowBytes);
    }
  }

  /** Reads what {@link #writeTo} wrote for columns of {@code types}. */
  public PackedRows(ByteBuffer input, List<DataType> types) {
    fields = new PackedField[types.size()];
    for (int column = 0; column < fields.length; column++) {
      fields[column] = new PackedField(input, types.get(column));
    }
    rowBytes = input.getInt();
    bytes = new byte[input.getInt()];
    input.get(bytes);
  }

  public void writeTo(ByteArrayDataOutput output) {
    Arrays.stream(fields).forEach(field -> field.writeTo(output));
    output.writeInt(rowBytes);
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  /** Requires an integer or a time. The result for NULL is undefined. */
  public long getLong(int column, int row) {
    return fields[column].readCode(bytes, row * rowBytes);
  }

  /** Requires an integer or a time. */
  public boolean isNull(int column, int row) {
    return fields[column].isNull(bytes, row * rowBytes);
  }

  /** Requires integers or times. Returns {@link Long#MIN_VALUE} if all are NULL. */
  public long getMaxValue(int column) {
    return fields[column].getMaxValue();
  }

  /** Returns the values of {@code column} at the first {@code count} indexes of {@code rows}. */
  public Vector readColumn(int column, int[] rows, int count) {
    return fields[column].readValues(bytes, rowBytes, rows, count);
  }

  void appendValue(int column, int row, VectorBuilder output) {
    fields[column].appendValue(bytes, row * rowBytes, output);
  }

  int getStringLength(int column, int row) {
    return fields[column].getStringLength(bytes, row * rowBytes);
  }

  public long getRetainedBytes() {
    return OVERHEAD_BYTES
        + bytes.length
        + Arrays.stream(fields).mapToLong(PackedField::getRetainedBytes).sum();
  }
}
