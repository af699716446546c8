package io.yardmaster.testing;

import com.google.common.net.HostAndPort;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.GetCountersReply;
import io.yardmaster.protocol.GetCountersRequest;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.HelloRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;

/** Observes a storage node through the calls that change nothing. Thread-safe. */
public final class NodeProbe implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 3000;

  private final String name;
  private final HostAndPort address;
  private final String token;
  private Socket socket = new Socket();
  private NodeInfo identity = NodeInfo.getDefaultInstance();

  private NodeProbe(String name, String address, String token) {
    this.name = name;
    this.address = HostAndPort.fromString(address);
    this.token = token;
  }

  public NodeProbe(String address, String token) {
    this(address, address, token);
  }

  /** Bypasses the {@link FaultyNetwork}. */
  public NodeProbe(Member node) {
    this(node.name(), node.listenAddress(), "");
  }

  /**
   * A heartbeat without an incarnation id is always refused, and the refusal describes the node.
   */
  public synchronized NodeInfo fetchNodeInfo() throws IOException {
    identity =
        call(Request.newBuilder().setHeartbeat(HeartbeatRequest.getDefaultInstance()))
            .getHeartbeat()
            .getNodeInfo();
    return identity;
  }

  public GetCountersReply fetchCounters() throws IOException {
    return sendRead(Request.newBuilder().setGetCounters(GetCountersRequest.getDefaultInstance()))
        .getGetCounters();
  }

  /** Returns the whole reply, which also has the node's epoch and change sequence. */
  public Reply fetchReplicas() throws IOException {
    return sendRead(
        Request.newBuilder().setGetReplicas(GetReplicasRequest.newBuilder().setAll(true)));
  }

  /** Sends {@code request} under the node's own ids; a refusal throws. */
  public synchronized Reply sendRead(Request.Builder request) throws IOException {
    if (!socket.isConnected() || identity.getClusterId() == 0) {
      fetchNodeInfo();
    }
    Reply reply =
        call(request.setClusterId(identity.getClusterId()).setNodeId(identity.getNodeId()));
    if (reply.getStatus() != Status.OK) {
      throw new IOException(
          "%s refused %s: %s %s"
              .formatted(address, request.getBodyCase(), reply.getStatus(), reply.getMessage()));
    }
    return reply;
  }

  private Reply call(Request.Builder request) throws IOException {
    try {
      if (!socket.isConnected()) {
        socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), TIMEOUT_MILLIS);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        exchangeFrames(
            Request.newBuilder()
                .setHello(
                    HelloRequest.newBuilder()
                        .setProtocolVersion(Frames.PROTOCOL_VERSION)
                        .setToken(token)));
      }
      return exchangeFrames(request);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private Reply exchangeFrames(Request.Builder request) throws IOException {
    OutputStream output = new BufferedOutputStream(socket.getOutputStream());
    Frames.writeFrame(output, Frame.newBuilder().setCallId(1).setRequest(request).build());
    output.flush();
    return Frames.readFrame(socket.getInputStream(), Frames.MAX_REPORT_FRAME_BYTES).getReply();
  }

  @Override
  public String toString() {
    return name;
  }

  /** Closes the connection; the next call opens another. */
  @Override
  public synchronized void close() throws IOException {
    socket.close();
    socket = new Socket();
  }
}
