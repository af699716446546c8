package io.yardmaster.engine.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A column that grows. It copies the strings that it is given, so it keeps no source reachable.
 * Callers pass values within the range of its type. Not thread-safe.
 */
public final class VectorBuilder extends ReadableVector {
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;
  private static final int BOUNDED_BYTE_COUNT = 4 * Types.MAX_STRING_BYTES;

  private final int maxByteCount;
  private int byteCount;

  /** The part of {@link #byteCount} that belongs to replaced or removed strings. */
  private int garbageByteCount;

  public VectorBuilder(DataType type, int initialCapacity) {
    this(type, initialCapacity, MAX_ARRAY_LENGTH);
  }

  private VectorBuilder(DataType type, int initialCapacity, int maxByteCount) {
    super(type, 0, new long[initialCapacity]);
    this.maxByteCount = maxByteCount;
  }

  /**
   * Returns a builder for the result of a function. A function can turn a small batch into
   * gigabytes, so this builder throws {@link VectorTooLargeException} beyond 4 MiB of strings, and
   * the expression is then evaluated on fewer rows at a time.
   */
  public static VectorBuilder createBounded(DataType type, int initialCapacity) {
    return new VectorBuilder(type, initialCapacity, BOUNDED_BYTE_COUNT);
  }

  public void appendNull() {
    appendLong(0);
    setNull(size - 1);
  }

  public void appendBoolean(boolean value) {
    appendLong(value ? 1 : 0);
  }

  /** Appends an integer, days, microseconds, or an unscaled DECIMAL. */
  public void appendLong(long value) {
    reserveRows(1);
    if (highWords != null) {
      highWords[size] = value >> 63;
    }
    slots[size++] = value;
  }

  public void appendDouble(double value) {
    appendLong(Double.doubleToRawLongBits(kind == TypeKind.FLOAT ? (float) value : value));
  }

  /** Appends the 128-bit unscaled value of a DECIMAL. */
  public void appendDecimal(long highWord, long lowWord) {
    appendLong(lowWord);
    setHighWord(size - 1, highWord);
  }

  /** Appends a value that needs no rounding for the type's scale. */
  public void appendDecimal(BigDecimal value) {
    BigInteger unscaled = value.setScale(type.getScale(), RoundingMode.UNNECESSARY).unscaledValue();
    appendDecimal(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue());
  }

  public void appendString(String value) {
    byte[] utf8 = value.getBytes(UTF_8);
    appendString(utf8, 0, utf8.length);
  }

  /** Appends well-formed UTF-8. Throws EVALUATION_ERROR above 1 MiB. */
  public void appendString(byte[] utf8, int offset, int length) {
    checkStringLength(length);
    appendLong(toStringSlot(copyBytes(utf8, offset, length), length));
  }

  /** Appends one of the objects that {@link Values} describes. */
  public void appendObject(@Nullable Object value) {
    switch (value) {
      case null -> appendNull();
      case String text -> appendString(text);
      case Double number -> appendDouble(number);
      case BigDecimal number -> appendDecimal(number);
      default -> appendLong(Values.toLong(value));
    }
  }

  /** Appends one value of a vector of the same type. */
  public void appendFrom(ReadableVector source, int sourceRow) {
    appendLong(0);
    setFrom(size - 1, source, sourceRow);
  }

  /** Appends all the values of a vector of the same type. */
  public void appendAll(Vector source) {
    reserveRows(source.size);
    if (kind != TypeKind.STRING
        && source.nulls == null
        && source.highWords == null
        && highWords == null) {
      System.arraycopy(source.slots, 0, slots, size, source.size);
      size += source.size;
      return;
    }
    for (int row = 0; row < source.size; row++) {
      appendFrom(source, row);
    }
  }

  /** Replaces the value of {@code row} with one of a vector of the same type. */
  public void setFrom(int row, ReadableVector source, int sourceRow) {
    long slot = source.slots[sourceRow];
    long highWord = source.getHighWord(sourceRow);
    if (kind == TypeKind.STRING) {
      int length = source.getStringLength(sourceRow);
      slot =
          toStringSlot(copyBytes(source.bytes, source.getStringOffset(sourceRow), length), length);
      garbageByteCount += getStringLength(row);
    }
    slots[row] = slot;
    setHighWord(row, highWord);
    if (source.isNull(sourceRow)) {
      setNull(row);
    } else if (nulls != null) {
      nulls[row] = false;
    }
  }

  /** Removes the rows from {@code newSize} on, if there are any. */
  public void truncate(int newSize) {
    while (size > newSize) {
      size--;
      if (kind == TypeKind.STRING) {
        garbageByteCount += getStringLength(size);
      }
      if (nulls != null) {
        nulls[size] = false;
      }
    }
  }

  /** Returns the rows so far without copying them. Afterwards rows may only be appended. */
  public Vector build() {
    return new Vector(type, size, slots, nulls, highWords, bytes);
  }

  /** Throws EVALUATION_ERROR if a string of {@code byteCount} bytes is too long to be a value. */
  public static void checkStringLength(long byteCount) {
    if (byteCount > Types.MAX_STRING_BYTES) {
      throw EngineException.evaluationError(
          "A string of at least %d bytes exceeds the limit of %d"
              .formatted(byteCount, Types.MAX_STRING_BYTES));
    }
  }

  void reserveRows(int count) {
    if (count > slots.length - size) {
      growRows(count);
    }
  }

  void setNull(int row) {
    if (nulls == null) {
      nulls = new boolean[slots.length];
    }
    nulls[row] = true;
    slots[row] = 0;
    setHighWord(row, 0);
  }

  /** Copies string data into this vector and returns its offset. */
  int copyBytes(byte[] source, int offset, int length) {
    if (length > bytes.length - byteCount) {
      growBytes(length);
    }
    System.arraycopy(source, offset, bytes, byteCount, length);
    byteCount += length;
    return byteCount - length;
  }

  private void setHighWord(int row, long highWord) {
    if (highWords == null) {
      if (highWord == slots[row] >> 63) {
        return;
      }
      highWords = new long[slots.length];
      for (int index = 0; index < size; index++) {
        highWords[index] = slots[index] >> 63;
      }
    }
    highWords[row] = highWord;
  }

  private void growRows(int count) {
    int capacity = getGrownCapacity(size, Math.addExact(size, count), MAX_ARRAY_LENGTH);
    slots = Arrays.copyOf(slots, capacity);
    if (nulls != null) {
      nulls = Arrays.copyOf(nulls, capacity);
    }
    if (highWords != null) {
      highWords = Arrays.copyOf(highWords, capacity);
    }
  }

  private void growBytes(int length) {
    // Dropping garbage visits every row, so it must free more bytes than there are rows.
    boolean dropGarbage = garbageByteCount > size;
    int keptByteCount = dropGarbage ? byteCount - garbageByteCount : byteCount;
    if (length > maxByteCount - keptByteCount) {
      throw new VectorTooLargeException((long) keptByteCount + length, maxByteCount);
    }
    int capacity = getGrownCapacity(keptByteCount, keptByteCount + length, maxByteCount);
    if (!dropGarbage) {
      bytes = Arrays.copyOf(bytes, capacity);
      return;
    }
    byte[] oldBytes = bytes;
    bytes = new byte[capacity];
    byteCount = 0;
    garbageByteCount = 0;
    for (int row = 0; row < size; row++) {
      int rowLength = getStringLength(row);
      slots[row] =
          rowLength == 0
              ? 0
              : toStringSlot(copyBytes(oldBytes, getStringOffset(row), rowLength), rowLength);
    }
  }

  /** Grows by half, not double: memory is accounted only after it has been allocated. */
  private static int getGrownCapacity(int used, int required, int maximum) {
    return Math.clamp(used + used / 2L + 16, required, maximum);
  }
}
