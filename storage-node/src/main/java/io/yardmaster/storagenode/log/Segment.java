package io.yardmaster.storagenode.log;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * One file of the log. Any thread may read it, and one at a time may write. An interrupt would
 * close the channel for all of them, so the node never interrupts a thread.
 */
final class Segment implements Closeable {
  /**
   * The file is extended with zeros in steps of this size, because an fsync that changes neither
   * the size nor the allocation of a file needs no write to the file system's metadata.
   */
  private static final int EXTENSION_BYTES = 128 << 10;

  private final FileChannel file;
  private volatile long sizeBytes;

  Segment(Path path) throws IOException {
    file =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    sizeBytes = file.size();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void read(int offset, byte[] target, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(target, 0, length);
    while (buffer.hasRemaining()) {
      if (file.read(buffer, (long) offset + buffer.position()) < 0) {
        throw new EOFException("The segment has only %d bytes".formatted(file.size()));
      }
    }
  }

  /** Returns the offset after the written bytes. */
  long write(ByteBuffer bytes, long offset) throws IOException {
    long position = offset;
    while (bytes.hasRemaining()) {
      position += file.write(bytes, position);
    }
    return position;
  }

  /** Makes the writes durable, the last of which ended at {@code endOffset}. */
  void sync(long endOffset) throws IOException {
    if (endOffset > sizeBytes) {
      sizeBytes = write(ByteBuffer.allocate(Math.floorMod(-endOffset, EXTENSION_BYTES)), endOffset);
    }
    file.force(false);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
