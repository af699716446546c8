package io.yardmaster.engine.vector;

import com.google.protobuf.ByteString;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.ColumnVector;
import io.yardmaster.protocol.DataType;

/** A {@link ColumnVector} from an untrusted source, whose rows can be decoded a range at a time. */
final class EncodedColumn {
  private final int columnIndex;
  private final DataType type;

  /** The validity, values and offsets buffers, in that order. */
  private final byte[] data;

  private final int validityOffset;
  private final int valuesOffset;
  private final int offsetsOffset;

  /** Checks the structure of the buffers. {@link #decode} checks the range of the values. */
  EncodedColumn(ColumnVector column, int columnIndex, DataType type, int rowCount) {
    this.columnIndex = columnIndex;
    this.type = type;
    data =
        column.getValidity().concat(column.getValues()).concat(column.getOffsets()).toByteArray();
    valuesOffset = column.getValidity().size();
    offsetsOffset = valuesOffset + column.getValues().size();
    validityOffset = valuesOffset == 0 ? ColumnDecoder.NO_VALIDITY : 0;
    if (validityOffset != ColumnDecoder.NO_VALIDITY) {
      checkLength("validity", column.getValidity(), Math.ceilDiv(rowCount, Byte.SIZE));
    }
    if (Types.isString(type)) {
      checkLength("offsets", column.getOffsets(), (rowCount + 1) * Integer.BYTES);
      checkStrings(column.getValues(), rowCount);
    } else {
      checkLength("offsets", column.getOffsets(), 0);
      checkLength("values", column.getValues(), rowCount * Types.getEncodedWidth(type));
    }
  }

  Vector decode(int fromRow, int toRow) {
    VectorBuilder output = new VectorBuilder(type, toRow - fromRow);
    ColumnDecoder.appendRows(
        output, data, validityOffset, valuesOffset, offsetsOffset, fromRow, toRow);
    long minimum = Types.getMinLong(type);
    long maximum = Types.getMaxLong(type);
    for (int row = 0; row < output.size; row++) {
      long slot = output.slots[row];
      boolean inRange =
          output.highWords == null
              ? slot >= minimum && slot <= maximum
              : output.getDecimal(row).precision() <= type.getPrecision();
      if (!inRange) {
        throw createException(
            "value=%s in row=%d is out of range".formatted(output.getDecimal(row), fromRow + row));
      }
    }
    return output.build();
  }

  private void checkLength(String bufferName, ByteString buffer, int expectedLength) {
    if (buffer.size() != expectedLength) {
      throw createException(
          "%s has %d bytes, expected %d".formatted(bufferName, buffer.size(), expectedLength));
    }
  }

  private void checkStrings(ByteString values, int rowCount) {
    if (readOffset(0) != 0 || readOffset(rowCount) != values.size()) {
      throw createException(
          "offsets run from %d to %d, expected 0 to %d"
              .formatted(readOffset(0), readOffset(rowCount), values.size()));
    }
    if (!values.isValidUtf8()) {
      throw createException("values is not UTF-8");
    }
    for (int row = 0; row < rowCount; row++) {
      int start = readOffset(row);
      int end = readOffset(row + 1);
      boolean isNull =
          validityOffset != ColumnDecoder.NO_VALIDITY
              && !ColumnDecoder.isValid(data, validityOffset, row);
      int maxLength = isNull ? 0 : Math.min(Types.MAX_STRING_BYTES, values.size() - start);
      if (end < start || end - start > maxLength) {
        throw createException(
            "row=%d has length=%d, expected 0 to %d".formatted(row, (long) end - start, maxLength));
      }
      if (start < end && (data[valuesOffset + start] & 0xC0) == 0x80) {
        throw createException("row=%d starts inside a UTF-8 sequence".formatted(row));
      }
    }
  }

  private int readOffset(int index) {
    return LittleEndian.readInt(data, offsetsOffset + index * Integer.BYTES);
  }

  private EngineException createException(String reason) {
    return EngineException.invalidData(
        "Invalid column=%d of type=%s: %s".formatted(columnIndex, Types.format(type), reason));
  }
}
