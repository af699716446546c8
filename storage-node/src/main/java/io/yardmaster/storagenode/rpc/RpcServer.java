package io.yardmaster.storagenode.rpc;

import io.yardmaster.protocol.Frames;
import io.yardmaster.storagenode.runtime.NodeLog;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Accepts connections on the node's port, and reads each one on a thread of its own. */
public final class RpcServer implements Closeable {
  private static final int MAX_CONNECTION_COUNT = 2048;
  private static final long ACCEPT_RETRY_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * What all connections share.
   *
   * @param largeFrameBytes bounds the memory of the large frames that are being decoded
   */
  record Context(
      RequestHandler handler,
      String token,
      long maxInflightBytes,
      Semaphore largeFrameBytes,
      Executor threads) {}

  private final ServerSocketChannel listener;
  private final Context context;
  private final Set<ServerConnection> connections = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<@Nullable Void> acceptorExit = new CompletableFuture<>();

  /** Starts to serve. {@code threads} must run each task at once, on a thread of its own. */
  public RpcServer(
      InetSocketAddress address,
      String token,
      long maxInflightBytes,
      RequestHandler handler,
      Executor threads)
      throws IOException {
    int largeFrameBytes =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / 16, Frames.MAX_FRAME_BYTES, Integer.MAX_VALUE);
    context =
        new Context(handler, token, maxInflightBytes, new Semaphore(largeFrameBytes), threads);
    listener = ServerSocketChannel.open();
    try {
      listener.bind(address, MAX_CONNECTION_COUNT);
    } catch (IOException e) {
      listener.close();
      throw new IOException(
          "Cannot bind listen_address=%s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
    threads.execute(this::acceptConnections);
  }

  public int getPort() {
    return listener.socket().getLocalPort();
  }

  /** Enforces the time limit of N2. Call it every 100 ms. */
  public void replaceBusyReaders() {
    connections.forEach(ServerConnection::replaceBusyReader);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    acceptorExit.join();
    connections.forEach(ServerConnection::close);
  }

  private void acceptConnections() {
    while (listener.isOpen()) {
      try {
        startConnection(listener.accept());
      } catch (ClosedChannelException e) {
        break;
      } catch (IOException e) {
        NodeLog.logMessage("Cannot accept a connection: " + e);
        LockSupport.parkNanos(ACCEPT_RETRY_NANOS);
      }
    }
    acceptorExit.complete(null);
  }

  private void startConnection(SocketChannel socket) throws IOException {
    if (connections.size() >= MAX_CONNECTION_COUNT) {
      socket.close();
      return;
    }
    ServerConnection connection =
        new ServerConnection(new FrameChannel(socket), context, connections::remove);
    connections.add(connection);
    connection.start();
  }
}
