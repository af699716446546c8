package io.yardmaster.storagenode.rpc;

import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.HelloRequest;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Makes blocking calls to other nodes and to the master. A connection carries one call at a time,
 * and is kept for a few seconds afterwards. Thread-safe.
 */
public final class NodeClient implements Closeable {
  private static final long CANCELLATION_POLL_MILLIS = 100;
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_IDLE_CONNECTION_COUNT = 128;

  private record IdleConnection(String address, FrameChannel channel, long releaseNanos) {}

  private final Request hello;
  private volatile boolean closed;

  /** Oldest first. Guarded by this. */
  private final Deque<IdleConnection> idleConnections = new ArrayDeque<>();

  public NodeClient(String token) {
    hello =
        Request.newBuilder()
            .setHello(
                HelloRequest.newBuilder()
                    .setProtocolVersion(Frames.PROTOCOL_VERSION)
                    .setToken(token))
            .build();
  }

  /**
   * Returns the reply, whatever its status.
   *
   * @param cancellationCheck runs every 100 ms while the call waits, and ends it by throwing
   * @throws SocketTimeoutException if there is no reply within {@code timeout}
   */
  public Reply call(String address, Request request, Duration timeout, Runnable cancellationCheck)
      throws IOException {
    long startNanos = System.nanoTime();
    FrameChannel idleChannel = takeIdleChannel(address);
    FrameChannel channel =
        idleChannel != null ? idleChannel : new FrameChannel(SocketChannel.open());
    try {
      channel.setWaitLimit(
          _ -> {
            if (closed) {
              throw new RequestException(Status.CANCELLED, "The node is stopping");
            }
            cancellationCheck.run();
            return Math.min(
                CANCELLATION_POLL_MILLIS, FrameChannel.getRemainingMillis(startNanos, timeout));
          });
      if (idleChannel == null) {
        connectChannel(channel, address);
      }
      Reply reply = exchangeFrames(channel, request);
      releaseChannel(address, channel);
      return reply;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Closes the connections that have been idle for too long. Call it periodically. */
  public synchronized void closeIdleConnections() {
    while (!idleConnections.isEmpty()
        && System.nanoTime() - idleConnections.getFirst().releaseNanos() > IDLE_TIMEOUT_NANOS) {
      idleConnections.removeFirst().channel().close();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    idleConnections.forEach(connection -> connection.channel().close());
    idleConnections.clear();
  }

  private void connectChannel(FrameChannel channel, String address) throws IOException {
    channel.connect(Addresses.resolveAddress("address", address));
    Reply reply = exchangeFrames(channel, hello);
    if (reply.getStatus() != Status.OK) {
      throw new ProtocolException(
          "Hello to address=%s got status=%s: %s"
              .formatted(address, reply.getStatus(), reply.getMessage()));
    }
  }

  private static Reply exchangeFrames(FrameChannel channel, Request request) throws IOException {
    channel.sendFrame(Frame.newBuilder().setCallId(1).setRequest(request).build());
    Frame frame = Frames.readFrame(channel, Frames.MAX_FRAME_BYTES);
    if (!frame.hasReply()) {
      throw new ProtocolException("The peer sent a frame without a reply");
    }
    return frame.getReply();
  }

  private synchronized @Nullable FrameChannel takeIdleChannel(String address) {
    for (Iterator<IdleConnection> iterator = idleConnections.descendingIterator();
        iterator.hasNext(); ) {
      IdleConnection connection = iterator.next();
      if (connection.address().equals(address)) {
        iterator.remove();
        if (connection.channel().isIdle()) {
          return connection.channel();
        }
        connection.channel().close();
      }
    }
    return null;
  }

  private synchronized void releaseChannel(String address, FrameChannel channel) {
    channel.setWaitLimit(_ -> 0); // The previous limit keeps the caller's objects reachable.
    idleConnections.addLast(new IdleConnection(address, channel, System.nanoTime()));
    if (idleConnections.size() > MAX_IDLE_CONNECTION_COUNT) {
      idleConnections.removeFirst().channel().close();
    }
  }
}
