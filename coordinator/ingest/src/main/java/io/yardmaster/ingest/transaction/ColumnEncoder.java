package io.yardmaster.ingest.transaction;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.format.Words;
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

  /** Copying this much where possible keeps a string's length from causing a misprediction. */
  private static final int MIN_COPY_BYTES = 32;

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
      if (isString && buffers.length == 1) {
        writtenLengths[0] =
            appendStrings(page, buffers[0], valueStarts[0], offsetStarts[0], writtenLengths[0]);
      } else if (isString) {
        scatterStrings(page, buffers, valueStarts, offsetStarts, writtenLengths);
      } else if (width > Long.BYTES || type.getKind() == TypeKind.FLOAT) {
        scatterConvertedSlots(page, buffers, valueStarts);
      } else if (buffers.length == 1) {
        appendSlots(page, buffers[0], valueStarts[0]);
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

  /** For a single output. Copies adjacent strings together, and returns the new written length. */
  private int appendStrings(
      int page, byte[] buffer, int valueStart, int offsetStart, int previousLength) {
    Vector strings = pages[page];
    byte[] source = strings.getStringBytes();
    int offsetPosition = offsetStart + (getFirstOutputRow(page) + 1) * Integer.BYTES;
    int writtenLength = previousLength;
    // The source bytes from runStart to runEnd are counted in writtenLength, but not yet copied.
    int runStart = 0;
    int runEnd = 0;
    for (int row = 0; row < strings.size(); row++) {
      int length = strings.getStringLength(row);
      // The offset of an empty string is arbitrary. The product avoids a branch on NULL.
      if ((long) (strings.getStringOffset(row) - runEnd) * length != 0) {
        copyRun(source, runStart, runEnd, buffer, valueStart + writtenLength);
        runStart = strings.getStringOffset(row);
        runEnd = runStart;
      }
      runEnd += length;
      writtenLength += length;
      Words.writeInt(buffer, offsetPosition + row * Integer.BYTES, writtenLength);
    }
    copyRun(source, runStart, runEnd, buffer, valueStart + writtenLength);
    return writtenLength;
  }

  private static void copyRun(byte[] source, int start, int end, byte[] target, int targetEnd) {
    System.arraycopy(source, start, target, targetEnd - (end - start), end - start);
  }

  /** For a single output. */
  private void appendSlots(int page, byte[] buffer, int valueStart) {
    long[] slots = pages[page].getSlots();
    int rowCount = pages[page].size();
    int slotWidth = width;
    int start = valueStart + getFirstOutputRow(page) * slotWidth;
    for (int row = 0; row < rowCount; row++) {
      writeSlot(buffer, start + row * slotWidth, slotWidth, slots[row]);
    }
  }

  private int getFirstOutputRow(int page) {
    int[] outputRows = targets.outputRows()[page];
    return outputRows.length == 0 ? 0 : outputRows[0];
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
      // The output's later strings overwrite the excess.
      int roomBytes = Math.min(source.length - sourceOffset, lengths[output] - writtenLength);
      System.arraycopy(
          source,
          sourceOffset,
          buffer,
          position,
          Math.max(length, Math.min(roomBytes, MIN_COPY_BYTES)));
      writtenLengths[output] = writtenLength + length;
      Words.writeInt(
          buffer,
          offsetStarts[output] + (outputRows[row] + 1) * Integer.BYTES,
          writtenLength + length);
    }
  }

  private void scatterSlots(int page, byte[][] buffers, int[] valueStarts) {
    long[] slots = pages[page].getSlots();
    int[] outputs = targets.outputs()[page];
    int[] outputRows = targets.outputRows()[page];
    int slotWidth = width;
    for (int row = 0; row < outputs.length; row++) {
      int output = outputs[row];
      writeSlot(
          buffers[output],
          valueStarts[output] + outputRows[row] * slotWidth,
          slotWidth,
          slots[row]);
    }
  }

  private static void writeSlot(byte[] buffer, int offset, int width, long slot) {
    if (width == Long.BYTES) {
      Words.writeWord(buffer, offset, slot);
    } else if (width == Integer.BYTES) {
      Words.writeInt(buffer, offset, (int) slot);
    } else {
      // For one byte, the second store replaces the first.
      buffer[offset + width - 1] = (byte) (slot >> Byte.SIZE);
      buffer[offset] = (byte) slot;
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
        Words.writeInt(buffer, offset, Float.floatToIntBits((float) column.getDouble(row)));
      } else {
        Words.writeWord(buffer, offset, column.getLong(row));
        Words.writeWord(buffer, offset + Long.BYTES, column.getHighWord(row));
      }
    }
  }
}
