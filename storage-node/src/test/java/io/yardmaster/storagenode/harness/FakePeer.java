package io.yardmaster.storagenode.harness;

import static io.yardmaster.storagenode.harness.Polling.waitUntil;

import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;

/** A loopback server that stands in for the master or for another node, and records its calls. */
public final class FakePeer implements AutoCloseable {
  private static final int MAX_RECORDED_REQUEST_COUNT = 1000;

  private final ServerSocket listener;
  private final List<Socket> connections = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Request> requests =
      new LinkedBlockingQueue<>(MAX_RECORDED_REQUEST_COUNT);
  private volatile Function<Request, Optional<Reply>> responder =
      _ -> Optional.of(createReply(Status.OK));

  public FakePeer() {
    try {
      listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  public static Reply createReply(Status status) {
    return Reply.newBuilder().setStatus(status).build();
  }

  public String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Sets the reply to calls other than {@code Hello}. An empty result leaves a call unanswered. */
  public void setResponder(Function<Request, Optional<Reply>> responder) {
    this.responder = responder;
  }

  /** Waits for a request that satisfies {@code condition}, and discards those before it. */
  public Request awaitRequest(Predicate<Request> condition) {
    AtomicReference<Request> request = new AtomicReference<>();
    waitUntil(
        "the request arrives",
        () -> request.updateAndGet(_ -> requests.poll()) != null && condition.test(request.get()));
    return request.get();
  }

  @Override
  public void close() {
    try (listener) {
      for (Socket connection : connections) {
        connection.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket connection = listener.accept();
        connections.add(connection);
        Thread.ofPlatform().daemon().start(() -> serveConnection(connection));
      }
    } catch (IOException expected) {
      // The peer has been closed.
    }
  }

  private void serveConnection(Socket connection) {
    try (connection) {
      while (true) {
        Frame frame = Frames.readFrame(connection.getInputStream(), Frames.MAX_REPORT_FRAME_BYTES);
        Request request = frame.getRequest();
        Function<Request, Optional<Reply>> currentResponder = responder;
        requests.offer(request);
        Optional<Reply> reply =
            request.hasHello()
                ? Optional.of(createReply(Status.OK))
                : currentResponder.apply(request);
        if (reply.isPresent()) {
          Frames.writeFrame(
              connection.getOutputStream(), frame.toBuilder().setReply(reply.get()).build());
        }
      }
    } catch (IOException expected) {
      // One side has closed the connection.
    }
  }
}
