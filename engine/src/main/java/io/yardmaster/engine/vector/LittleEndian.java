package io.yardmaster.engine.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes little-endian integers in byte arrays. */
public final class LittleEndian {
  private static final VarHandle SHORTS = createView(short[].class);
  private static final VarHandle INTS = createView(int[].class);
  private static final VarHandle LONGS = createView(long[].class);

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

  /** Writes the low {@code width} (1, 2, 4 or 8) bytes of {@code value}. */
  public static void write(byte[] bytes, int offset, int width, long value) {
    switch (width) {
      case 1 -> bytes[offset] = (byte) value;
      case 2 -> SHORTS.set(bytes, offset, (short) value);
      case 4 -> INTS.set(bytes, offset, (int) value);
      default -> LONGS.set(bytes, offset, value);
    }
  }

  private static VarHandle createView(Class<?> arrayClass) {
    return MethodHandles.byteArrayViewVarHandle(arrayClass, ByteOrder.LITTLE_ENDIAN);
  }
}
