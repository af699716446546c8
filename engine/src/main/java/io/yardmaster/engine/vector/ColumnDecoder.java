package io.yardmaster.engine.vector;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.TypeKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Decodes the three buffers of a {@link ColumnVector} that are known to be valid, wherever they lie
 * in a byte array. It allocates nothing, so a scan can gather many small rowsets in one vector.
 */
public final class ColumnDecoder {
  /** The {@code validityOffset} of a column without NULL. */
  public static final int NO_VALIDITY = -1;

  private ColumnDecoder() {}

  /**
   * Appends the rows from {@code fromRow} up to, but without, {@code toRow} to {@code output}. The
   * offsets locate the buffers in {@code data}; {@code offsetsOffset} is used only for STRING.
   */
  public static void appendRows(
      VectorBuilder output,
      byte[] data,
      int validityOffset,
      int valuesOffset,
      int offsetsOffset,
      int fromRow,
      int toRow) {
    int count = toRow - fromRow;
    int firstOutputRow = output.size;
    int width = Types.getEncodedWidth(output.type);
    output.reserveRows(count);
    if (width == 0) {
      appendStrings(output, data, valuesOffset, offsetsOffset + fromRow * Integer.BYTES, count);
    } else if (width > Long.BYTES) {
      appendWideDecimals(output, data, valuesOffset + fromRow * width, count);
    } else {
      appendSlots(output, data, valuesOffset + fromRow * width, width, count);
    }
    if (validityOffset != NO_VALIDITY) {
      for (int row = fromRow; row < toRow; row++) {
        if (!isValid(data, validityOffset, row)) {
          output.setNull(firstOutputRow + row - fromRow);
        }
      }
    }
  }

  static boolean isValid(byte[] data, int validityOffset, int row) {
    return (data[validityOffset + (row >>> 3)] & (1 << (row & 7))) != 0;
  }

  private static void appendSlots(
      VectorBuilder output, byte[] data, int offset, int width, int count) {
    long[] slots = output.slots;
    int start = output.size;
    switch (width) {
      case 1 -> {
        for (int index = 0; index < count; index++) {
          slots[start + index] = data[offset + index];
        }
      }
      case 2 -> {
        for (int index = 0; index < count; index++) {
          slots[start + index] = LittleEndian.readShort(data, offset + index * 2);
        }
      }
      case 4 -> {
        for (int index = 0; index < count; index++) {
          slots[start + index] = LittleEndian.readInt(data, offset + index * 4);
        }
      }
      default ->
          ByteBuffer.wrap(data, offset, count * Long.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .asLongBuffer()
              .get(slots, start, count);
    }
    output.size += count;
    if (output.kind == TypeKind.FLOAT) {
      for (int row = start; row < output.size; row++) {
        slots[row] = Double.doubleToRawLongBits(Float.intBitsToFloat((int) slots[row]));
      }
    }
  }

  private static void appendWideDecimals(VectorBuilder output, byte[] data, int offset, int count) {
    for (int position = offset; position < offset + count * 16; position += 16) {
      output.appendDecimal(
          LittleEndian.readLong(data, position + Long.BYTES),
          LittleEndian.readLong(data, position));
    }
  }

  private static void appendStrings(
      VectorBuilder output, byte[] data, int valuesOffset, int offsetsOffset, int count) {
    int start = LittleEndian.readInt(data, offsetsOffset);
    int byteCount = LittleEndian.readInt(data, offsetsOffset + count * Integer.BYTES) - start;
    int displacement = output.copyBytes(data, valuesOffset + start, byteCount) - start;
    long[] slots = output.slots;
    int firstRow = output.size;
    for (int index = 0; index < count; index++) {
      int end = LittleEndian.readInt(data, offsetsOffset + (index + 1) * Integer.BYTES);
      slots[firstRow + index] = ReadableVector.toStringSlot(start + displacement, end - start);
      start = end;
    }
    output.size += count;
  }
}
