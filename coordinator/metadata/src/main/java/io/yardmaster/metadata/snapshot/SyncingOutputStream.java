package io.yardmaster.metadata.snapshot;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Syncs a large file as it grows. One fsync at its end would put hundreds of megabytes ahead of the
 * journal's writes to the same disk. The caller must still sync the end.
 */
final class SyncingOutputStream extends FilterOutputStream {
  private static final int MAX_UNSYNCED_BYTES = 4 << 20;

  private final FileChannel channel;
  private long unsyncedBytes;

  SyncingOutputStream(Path file) throws IOException {
    this(FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE));
  }

  private SyncingOutputStream(FileChannel channel) {
    super(Channels.newOutputStream(channel));
    this.channel = channel;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    out.write(bytes, offset, length);
    unsyncedBytes += length;
    if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
      channel.force(/* metaData= */ true);
      unsyncedBytes = 0;
    }
  }
}
