package io.yardmaster.metadata.snapshot;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Syncs a large file as it grows. One fsync at its end would put hundreds of megabytes ahead of the
 * journal's writes to the same disk. The caller must still sync the end.
 */
final class SyncingOutputStream extends FileOutputStream {
  private static final int MAX_UNSYNCED_BYTES = 4 << 20;

  private long unsyncedBytes;

  SyncingOutputStream(Path file) throws IOException {
    super(file.toFile());
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    super.write(bytes, offset, length);
    unsyncedBytes += length;
    if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
      getFD().sync();
      unsyncedBytes = 0;
    }
  }
}
