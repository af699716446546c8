package io.yardmaster.server.load;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.ingest.stream.LoadBody;
import io.yardmaster.server.http.RequestBody;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * Copies a body to a temporary file while it is read, so that each stream starts at its beginning.
 * A stream fails at its end if the sender has gone: its successor loads newer rows, which must not
 * be overwritten.
 */
final class SpooledLoadBody implements LoadBody, Closeable {

  /** A close can be read only after the body that precedes it. */
  private static final Duration CLOSE_DETECTION_DELAY = Duration.ofMillis(200);

  /** Bounds the space that is reserved for bytes that have not arrived. */
  private static final int MAX_READ_BYTES = 64 * 1024;

  private final RequestBody request;
  private final LoadBody source;
  private final SpoolSpace space;
  private final SpoolFile file;
  private long reservedBytes;
  private long spooledBytes;
  private long spaceDeadlineNanos;
  private Runnable stallListener = () -> {};
  private Duration earlierAttemptTime = Duration.ZERO;
  private boolean opened;

  /** Whether the load has waited while the connection was not being read. */
  private boolean mayHaveUnreadClose;

  private boolean repeatable = true;

  SpooledLoadBody(RequestBody request, SpoolSpace space, SpoolFile file) {
    this.file = file;
    this.request = request;
    source = new HttpLoadBody(request);
    this.space = space;
  }

  /**
   * Waits for {@code delay}. Returns false if the sender has gone, or a byte could not be copied.
   */
  boolean awaitRepetition(Duration delay) {
    // The listener would pass rows to the load of the attempt that has ended.
    request.setStallListener(() -> {});
    try {
      // Only an authenticated load opens its body. Reading all of it reveals a close.
      byte[] bytes = new byte[8192];
      while (opened && repeatable && tryReserve(bytes.length, /* mayWait= */ false)) {
        if (readSource(bytes, 0, bytes.length) < 0) {
          break;
        }
      }
      mayHaveUnreadClose = !request.isComplete();
      return repeatable && !awaitSenderClose(delay);
    } catch (IOException _) {
      return false;
    }
  }

  void setEarlierAttemptTime(Duration time) {
    earlierAttemptTime = time;
  }

  @Override
  public Duration getEarlierAttemptTime() {
    return earlierAttemptTime;
  }

  @Override
  public boolean isComplete() {
    return source.isComplete();
  }

  @Override
  public InputStream openStream(Duration timeout, Runnable stallListener) {
    var _ = source.openStream(timeout, stallListener);
    this.stallListener = stallListener;
    if (!opened) {
      opened = true;
      spaceDeadlineNanos = System.nanoTime() + timeout.minus(earlierAttemptTime).toNanos() / 2;
    }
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
          byteCount = file.readBytes(ByteBuffer.wrap(destination, offset, length), position);
        } else {
          byteCount = readSource(destination, offset, length);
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
    space.release(reservedBytes);
    file.close();
  }

  /**
   * Reserves space for the next {@code byteCount} bytes. It is worth a wait, since a refusal would
   * lose a body that was read without a copy. A body of unknown or excessive length, or past {@link
   * #spaceDeadlineNanos}, takes what is free and never waits.
   */
  private boolean tryReserve(int byteCount, boolean mayWait) throws InterruptedIOException {
    long length = source.estimateLength();
    boolean canFit = length > 0 && space.canHold(length);
    long neededBytes = Math.min(spooledBytes + byteCount, canFit ? length : Long.MAX_VALUE);
    long missingBytes = neededBytes - reservedBytes;
    if (missingBytes <= 0) {
      return true;
    }
    Duration timeout = Duration.ofNanos(spaceDeadlineNanos - System.nanoTime());
    boolean needsWholeBody = canFit && timeout.isPositive();
    try {
      if (!space.tryAcquire(
          missingBytes, reservedBytes, needsWholeBody ? length : neededBytes, Duration.ZERO)) {
        if (!needsWholeBody || !mayWait) {
          return false;
        }
        mayHaveUnreadClose = true;
        stallListener.run();
        boolean acquired = space.tryAcquire(missingBytes, reservedBytes, length, timeout);
        RequestControl.restartCurrentSlice();
        if (!acquired) {
          return tryReserve(byteCount, /* mayWait= */ false);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for spool space");
    }
    reservedBytes = neededBytes;
    return true;
  }

  private int readSource(byte[] destination, int offset, int length) throws IOException {
    int maxBytes = Math.min(length, MAX_READ_BYTES);
    if (repeatable) {
      // Before the read, because the stall listener can throw, and the copy must have no gap.
      var _ = tryReserve(maxBytes, /* mayWait= */ true);
    }
    int byteCount = request.read(destination, offset, maxBytes);
    if (byteCount > 0 && repeatable) {
      repeatable = tryAppend(ByteBuffer.wrap(destination, offset, byteCount));
    } else if (byteCount < 0) {
      if (awaitSenderClose(mayHaveUnreadClose ? CLOSE_DETECTION_DELAY : Duration.ZERO)) {
        throw new IOException("its sender has closed the connection");
      }
      mayHaveUnreadClose = false;
    }
    return byteCount;
  }

  private boolean awaitSenderClose(Duration delay) throws InterruptedIOException {
    try {
      return request.awaitSenderClose(delay);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for the sender");
    }
  }

  private boolean tryAppend(ByteBuffer bytes) throws InterruptedIOException {
    if (!tryReserve(bytes.remaining(), /* mayWait= */ false)) {
      return false;
    }
    spooledBytes += bytes.remaining();
    return file.tryAppend(bytes);
  }
}
