package io.yardmaster.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands a request body from the connection's thread to the route's thread through a bounded buffer.
 * A body that is cut short ends in an {@link IOException}, never in a normal end of stream.
 */
public final class RequestBody extends InputStream {
  /** The connection stops reading from its socket while this many bytes are unread. */
  static final int MAX_BUFFERED_BYTES = 64 * 1024;

  private final ByteBuf buffer = Unpooled.buffer(0);
  private final Runnable resumeReading;
  private final long startNanos = System.nanoTime();
  private Duration timeout = Duration.ofMinutes(1);
  private boolean complete;
  private @Nullable String failure;

  RequestBody(Runnable resumeReading) {
    this.resumeReading = resumeReading;
  }

  /** Sets the time, from the start of the request, within which the whole body must arrive. */
  public synchronized void setTimeout(Duration timeout) {
    this.timeout = timeout;
  }

  /** Reads the whole body as UTF-8. */
  public String readText(int maxBytes) throws IOException {
    byte[] bytes = readNBytes(maxBytes + 1);
    if (bytes.length > maxBytes) {
      throw new IOException("The request body exceeds maxBytes=" + maxBytes);
    }
    return new String(bytes, UTF_8);
  }

  @Override
  public int read() throws IOException {
    byte[] oneByte = new byte[1];
    return read(oneByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(oneByte[0]);
  }

  @Override
  public synchronized int read(byte[] destination, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    awaitInput();
    if (!buffer.isReadable()) {
      return -1;
    }
    boolean wasFull = isFull();
    int byteCount = Math.min(length, buffer.readableBytes());
    buffer.readBytes(destination, offset, byteCount);
    if (wasFull && !isFull()) {
      resumeReading.run();
    }
    return byteCount;
  }

  private void awaitInput() throws IOException {
    while (failure == null && !complete && !buffer.isReadable()) {
      long remainingNanos = timeout.toNanos() - (System.nanoTime() - startNanos);
      if (remainingNanos <= 0) {
        fail("The request body did not end within timeout=%d s".formatted(timeout.toSeconds()));
        break;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while reading the request body");
      }
    }
    if (failure != null) {
      throw new IOException(failure);
    }
  }

  synchronized void append(ByteBuf content, boolean last) {
    if (failure == null) {
      buffer.discardReadBytes().writeBytes(content);
    }
    complete = last;
    notifyAll();
  }

  /** Discards the buffered and all later bytes, and makes reads fail with {@code message}. */
  synchronized void fail(String message) {
    failure = message;
    buffer.clear();
    notifyAll();
  }

  synchronized boolean isFull() {
    return buffer.readableBytes() >= MAX_BUFFERED_BYTES;
  }

  synchronized boolean isComplete() {
    return complete;
  }
}
