package io.yardmaster.storagenode.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** CRC-32C, which the processor computes in hardware. */
public final class Checksums {
  private Checksums() {}

  public static int computeChecksum(byte[] bytes) {
    return computeChecksum(bytes, 0, bytes.length);
  }

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Returns {@code payload} followed by its checksum. */
  public static byte[] appendChecksum(byte[] payload) {
    // The complement makes a zeroed range invalid even where the payload is empty.
    return ByteBuffer.allocate(payload.length + Integer.BYTES)
        .put(payload)
        .putInt(~computeChecksum(payload))
        .array();
  }

  /** The inverse of {@link #appendChecksum}. {@code description} names the bytes in an error. */
  public static byte[] removeChecksum(byte[] bytes, String description) {
    int length = bytes.length - Integer.BYTES;
    if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != ~computeChecksum(bytes, 0, length)) {
      throw new DamagedDataException("Checksum mismatch in " + description);
    }
    return Arrays.copyOf(bytes, length);
  }
}
