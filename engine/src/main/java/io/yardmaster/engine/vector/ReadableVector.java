package io.yardmaster.engine.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Decimals;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Values;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column, either complete ({@link Vector}) or growing ({@link VectorBuilder}).
 *
 * <p>Every type has the same layout, one 64-bit <i>slot</i> a row. Selecting, joining and sorting
 * therefore need one loop for all types, and every accessor is a final method that the C1 compiler
 * inlines without type profiles. A slot holds:
 *
 * <ul>
 *   <li>BOOLEAN, the integer kinds, DATE, DATETIME: the integer of the batch encoding;
 *   <li>FLOAT, DOUBLE: the bits of a double;
 *   <li>DECIMAL: the low word of the unscaled value. High words are stored only once some value
 *       needs them, so DECIMAL(38) costs no more than BIGINT on ordinary data;
 *   <li>STRING: an offset (high half) and a length (low half) in a byte array that vectors share;
 *   <li>NULL: zero.
 * </ul>
 */
public abstract sealed class ReadableVector permits Vector, VectorBuilder {
  static final byte[] NO_BYTES = {};

  final DataType type;
  final TypeKind kind;
  int size;
  long[] slots;
  boolean @Nullable [] nulls;
  long @Nullable [] highWords;
  byte[] bytes = NO_BYTES;

  ReadableVector(DataType type, int size, long[] slots) {
    this.type = type;
    this.kind = type.getKind();
    this.size = size;
    this.slots = slots;
  }

  public final DataType getType() {
    return type;
  }

  public final int size() {
    return size;
  }

  /** Returns the backing array, which may be longer than {@link #size}. Do not modify it. */
  public final long[] getSlots() {
    return slots;
  }

  /** Returns false only if no row is NULL. */
  public final boolean mayHaveNulls() {
    return nulls != null;
  }

  /** Returns true if the slots, as signed integers, are the values and have their order. */
  public final boolean hasIntegerSlots() {
    return highWords == null && kind != TypeKind.STRING && !isFloatingPoint();
  }

  public final boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  /** Returns true if a BOOLEAN is TRUE, and false if it is FALSE or NULL. */
  public final boolean getBoolean(int row) {
    return slots[row] != 0;
  }

  /** Returns the slot: an integer, days, microseconds, or the low word of a DECIMAL. */
  public final long getLong(int row) {
    return slots[row];
  }

  public final double getDouble(int row) {
    return Double.longBitsToDouble(slots[row]);
  }

  /** Returns bits 64 to 127 of an integer or of the unscaled value of a DECIMAL. */
  public final long getHighWord(int row) {
    return highWords == null ? slots[row] >> 63 : highWords[row];
  }

  /** Returns a DECIMAL or an integer. */
  public final BigDecimal getDecimal(int row) {
    return Decimals.toBigDecimal(getHighWord(row), slots[row], type.getScale());
  }

  /** Returns a DATETIME, or a DATE at midnight, in microseconds since 1970. */
  public final long getMicros(int row) {
    return kind == TypeKind.DATE ? slots[row] * Dates.MICROS_PER_DAY : slots[row];
  }

  public final String getString(int row) {
    return new String(bytes, getStringOffset(row), getStringLength(row), UTF_8);
  }

  /** Returns the array that holds the UTF-8 of every row. Do not modify it. */
  public final byte[] getStringBytes() {
    return bytes;
  }

  public final int getStringOffset(int row) {
    return (int) (slots[row] >>> 32);
  }

  public final int getStringLength(int row) {
    return (int) slots[row];
  }

  /** Returns the value as the object that {@link Values} describes. */
  public final @Nullable Object getObject(int row) {
    if (isNull(row)) {
      return null;
    }
    return switch (kind) {
      case FLOAT, DOUBLE -> getDouble(row);
      case DECIMAL -> getDecimal(row);
      case STRING -> getString(row);
      default -> Values.fromLong(slots[row], kind);
    };
  }

  /** Returns the value's text form, or null for NULL. */
  public final @Nullable String getText(int row) {
    Object value = getObject(row);
    return value == null ? null : TextCodec.format(value, type);
  }

  /** Compares two values of the same type, neither of which is NULL. */
  public final int compareValues(int row, ReadableVector other, int otherRow) {
    if (kind == TypeKind.STRING) {
      int start = getStringOffset(row);
      int otherStart = other.getStringOffset(otherRow);
      return Arrays.compareUnsigned(
          bytes,
          start,
          start + getStringLength(row),
          other.bytes,
          otherStart,
          otherStart + other.getStringLength(otherRow));
    }
    if (isFloatingPoint()) {
      return Values.compareDoubles(getDouble(row), other.getDouble(otherRow));
    }
    if (highWords == null && other.highWords == null) {
      return Long.compare(slots[row], other.slots[otherRow]);
    }
    int comparison = Long.compare(getHighWord(row), other.getHighWord(otherRow));
    return comparison != 0 ? comparison : Long.compareUnsigned(slots[row], other.slots[otherRow]);
  }

  /** Compares two values of the same type with SQL's {@code <=>}: NULL equals NULL. */
  public final boolean isEqual(int row, ReadableVector other, int otherRow) {
    if (isNull(row) != other.isNull(otherRow)) {
      return false;
    }
    if (kind == TypeKind.STRING) {
      return isEqualString(row, other, otherRow);
    }
    if (slots[row] == other.slots[otherRow]) {
      return getHighWord(row) == other.getHighWord(otherRow);
    }
    return isFloatingPoint() && getNormalizedSlot(row) == other.getNormalizedSlot(otherRow);
  }

  /** Returns the size of the arrays that this vector keeps reachable. */
  public final long getRetainedBytes() {
    return (long) Long.BYTES * slots.length
        + (highWords == null ? 0 : (long) Long.BYTES * highWords.length)
        + (nulls == null ? 0 : nulls.length)
        + bytes.length;
  }

  /** Returns the bytes that a copy of the strings would take, or 0 for another type. */
  public final long sumStringLengths() {
    long byteCount = 0;
    for (int row = 0; kind == TypeKind.STRING && row < size; row++) {
      byteCount += getStringLength(row);
    }
    return byteCount;
  }

  final boolean isFloatingPoint() {
    return kind == TypeKind.DOUBLE || kind == TypeKind.FLOAT;
  }

  /** Returns the slot of a FLOAT or DOUBLE with one representation for zero and one for NaN. */
  final long getNormalizedSlot(int row) {
    return Double.doubleToLongBits(getDouble(row) + 0.0);
  }

  static long toStringSlot(int offset, int length) {
    return ((long) offset << 32) | length;
  }

  /** Compares eight bytes at a time: for short keys, {@link Arrays#equals} costs more in checks. */
  final boolean isEqualString(int row, ReadableVector other, int otherRow) {
    int length = getStringLength(row);
    if (length != other.getStringLength(otherRow)) {
      return false;
    }
    int position = getStringOffset(row);
    int otherPosition = other.getStringOffset(otherRow);
    for (; length >= Long.BYTES; length -= Long.BYTES) {
      if (LittleEndian.readLong(bytes, position)
          != LittleEndian.readLong(other.bytes, otherPosition)) {
        return false;
      }
      position += Long.BYTES;
      otherPosition += Long.BYTES;
    }
    return LittleEndian.readPartialLong(bytes, position, length)
        == LittleEndian.readPartialLong(other.bytes, otherPosition, length);
  }
}
