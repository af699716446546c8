package io.yardmaster.storagenode.rpc;

import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Frames;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A socket that one thread reads as a blocking stream, and that any thread can send frames on
 * without blocking. A sender writes to the socket itself. What the socket does not accept is
 * queued, and the reading thread writes it while it waits, so a paused peer stalls no other
 * connection.
 */
final class FrameChannel extends BufferedStream {
  /** Decides how long the reading thread may wait. */
  interface WaitLimit {
    /** Returns the longest next wait (0 for no limit), or throws to stop waiting. */
    long getWaitMillis(long waitStartNanos) throws IOException;
  }

  private static final int READ_BUFFER_BYTES = 32 << 10;

  /** The JDK copies all that it is offered into native memory, however little the socket takes. */
  private static final int MAX_WRITE_BYTES = 64 << 10;

  private final SocketChannel socket;
  private final Selector selector;
  private final SelectionKey key;
  private final ByteBuffer input = ByteBuffer.allocate(READ_BUFFER_BYTES).flip();
  private final Output output = new Output();
  private WaitLimit waitLimit = _ -> 0;

  /** Takes ownership of {@code socket}, even if it throws. */
  FrameChannel(SocketChannel socket) throws IOException {
    this.socket = socket;
    try {
      socket.configureBlocking(false);
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
      socket.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
      selector = Selector.open();
    } catch (IOException e) {
      socket.close();
      throw e;
    }
    key = socket.register(selector, 0);
  }

  /**
   * Returns what remains of {@code timeout}, for a {@link WaitLimit}, or throws if nothing does.
   */
  static long getRemainingMillis(long startNanos, Duration timeout) throws SocketTimeoutException {
    long remainingMillis =
        timeout.toMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    if (remainingMillis <= 0) {
      throw new SocketTimeoutException(
          "No complete frame within %d ms".formatted(timeout.toMillis()));
    }
    return remainingMillis;
  }

  void setWaitLimit(WaitLimit waitLimit) {
    this.waitLimit = waitLimit;
  }

  void connect(InetSocketAddress address) throws IOException {
    long startNanos = System.nanoTime();
    socket.connect(address);
    while (!socket.finishConnect()) {
      awaitEvent(SelectionKey.OP_CONNECT, startNanos);
    }
  }

  /** Sends or queues {@code frame}. A failure closes the channel, which the reader then notices. */
  void sendFrame(Frame frame) {
    try {
      Frames.writeFrame(output, frame);
    } catch (IOException e) {
      close();
    }
  }

  long getQueuedBytes() {
    return output.queuedBytes.get();
  }

  /** Returns true if the next frame can be read without a system call. */
  boolean hasBufferedFrame() {
    int bodyBytes = input.remaining() - Frames.LENGTH_PREFIX_BYTES;
    return bodyBytes >= 0
        && Integer.compareUnsigned(input.getInt(input.position()), bodyBytes) <= 0;
  }

  /** Returns true if the peer has neither closed the connection nor sent anything. */
  boolean isIdle() {
    try {
      return !input.hasRemaining() && readSocket() == 0;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Without reading, waits until queued output has been written or {@link #wakeReader} is called.
   */
  void awaitWakeUp() throws IOException {
    awaitEvent(0, System.nanoTime());
  }

  void wakeReader() {
    selector.wakeup();
  }

  @Override
  public void close() {
    try (socket) {
      selector.close();
    } catch (IOException ignored) {
      // The descriptors are released even if closing reports an error.
    }
  }

  @Override
  protected ByteBuffer fillBuffer() throws IOException {
    if (input.hasRemaining()) {
      return input;
    }
    long startNanos = System.nanoTime();
    // Unless the last read filled the buffer, it emptied the socket.
    int byteCount = input.limit() == input.capacity() ? readSocket() : 0;
    while (byteCount == 0) {
      awaitEvent(SelectionKey.OP_READ, startNanos);
      byteCount = readSocket();
    }
    return input;
  }

  private int readSocket() throws IOException {
    try {
      return socket.read(input.clear());
    } finally {
      input.flip();
    }
  }

  private void awaitEvent(int operations, long startNanos) throws IOException {
    boolean hasOutput = getQueuedBytes() > 0;
    try {
      key.interestOps(hasOutput ? operations | SelectionKey.OP_WRITE : operations);
      selector.select(_ -> {}, waitLimit.getWaitMillis(startNanos));
    } catch (ClosedSelectorException | CancelledKeyException e) {
      throw new IOException("The connection is closed", e);
    }
    if (hasOutput) {
      output.flush();
    }
  }

  /** Receives whole frames, and takes ownership of their arrays. */
  private final class Output extends OutputStream {
    private final Queue<ByteBuffer> queue = new ArrayDeque<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
      queue.add(ByteBuffer.wrap(bytes, offset, length));
      queuedBytes.addAndGet(length);
      flush();
      if (!queue.isEmpty()) {
        wakeReader();
      }
    }

    /** Writes as much as the socket accepts without waiting. */
    @Override
    public synchronized void flush() throws IOException {
      for (ByteBuffer head = queue.peek(); head != null; head = queue.peek()) {
        int byteCount =
            socket.write(head.slice(head.position(), Math.min(head.remaining(), MAX_WRITE_BYTES)));
        if (byteCount == 0) {
          return;
        }
        queuedBytes.addAndGet(-byteCount);
        if (!head.position(head.position() + byteCount).hasRemaining()) {
          queue.remove();
        }
      }
    }
  }
}
