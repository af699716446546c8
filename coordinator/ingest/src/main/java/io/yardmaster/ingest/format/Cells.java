package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * A <i>cell</i> is a {@code long} that describes one input value without an object: its kind, and
 * the offset and length of its UTF-8 in a byte array. The cell 0 is a missing value.
 */
public final class Cells {
  static final int MISSING = 0;
  static final int NULL = 1;

  /** A CSV value, a default, or the JSON text of a number, an object or an array. */
  static final int TEXT = 2;

  static final int JSON_STRING = 3;
  static final int JSON_TRUE = 4;
  static final int JSON_FALSE = 5;

  private static final int LENGTH_BITS = 28;

  static final long NULL_CELL = createCell(NULL, 0, 0);

  private Cells() {}

  static long createCell(int kind, int offset, int length) {
    return (long) offset << Integer.SIZE | kind << LENGTH_BITS | length;
  }

  static long addOffset(long cell, int displacement) {
    return cell + ((long) displacement << Integer.SIZE);
  }

  static int getKind(long cell) {
    return (int) cell >>> LENGTH_BITS;
  }

  /** Returns false for NULL and for a missing value, both of which have the length 0. */
  public static boolean hasValue(long cell) {
    return getKind(cell) > NULL;
  }

  /** Returns {@link #hasValue} as 1 or 0, without a branch. */
  static long getValidityBit(long cell) {
    return ((long) NULL - getKind(cell)) >>> (Long.SIZE - 1);
  }

  public static int getOffset(long cell) {
    return (int) (cell >>> Integer.SIZE);
  }

  public static int getLength(long cell) {
    return (int) cell & ((1 << LENGTH_BITS) - 1);
  }

  static @Nullable String decodeValue(long cell, byte[] bytes) {
    return hasValue(cell) ? new String(bytes, getOffset(cell), getLength(cell), UTF_8) : null;
  }
}
