package io.yardmaster.storagenode.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The address up to which the log is known to be synced. Without it, a damaged last entry could not
 * be told from a torn one, and an acknowledged change would be dropped silently (T3).
 *
 * <p>It is stored through a memory mapping and never synced, so it costs no system call. It
 * survives the death of the process. After a power loss it may be too low, but it is never too
 * high.
 */
final class SyncWatermark {
  /** Each slot holds the address and its complement. One is intact if the other is half written. */
  private static final int SLOT_BYTES = 2 * Long.BYTES;

  private static final int FILE_BYTES = 2 * SLOT_BYTES;

  private final Path path;
  private final ByteBuffer slots;

  SyncWatermark(Path path) throws IOException {
    this.path = path;
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      slots = file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    }
  }

  static byte[] createInitialContents() {
    ByteBuffer contents = ByteBuffer.allocate(FILE_BYTES);
    writeSlots(contents, LogAddress.FIRST);
    return contents.array();
  }

  long getAddress() {
    for (int offset = 0; offset < FILE_BYTES; offset += SLOT_BYTES) {
      if (slots.getLong(offset) == ~slots.getLong(offset + Long.BYTES)) {
        return slots.getLong(offset);
      }
    }
    throw new DamagedDataException("No valid address in " + path);
  }

  void setAddress(long address) {
    writeSlots(slots, address);
  }

  private static void writeSlots(ByteBuffer slots, long address) {
    for (int offset = 0; offset < FILE_BYTES; offset += SLOT_BYTES) {
      slots.putLong(offset, address).putLong(offset + Long.BYTES, ~address);
    }
  }
}
