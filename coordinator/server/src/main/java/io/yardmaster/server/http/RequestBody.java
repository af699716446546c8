package io.yardmaster.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.netty.buffer.ByteBuf;
import io.yardmaster.admission.RequestControl;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands a request body from the connection's thread to the route's thread through a bounded buffer.
 * A body that is cut short ends in an {@link IOException}, never in a normal end of stream.
 */
public final class RequestBody extends InputStream {
  /** The connection stops reading from its socket once this many bytes are unread, by default. */
  static final int MAX_BUFFERED_BYTES = 64 * 1024;

  /** Smaller content is copied, because it may keep a whole receive buffer reachable. */
  private static final int MIN_RETAINED_BYTES = MAX_BUFFERED_BYTES / 2;

  private static final long STALL_NANOS = Duration.ofMillis(200).toNanos();

  private final Runnable resumeReading;
  private final long startNanos = System.nanoTime();

  /** Outside the heap, because they fill before admission knows the request. None is empty. */
  private final Deque<ByteBuf> buffers = new ArrayDeque<>(1);

  /** Whether the last of {@link #buffers} is a copy, to which content can be appended. */
  private boolean endsWithCopy;

  private long receivedBytes;
  private int unreadBytes;
  private int maxUnreadBytes = MAX_BUFFERED_BYTES;
  private boolean isFull;

  private Duration timeout = Duration.ofMinutes(1);
  private volatile Runnable stallListener = () -> {};
  private long estimatedLength;
  private boolean complete;
  private boolean senderClosed;
  private @Nullable String failure;

  /** {@code contentLength} is 0 for a chunked body. */
  RequestBody(long contentLength, Runnable resumeReading) {
    estimatedLength = contentLength;
    this.resumeReading = resumeReading;
  }

  /**
   * Returns the Content-Length. For a chunked body it returns 0, and {@link Long#MAX_VALUE} once
   * the sender has filled the buffer.
   */
  public synchronized long estimateLength() {
    return estimatedLength;
  }

  public synchronized long countReceivedBytes() {
    return receivedBytes;
  }

  /** Sets the time, from the start of the request, within which the whole body must arrive. */
  public synchronized void setTimeout(Duration timeout) {
    this.timeout = timeout;
  }

  /**
   * Lets the connection buffer {@code byteCount} more bytes, so that both threads wake less often.
   * They can keep twice as much memory reachable, for which the caller must account.
   */
  public synchronized void setReadAhead(int byteCount) {
    maxUnreadBytes = MAX_BUFFERED_BYTES + byteCount;
  }

  /** {@code listener} runs on the reading thread when a read has waited long for the sender. */
  public void setStallListener(Runnable listener) {
    stallListener = listener;
  }

  /** Waits for up to {@code delay}, and returns whether the sender has closed its connection. */
  public synchronized boolean awaitSenderClose(Duration delay) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + delay.toNanos();
    while (!senderClosed && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return senderClosed;
  }

  /** Reads the whole body as UTF-8. */
  public String readText(int maxBytes) throws IOException {
    byte[] bytes = readNBytes(maxBytes + 1);
    if (bytes.length > maxBytes) {
      throw new IOException("The request body exceeds maxBytes=" + maxBytes);
    }
    if (!Utf8.isWellFormed(bytes)) {
      throw new IOException("The request body is not valid UTF-8");
    }
    return new String(bytes, UTF_8);
  }

  @Override
  public int read() throws IOException {
    byte[] oneByte = new byte[1];
    return read(oneByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(oneByte[0]);
  }

  @Override
  public int read(byte[] destination, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!awaitInput(STALL_NANOS)) {
      // Without the lock, because the listener may block, and the connection's thread must not.
      stallListener.run();
      var _ = awaitInput(Long.MAX_VALUE);
    }
    return readBuffer(destination, offset, length);
  }

  private synchronized int readBuffer(byte[] destination, int offset, int length)
      throws IOException {
    if (failure != null) {
      throw new IOException(failure);
    }
    ByteBuf buffer = buffers.peek();
    if (buffer == null) {
      return -1;
    }
    int byteCount = Math.min(length, buffer.readableBytes());
    buffer.readBytes(destination, offset, byteCount);
    unreadBytes -= byteCount;
    if (!buffer.isReadable()) {
      buffers.remove().release();
    }
    if (isFull && unreadBytes <= maxUnreadBytes / 2) {
      isFull = false;
      resumeReading.run();
    }
    return byteCount;
  }

  /** Returns false if the body has neither a byte, nor ended or failed, after {@code waitNanos}. */
  private synchronized boolean awaitInput(long waitNanos) throws InterruptedIOException {
    long waitStartNanos = System.nanoTime();
    while (failure == null && !complete && unreadBytes == 0) {
      long nowNanos = System.nanoTime();
      long remainingNanos = timeout.toNanos() - (nowNanos - startNanos);
      if (remainingNanos <= 0) {
        fail("The request body did not end within timeout=%d s".formatted(timeout.toSeconds()));
        break;
      }
      long remainingWaitNanos = waitNanos - (nowNanos - waitStartNanos);
      if (remainingWaitNanos <= 0) {
        return false;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, Math.min(remainingNanos, remainingWaitNanos));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while reading the request body");
      }
      RequestControl.restartCurrentSlice();
    }
    return true;
  }

  synchronized void append(ByteBuf content, boolean last) {
    if (failure == null && content.isReadable()) {
      receivedBytes += content.readableBytes();
      unreadBytes += content.readableBytes();
      isFull |= unreadBytes >= maxUnreadBytes;
      addContent(content);
    }
    if (estimatedLength == 0 && isFull) {
      estimatedLength = Long.MAX_VALUE;
    }
    complete = last;
    notifyAll();
  }

  private void addContent(ByteBuf content) {
    int length = content.readableBytes();
    if (length >= MIN_RETAINED_BYTES) {
      buffers.add(content.retainedSlice());
    } else if (endsWithCopy
        && !buffers.isEmpty()
        && buffers.getLast().writerIndex() + length <= MAX_BUFFERED_BYTES) {
      buffers.getLast().writeBytes(content);
    } else {
      buffers.add(content.alloc().directBuffer(length).writeBytes(content));
    }
    endsWithCopy = length < MIN_RETAINED_BYTES;
  }

  /** Discards the buffered and all later bytes, and makes reads fail with {@code message}. */
  synchronized void fail(String message) {
    failure = message;
    buffers.forEach(ByteBuf::release);
    buffers.clear();
    unreadBytes = 0;
    isFull = false;
    notifyAll();
  }

  synchronized void markSenderClosed() {
    senderClosed = true;
    notifyAll();
  }

  synchronized boolean isFull() {
    return isFull;
  }

  /** Returns whether the last byte has arrived. */
  public synchronized boolean isComplete() {
    return complete;
  }
}
