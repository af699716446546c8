package io.yardmaster.server.load;

import io.yardmaster.ingest.stream.LoadBody;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a body to a temporary file while it is read, so that each stream starts at its beginning.
 */
final class SpooledLoadBody implements LoadBody, Closeable {
  private static final Logger logger = LoggerFactory.getLogger(SpooledLoadBody.class);

  private final LoadBody source;
  private final Semaphore freeBytes;
  private @Nullable FileChannel file;
  private int spooledBytes;
  private boolean repeatable = true;

  /** {@code freeBytes} bounds the files of all bodies together. */
  SpooledLoadBody(LoadBody source, Semaphore freeBytes) {
    this.source = source;
    this.freeBytes = freeBytes;
  }

  /** Returns false once a byte could not be copied. The open stream is not affected by that. */
  boolean isRepeatable() {
    return repeatable;
  }

  @Override
  public InputStream openStream(Duration timeout, Runnable stallListener) {
    InputStream unread = source.openStream(timeout, stallListener);
    return new InputStream() {
      private long position;

      @Override
      public int read() throws IOException {
        byte[] oneByte = readNBytes(1);
        return oneByte.length == 0 ? -1 : Byte.toUnsignedInt(oneByte[0]);
      }

      @Override
      public int read(byte[] destination, int offset, int length) throws IOException {
        int byteCount;
        if (position < spooledBytes) {
          byteCount = openFile().read(ByteBuffer.wrap(destination, offset, length), position);
        } else {
          byteCount = unread.read(destination, offset, length);
          if (byteCount > 0 && repeatable) {
            repeatable = tryAppend(ByteBuffer.wrap(destination, offset, byteCount));
          }
        }
        position += Math.max(0, byteCount);
        return byteCount;
      }
    };
  }

  @Override
  public long estimateLength() {
    return source.estimateLength();
  }

  @Override
  public void close() throws IOException {
    freeBytes.release(spooledBytes);
    if (file != null) {
      file.close();
    }
  }

  private boolean tryAppend(ByteBuffer bytes) {
    if (!freeBytes.tryAcquire(bytes.remaining())) {
      return false;
    }
    spooledBytes += bytes.remaining();
    try {
      while (bytes.hasRemaining()) {
        openFile().write(bytes);
      }
      return true;
    } catch (IOException e) {
      logger.warn("Cannot copy a load's body to java.io.tmpdir", e);
      return false;
    }
  }

  private FileChannel openFile() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("yardmaster-load-", ""),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return file;
  }
}
