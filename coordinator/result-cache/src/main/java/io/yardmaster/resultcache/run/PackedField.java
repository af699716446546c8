package io.yardmaster.resultcache.run;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteArrayDataOutput;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.LittleEndian;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one column of {@link PackedRows}: the bits of each row that hold its difference
 * from the column's minimum. Values without a fixed width are indexes of a dictionary. Immutable.
 */
final class PackedField {
  private static final int OVERHEAD_BYTES = 64;

  /** {@code nullBit} of a column without NULL, or whose dictionary has it. */
  private static final int NO_NULL_BIT = -1;

  private final DataType type;
  private final long minimum;
  private final long maxValue;

  /** A factor of all values, which saves 20 bits of a time in whole seconds. */
  private final long unit;

  private final int width;

  // Positions within a row.
  private final int firstBit;
  private final int nullBit;

  private final @Nullable Vector dictionary;

  /** A field, and the vector of integers that {@link #writeValues} stores in it. */
  record Encoding(PackedField field, Vector codes) {}

  private PackedField(DataType type, Vector codes, @Nullable Vector dictionary, int freeBit) {
    this.type = type;
    this.dictionary = dictionary;
    long lowest = Long.MAX_VALUE;
    long highest = Long.MIN_VALUE;
    boolean hasNulls = false;
    boolean hasWholeSeconds = type.equals(Types.DATETIME);
    for (int row = 0; row < codes.size(); row++) {
      if (codes.isNull(row)) {
        hasNulls = true;
      } else {
        long code = codes.getLong(row);
        lowest = Math.min(lowest, code);
        highest = Math.max(highest, code);
        hasWholeSeconds = hasWholeSeconds && code % Dates.MICROS_PER_SECOND == 0;
      }
    }
    minimum = lowest;
    maxValue = dictionary == null ? highest : Long.MAX_VALUE;
    unit = hasWholeSeconds ? Dates.MICROS_PER_SECOND : 1;
    long maxDifference = highest < lowest ? 0 : Long.divideUnsigned(highest - lowest, unit);
    width = Long.SIZE - Long.numberOfLeadingZeros(maxDifference);
    nullBit = hasNulls ? freeBit : NO_NULL_BIT;
    int bit = hasNulls ? freeBit + 1 : freeBit;
    // A value must lie within the 8 bytes of one read.
    firstBit = bit % Byte.SIZE + width > Long.SIZE ? Math.ceilDiv(bit, Byte.SIZE) * Byte.SIZE : bit;
  }

  /** Reads what {@link #writeTo} wrote for {@code type}. */
  PackedField(ByteBuffer input, DataType type) {
    this.type = type;
    minimum = input.getLong();
    maxValue = input.getLong();
    unit = input.getLong();
    width = input.getInt();
    firstBit = input.getInt();
    nullBit = input.getInt();
    dictionary = input.get() == 0 ? null : PlainColumn.readFrom(input, type).values();
  }

  /** Returns the encoding of {@code values} in the bits from {@code freeBit} on. */
  static Encoding encodeValues(Vector values, int freeBit) {
    DataType type = values.getType();
    if (values.hasIntegerSlots() || Types.isFloatingPoint(type)) {
      return new Encoding(new PackedField(type, values, null, freeBit), values);
    }
    KeyNumbering numbering =
        KeyNumbering.create(List.of(type), List.of(Batch.of(values.size(), values)));
    int[] ids = numbering.ids().getFirst();
    long[] indexes = new long[ids.length];
    for (int row = 0; row < ids.length; row++) {
      indexes[row] = ids[row];
    }
    Vector codes = Vector.wrap(Types.BIGINT, indexes);
    return new Encoding(
        new PackedField(type, codes, numbering.keys().compact().getColumn(0), freeBit), codes);
  }

  void writeTo(ByteArrayDataOutput output) {
    output.writeLong(minimum);
    output.writeLong(maxValue);
    output.writeLong(unit);
    output.writeInt(width);
    output.writeInt(firstBit);
    output.writeInt(nullBit);
    output.writeBoolean(dictionary != null);
    if (dictionary != null) {
      new PlainColumn(dictionary).writeValues(output);
    }
  }

  int getEndBit() {
    return firstBit + width;
  }

  long getMaxValue() {
    return maxValue;
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES + (dictionary == null ? 0 : dictionary.getRetainedBytes());
  }

  /** Stores row {@code order[i]} of {@code codes} in row i of {@code bytes}, whose bits are 0. */
  void writeValues(Vector codes, int[] order, byte[] bytes, int rowBytes) {
    for (int row = 0; row < order.length; row++) {
      if (codes.isNull(order[row])) {
        bytes[row * rowBytes + (nullBit >>> 3)] |= (byte) (1 << (nullBit & 7));
      } else if (width > 0) {
        long difference = codes.getLong(order[row]) - minimum;
        long bits =
            unit == 1 ? difference : Long.divideUnsigned(difference, Dates.MICROS_PER_SECOND);
        int offset = row * rowBytes + (firstBit >>> 3);
        long word = LittleEndian.readLong(bytes, offset) | (bits << (firstBit & 7));
        LittleEndian.write(bytes, offset, Long.BYTES, word);
      }
    }
  }

  /** Returns the value of the row that starts at {@code offset}, or the minimum for NULL. */
  long readCode(byte[] bytes, int offset) {
    long word = LittleEndian.readLong(bytes, offset + (firstBit >>> 3)) >>> (firstBit & 7);
    return minimum + unit * (word & (width == Long.SIZE ? -1 : (1L << width) - 1));
  }

  /** Requires that the column has no dictionary. */
  boolean isNull(byte[] bytes, int offset) {
    return nullBit != NO_NULL_BIT && (bytes[offset + (nullBit >>> 3)] & (1 << (nullBit & 7))) != 0;
  }

  void appendValue(byte[] bytes, int offset, VectorBuilder output) {
    if (dictionary != null) {
      output.appendFrom(dictionary, (int) readCode(bytes, offset));
    } else if (isNull(bytes, offset)) {
      output.appendNull();
    } else {
      output.appendLong(readCode(bytes, offset));
    }
  }

  /** Requires a column of strings. */
  int getStringLength(byte[] bytes, int offset) {
    return requireNonNull(dictionary).getStringLength((int) readCode(bytes, offset));
  }

  /** Returns the values at the first {@code count} indexes of {@code rows}. */
  Vector readValues(byte[] bytes, int rowBytes, int[] rows, int count) {
    if (dictionary != null) {
      int[] ids = new int[count];
      for (int index = 0; index < count; index++) {
        ids[index] = (int) readCode(bytes, rows[index] * rowBytes);
      }
      return dictionary.select(ids, count);
    }
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = readCode(bytes, rows[index] * rowBytes);
    }
    Vector selected = Vector.wrap(type, values);
    if (nullBit == NO_NULL_BIT) {
      return selected;
    }
    int[] indexes = new int[count];
    for (int index = 0; index < count; index++) {
      indexes[index] = isNull(bytes, rows[index] * rowBytes) ? -1 : index;
    }
    return selected.selectOrNull(indexes, count);
  }
}
