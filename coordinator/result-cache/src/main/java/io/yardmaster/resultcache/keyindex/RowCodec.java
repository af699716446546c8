package io.yardmaster.resultcache.keyindex;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes a row as a bitmap of its NULLs, followed by its other values with variable-length
 * integers. No encoding is empty or a prefix of another, and equal rows without floating-point
 * values have equal encodings. Thread-safe.
 */
public final class RowCodec {
  /** The two words of a DECIMAL. */
  private static final int MAX_FIXED_BYTES = 20;

  private final List<DataType> types;
  private final TypeKind[] kinds;
  private final int bitmapBytes;

  public RowCodec(List<DataType> types) {
    this.types = List.copyOf(types);
    kinds = types.stream().map(DataType::getKind).toArray(TypeKind[]::new);
    bitmapBytes = Math.max(1, Math.ceilDiv(kinds.length, Byte.SIZE));
  }

  public EncodedRows encodeRows(Batch rows) {
    Vector[] columns = new Vector[kinds.length];
    Arrays.setAll(columns, rows::getColumn);
    long maxBytes =
        (bitmapBytes + (long) MAX_FIXED_BYTES * columns.length) * rows.getRowCount()
            + Arrays.stream(columns).mapToLong(Vector::sumStringLengths).sum();
    byte[] bytes = new byte[Math.toIntExact(maxBytes)];
    int[] offsets = new int[rows.getRowCount() + 1];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (int row = 0; row < rows.getRowCount(); row++) {
        for (int index = 0; index < bitmapBytes; index++) {
          output.writeRawByte((byte) 0);
        }
        for (int index = 0; index < columns.length; index++) {
          if (columns[index].isNull(row)) {
            bytes[offsets[row] + index / Byte.SIZE] |= (byte) (1 << (index % Byte.SIZE));
          } else {
            writeValue(kinds[index], columns[index], row, output);
          }
        }
        offsets[row + 1] = output.getTotalBytesWritten();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new EncodedRows(bytes, offsets);
  }

  /** Decodes the rows at the ascending {@code rowIndexes}, and ignores padding after each. */
  public Batch decodeRows(EncodedRows rows, int[] rowIndexes) {
    BatchBuilder builder = new BatchBuilder(types, rowIndexes.length);
    CodedInputStream input = CodedInputStream.newInstance(rows.bytes);
    try {
      for (int row : rowIndexes) {
        int offset = rows.getOffset(row);
        input.skipRawBytes(offset + bitmapBytes - input.getTotalBytesRead());
        for (int index = 0; index < kinds.length; index++) {
          if ((rows.bytes[offset + index / Byte.SIZE] & (1 << (index % Byte.SIZE))) != 0) {
            builder.getColumn(index).appendNull();
          } else {
            readValue(kinds[index], rows.bytes, input, builder.getColumn(index));
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    builder.finishRows(rowIndexes.length);
    return builder.build();
  }

  private static void writeValue(TypeKind kind, Vector column, int row, CodedOutputStream output)
      throws IOException {
    long slot = column.getLong(row);
    switch (kind) {
      case STRING -> {
        int length = column.getStringLength(row);
        output.writeUInt32NoTag(length);
        output.writeRawBytes(column.getStringBytes(), column.getStringOffset(row), length);
      }
      case FLOAT, DOUBLE -> output.writeFixed64NoTag(slot);
      case DECIMAL -> {
        output.writeSInt64NoTag(slot);
        output.writeSInt64NoTag(column.getHighWord(row));
      }
      default -> output.writeSInt64NoTag(slot);
    }
  }

  private static void readValue(
      TypeKind kind, byte[] bytes, CodedInputStream input, VectorBuilder column)
      throws IOException {
    switch (kind) {
      case STRING -> {
        int length = input.readRawVarint32();
        column.appendString(bytes, input.getTotalBytesRead(), length);
        input.skipRawBytes(length);
      }
      case FLOAT, DOUBLE -> column.appendLong(input.readFixed64());
      case DECIMAL -> {
        long lowWord = input.readSInt64();
        column.appendDecimal(input.readSInt64(), lowWord);
      }
      default -> column.appendLong(input.readSInt64());
    }
  }
}
