package io.yardmaster.engine.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes little-endian integers in byte arrays. */
public final class LittleEndian {
  private static final VarHandle SHORTS = createView(short[].class);
  private static final VarHandle INTS = createView(int[].class);
  private static final VarHandle LONGS = createView(long[].class);

  static {
    // Links every call site. C1 cannot inline one that has not run yet, and never recompiles the
    // caller.
    byte[] bytes = new byte[Long.BYTES];
    write(bytes, 0, Short.BYTES, readShort(bytes, 0));
    write(bytes, 0, Integer.BYTES, readInt(bytes, 0));
    write(bytes, 0, Long.BYTES, readLong(bytes, 0));
  }

  private LittleEndian() {}

  public static short readShort(byte[] bytes, int offset) {
    return (short) SHORTS.get(bytes, offset);
  }

  public static int readInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  public static long readLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  /** Reads 0 to 7 bytes as an unsigned integer. Small enough for the C1 compiler to inline. */
  static long readPartialLong(byte[] bytes, int offset, int length) {
    return readPaddedLong(bytes, offset) & ~(-1L << (length * Byte.SIZE));
  }

  /** Writes the low {@code width} (1, 2, 4 or 8) bytes of {@code value}. */
  public static void write(byte[] bytes, int offset, int width, long value) {
    switch (width) {
      case 1 -> bytes[offset] = (byte) value;
      case 2 -> SHORTS.set(bytes, offset, (short) value);
      case 4 -> INTS.set(bytes, offset, (int) value);
      default -> LONGS.set(bytes, offset, value);
    }
  }

  private static long readPaddedLong(byte[] bytes, int offset) {
    return offset <= bytes.length - Long.BYTES
        ? readLong(bytes, offset)
        : readLastBytes(bytes, offset);
  }

  private static long readLastBytes(byte[] bytes, int offset) {
    long value = 0;
    for (int index = bytes.length - 1; index >= offset; index--) {
      value = (value << Byte.SIZE) | (bytes[index] & 0xFF);
    }
    return value;
  }

  private static VarHandle createView(Class<?> arrayClass) {
    return MethodHandles.byteArrayViewVarHandle(arrayClass, ByteOrder.LITTLE_ENDIAN);
  }
}
