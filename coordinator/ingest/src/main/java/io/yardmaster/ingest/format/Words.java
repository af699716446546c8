package io.yardmaster.ingest.format;

import io.yardmaster.engine.vector.LittleEndian;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Examines eight bytes at a time, as the lanes of a little-endian {@code long} (SWAR). A <i>lane
 * mask</i> has the high bit of each matching byte set, and no other bit.
 */
public final class Words {
  /** Each array of input has this many bytes after its content, so that a read may pass the end. */
  static final int PADDING_BYTES = 72;

  public static final long LOW_BITS = 0x0101010101010101L;
  public static final long HIGH_BITS = 0x8080808080808080L;
  public static final long ZERO_DIGITS = LOW_BITS * '0';

  // All callers of LittleEndian.write share one profile, so C2 does not inline its rarer widths.
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  public static long readWord(byte[] bytes, int offset) {
    return LittleEndian.readLong(bytes, offset);
  }

  public static void writeWord(byte[] bytes, int offset, long word) {
    LONGS.set(bytes, offset, word);
  }

  public static void writeInt(byte[] bytes, int offset, int value) {
    INTS.set(bytes, offset, value);
  }

  static long repeatByte(int value) {
    return LOW_BITS * (value & 0xFF);
  }

  /** Returns the lane mask of the bytes that are equal in both words. */
  static long matchEqual(long word, long other) {
    return matchBelow(word ^ other, 1);
  }

  /** Like {@link #matchEqual} and cheaper, but lanes after the first match are arbitrary. */
  static long matchFirstEqual(long word, long other) {
    long difference = word ^ other;
    return (difference - LOW_BITS) & ~difference & HIGH_BITS;
  }

  /** Returns the lane mask of the unsigned bytes below {@code bound}, which is 1 to 128. */
  public static long matchBelow(long word, int bound) {
    return ~(((word & ~HIGH_BITS) + repeatByte(0x80 - bound)) | word) & HIGH_BITS;
  }

  /** Returns the index of the first byte in {@code laneMask}, or 8 if it is empty. */
  public static int findFirstLane(long laneMask) {
    return Long.numberOfTrailingZeros(laneMask) >>> 3;
  }

  /** Returns the index of the first byte from {@code start} that is no digit, or {@code end}. */
  public static int skipDigits(byte[] bytes, int start, int end) {
    for (int index = start; index < end; index += Long.BYTES) {
      long others = matchBelow(readWord(bytes, index) ^ ZERO_DIGITS, 10) ^ HIGH_BITS;
      if (others != 0) {
        return Math.min(index + findFirstLane(others), end);
      }
    }
    return end;
  }

  /** Returns the index of the first such byte from {@code start}, or {@code end}. */
  static int findHighBit(byte[] bytes, int start, int end, boolean isSet) {
    long inversion = isSet ? 0 : HIGH_BITS;
    for (int index = start; index < end; index += Long.BYTES) {
      long lanes = (readWord(bytes, index) ^ inversion) & HIGH_BITS;
      if (lanes != 0) {
        return Math.min(index + findFirstLane(lanes), end);
      }
    }
    return end;
  }

  /** Returns a bit for each of the 64 bytes from {@code offset} that {@code pattern} repeats. */
  static long matchBlock(byte[] bytes, int offset, long pattern) {
    long bits = 0;
    for (int index = 0; index < Long.SIZE; index += Long.BYTES) {
      // The product has the high bit of each lane in its top byte.
      long lanes = matchEqual(readWord(bytes, offset + index), pattern);
      bits |= (lanes * 0x0002040810204081L) >>> 56 << index;
    }
    return bits;
  }

  /** Returns a mask of the first {@code byteCount} lanes, which may be more than eight. */
  public static long maskBytes(int byteCount) {
    return byteCount >= Long.BYTES ? -1 : (1L << (byteCount << 3)) - 1;
  }
}
