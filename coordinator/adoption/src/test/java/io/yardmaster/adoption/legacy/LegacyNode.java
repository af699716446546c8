package io.yardmaster.adoption.legacy;

import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.HelloRequest;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;

/** The legacy coordinator's blocking connection to one storage node. Thread-safe. */
public final class LegacyNode implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 120_000;

  private final long id;
  private final int port;
  private Socket socket = new Socket();

  LegacyNode(long id, int port) {
    this.id = id;
    this.port = port;
  }

  public long getId() {
    return id;
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  /** Returns a reply without a status if the node is down. */
  synchronized Reply sendRequest(Request.Builder request) {
    try {
      if (!socket.isConnected()) {
        socket.connect(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port), TIMEOUT_MILLIS);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        exchangeFrames(
            Request.newBuilder()
                .setHello(HelloRequest.newBuilder().setProtocolVersion(Frames.PROTOCOL_VERSION)));
      }
      return exchangeFrames(request.setNodeId(id));
    } catch (IOException e) {
      close();
      return Reply.getDefaultInstance();
    }
  }

  @Override
  public synchronized void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    socket = new Socket();
  }

  private Reply exchangeFrames(Request.Builder request) throws IOException {
    Frames.writeFrame(
        socket.getOutputStream(), Frame.newBuilder().setCallId(1).setRequest(request).build());
    return Frames.readFrame(socket.getInputStream(), Frames.MAX_FRAME_BYTES).getReply();
  }
}
