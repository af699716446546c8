package io.yardmaster.storagenode.harness;

import static io.yardmaster.storagenode.harness.Polling.TEST_TIMEOUT;

import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.storagenode.rpc.Addresses;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** One connection to a node, with any number of calls in flight. Thread-safe. */
public final class SocketDriver implements NodeDriver, AutoCloseable {
  private final Socket socket = new Socket();
  private final Map<Long, CompletableFuture<Reply>> pendingCalls = new ConcurrentHashMap<>();
  private volatile boolean closed;
  private long nextCallId;

  /** Connects, and sends no {@code Hello}. */
  public SocketDriver(String address) {
    try {
      socket.connect(Addresses.resolveAddress("address", address));
      socket.setTcpNoDelay(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofPlatform().daemon().start(this::readReplies);
  }

  @Override
  public Reply call(Request request) {
    return send(request).join();
  }

  /** The result fails with an {@link IOException} if the connection is lost. */
  public synchronized CompletableFuture<Reply> send(Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    pendingCalls.put(++nextCallId, reply);
    try {
      Frames.writeFrame(
          socket.getOutputStream(),
          Frame.newBuilder().setCallId(nextCallId).setRequest(request).build());
    } catch (IOException e) {
      reply.completeExceptionally(e);
    }
    return reply.orTimeout(TEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  public synchronized void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  public boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void readReplies() {
    try (InputStream input = new BufferedInputStream(socket.getInputStream())) {
      while (true) {
        Frame frame = Frames.readFrame(input, Frames.MAX_FRAME_BYTES);
        CompletableFuture<Reply> reply = pendingCalls.remove(frame.getCallId());
        if (reply != null) {
          reply.complete(frame.getReply());
        }
      }
    } catch (IOException e) {
      closed = true;
      pendingCalls.values().forEach(reply -> reply.completeExceptionally(e));
    }
  }
}
