package io.yardmaster.ingest.transaction;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.LittleEndian;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ColumnVector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Writes one column of a {@link BucketEncoder}'s pages as a serialized {@link ColumnVector} into
 * the buffer of each output. It writes only its reserved ranges, so columns can run in parallel.
 */
final class ColumnEncoder {
  /**
   * Where the rows go.
   *
   * @param outputs by page and row: the row's output
   * @param outputRows by page and row: the row's index within its output
   * @param rowCounts by output; none is 0
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record RowTargets(int[][] outputs, int[][] outputRows, int[] rowCounts) {}

  /** A string of up to this length is copied as two words, which costs less than an exact copy. */
  private static final int SHORT_STRING_BYTES = 2 * Long.BYTES;

  private final Vector[] pages;
  private final RowTargets targets;
  private final int[] rowCounts;
  private final DataType type;
  private final boolean isString;
  private final int width;

  // These three are indexed by output.
  private final int[] valueLengths;
  private final int[] validityLengths;
  private final int[] columnOffsets;

  /** By page: its rows that are NULL. */
  private final int[][] nullRows;

  /** Measures the column. */
  ColumnEncoder(List<Batch> batches, int columnIndex, RowTargets targets) {
    this.targets = targets;
    rowCounts = targets.rowCounts();
    type = batches.getFirst().getColumn(columnIndex).getType();
    isString = Types.isString(type);
    width = Types.getEncodedWidth(type);
    valueLengths = new int[rowCounts.length];
    validityLengths = new int[rowCounts.length];
    columnOffsets = new int[rowCounts.length];
    for (int output = 0; !isString && output < rowCounts.length; output++) {
      valueLengths[output] = rowCounts[output] * width;
    }
    pages = new Vector[batches.size()];
    nullRows = new int[pages.length][];
    Arrays.fill(nullRows, IntArrays.EMPTY_ARRAY);
    int[] scratchRows = IntArrays.EMPTY_ARRAY;
    for (int page = 0; page < pages.length; page++) {
      pages[page] = batches.get(page).getColumn(columnIndex);
      int[] outputs = targets.outputs()[page];
      if (isString) {
        addLengths(pages[page], outputs);
      }
      if (pages[page].mayHaveNulls()) {
        scratchRows = scratchRows.length < outputs.length ? new int[outputs.length] : scratchRows;
        findNulls(page, scratchRows);
      }
    }
  }

  /** Places the column at the end of each output, and adds its size to {@code byteCounts}. */
  void reserveBytes(int[] byteCounts) {
    for (int output = 0; output < byteCounts.length; output++) {
      columnOffsets[output] = byteCounts[output];
      byteCounts[output] =
          Math.addExact(byteCounts[output], WireFields.computeFieldSize(getMessageSize(output)));
    }
  }

  /** Fills the reserved ranges of {@code buffers}, which must be zero. */
  void writeColumn(byte[][] buffers) {
    int[] validityStarts = new int[buffers.length];
    int[] valueStarts = new int[buffers.length];
    int[] offsetStarts = new int[buffers.length];
    for (int output = 0; output < buffers.length; output++) {
      byte[] buffer = buffers[output];
      int position =
          WireFields.writeLength(
              buffer,
              columnOffsets[output],
              ColumnBatch.COLUMNS_FIELD_NUMBER,
              getMessageSize(output));
      position =
          WireFields.writeLength(
              buffer, position, ColumnVector.VALIDITY_FIELD_NUMBER, validityLengths[output]);
      validityStarts[output] = position;
      if (validityLengths[output] > 0) {
        position += validityLengths[output];
        Arrays.fill(buffer, validityStarts[output], position, (byte) -1);
        buffer[position - 1] = (byte) (0xFF >>> (-rowCounts[output] & 7));
      }
      position =
          WireFields.writeLength(
              buffer, position, ColumnVector.VALUES_FIELD_NUMBER, valueLengths[output]);
      valueStarts[output] = position;
      offsetStarts[output] =
          WireFields.writeLength(
              buffer,
              position + valueLengths[output],
              ColumnVector.OFFSETS_FIELD_NUMBER,
              getOffsetsLength(output));
    }
    int[] writtenLengths = new int[buffers.length];
    for (int page = 0; page < pages.length; page++) {
      if (isString) {
        scatterStrings(page, buffers, valueStarts, offsetStarts, writtenLengths);
      } else if (width > Long.BYTES || type.getKind() == TypeKind.FLOAT) {
        scatterConvertedSlots(page, buffers, valueStarts);
      } else {
        scatterSlots(page, buffers, valueStarts);
      }
      scatterNulls(page, buffers, validityStarts);
    }
  }

  private int getMessageSize(int output) {
    return WireFields.computeFieldSize(validityLengths[output])
        + WireFields.computeFieldSize(valueLengths[output])
        + WireFields.computeFieldSize(getOffsetsLength(output));
  }

  private int getOffsetsLength(int output) {
    return isString ? (rowCounts[output] + 1) * Integer.BYTES : 0;
  }

  private void addLengths(Vector strings, int[] outputs) {
    int[] lengths = valueLengths;
    if (lengths.length == 1) {
      lengths[0] += (int) strings.sumStringLengths();
      return;
    }
    for (int row = 0; row < outputs.length; row++) {
      lengths[outputs[row]] += strings.getStringLength(row);
    }
  }

  private void findNulls(int page, int[] scratchRows) {
    Vector column = pages[page];
    int[] outputs = targets.outputs()[page];
    int count = 0;
    // No branch depends on the value, because NULLs are unpredictable.
    for (int row = 0; row < outputs.length; row++) {
      scratchRows[count] = row;
      count += column.isNull(row) ? 1 : 0;
    }
    nullRows[page] = Arrays.copyOf(scratchRows, count);
    for (int row : nullRows[page]) {
      int output = outputs[row];
      validityLengths[output] = (rowCounts[output] + Byte.SIZE - 1) >>> 3;
    }
  }

  private void scatterNulls(int page, byte[][] buffers, int[] validityStarts) {
    for (int row : nullRows[page]) {
      int output = targets.outputs()[page][row];
      int outputRow = targets.outputRows()[page][row];
      buffers[output][validityStarts[output] + (outputRow >>> 3)] ^= (byte) (1 << (outputRow & 7));
    }
  }

  private void scatterStrings(
      int page, byte[][] buffers, int[] valueStarts, int[] offsetStarts, int[] writtenLengths) {
    Vector strings = pages[page];
    int[] outputs = targets.outputs()[page];
    int[] outputRows = targets.outputRows()[page];
    int[] lengths = valueLengths;
    byte[] source = strings.getStringBytes();
    for (int row = 0; row < outputs.length; row++) {
      int output = outputs[row];
      byte[] buffer = buffers[output];
      int sourceOffset = strings.getStringOffset(row);
      int length = strings.getStringLength(row);
      int writtenLength = writtenLengths[output];
      int position = valueStarts[output] + writtenLength;
      if (length > SHORT_STRING_BYTES
          || sourceOffset > source.length - SHORT_STRING_BYTES
          || writtenLength > lengths[output] - SHORT_STRING_BYTES) {
        System.arraycopy(source, sourceOffset, buffer, position, length);
      } else {
        // The output's later strings overwrite the excess.
        copyWord(source, sourceOffset, buffer, position);
        copyWord(source, sourceOffset + Long.BYTES, buffer, position + Long.BYTES);
      }
      writtenLengths[output] = writtenLength + length;
      LittleEndian.write(
          buffer,
          offsetStarts[output] + (outputRows[row] + 1) * Integer.BYTES,
          Integer.BYTES,
          writtenLength + length);
    }
  }

  private static void copyWord(byte[] source, int sourceOffset, byte[] target, int targetOffset) {
    LittleEndian.write(
        target, targetOffset, Long.BYTES, LittleEndian.readLong(source, sourceOffset));
  }

  private void scatterSlots(int page, byte[][] buffers, int[] valueStarts) {
    long[] slots = pages[page].getSlots();
    int[] outputs = targets.outputs()[page];
    int[] outputRows = targets.outputRows()[page];
    int slotWidth = width;
    for (int row = 0; row < outputs.length; row++) {
      int output = outputs[row];
      LittleEndian.write(
          buffers[output],
          valueStarts[output] + outputRows[row] * slotWidth,
          slotWidth,
          slots[row]);
    }
  }

  /** For FLOAT and 128-bit DECIMAL, whose encoding is not a part of their slot. */
  private void scatterConvertedSlots(int page, byte[][] buffers, int[] valueStarts) {
    Vector column = pages[page];
    int[] outputs = targets.outputs()[page];
    int[] outputRows = targets.outputRows()[page];
    for (int row = 0; row < outputs.length; row++) {
      byte[] buffer = buffers[outputs[row]];
      int offset = valueStarts[outputs[row]] + outputRows[row] * width;
      if (width == Float.BYTES) {
        LittleEndian.write(
            buffer, offset, width, Float.floatToIntBits((float) column.getDouble(row)));
      } else {
        LittleEndian.write(buffer, offset, Long.BYTES, column.getLong(row));
        LittleEndian.write(buffer, offset + Long.BYTES, Long.BYTES, column.getHighWord(row));
      }
    }
  }
}
