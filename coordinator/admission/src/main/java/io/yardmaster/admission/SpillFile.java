package io.yardmaster.admission;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** A temporary append-only file in the {@link SpillSpace}. Confined to one thread. */
public final class SpillFile implements AutoCloseable {
  /** The location of the bytes of one {@link #appendBytes} call. */
  public record Extent(long offset, int length) {}

  private final FileChannel channel;
  private final SpillSpace.QueryFiles owner;
  private long sizeBytes;

  SpillFile(FileChannel channel, SpillSpace.QueryFiles owner) {
    this.channel = channel;
    this.owner = owner;
  }

  public Extent appendBytes(byte[] bytes) {
    owner.reserveBytes(bytes.length);
    Extent extent = new Extent(sizeBytes, bytes.length);
    sizeBytes += bytes.length;
    try {
      for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
        channel.write(buffer);
      }
    } catch (IOException e) {
      throw owner.translateFailure(e);
    }
    return extent;
  }

  public byte[] readBytes(Extent extent) {
    byte[] bytes = new byte[extent.length()];
    try {
      for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
        if (channel.read(buffer, extent.offset() + buffer.position()) < 0) {
          throw new EOFException("The file ends within " + extent);
        }
      }
    } catch (IOException e) {
      throw owner.translateFailure(e);
    }
    return bytes;
  }

  /** Deletes the file. Idempotent. */
  @Override
  public void close() {
    owner.releaseBytes(sizeBytes);
    sizeBytes = 0;
    try {
      channel.close();
    } catch (IOException _) {
      // The descriptor is released even then, and the contents are no longer needed.
    }
  }
}
