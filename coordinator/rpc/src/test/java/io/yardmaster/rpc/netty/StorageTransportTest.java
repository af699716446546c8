package io.yardmaster.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import io.yardmaster.common.Settings;
import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.HelloRequest;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.ReportTabletsRequest;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.EncodedReport;
import io.yardmaster.rpc.RpcException.Reason;
import io.yardmaster.rpc.RpcSettings;
import io.yardmaster.rpc.TrafficClass;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plays the storage node on plain sockets, with the frozen protocol's own frame codec. */
class StorageTransportTest extends TransportFixture {
  private static final String TOKEN = "storage token";

  private NettyTransport transport;

  @BeforeEach
  void startTransportWithToken() throws IOException {
    transport =
        startTransport(
            Settings.DEFAULTS.with(RpcSettings.STORAGE_TOKEN_FILE, writeFile(TOKEN + "\n")));
  }

  @Test
  void sendsHelloFirstAndMatchesRepliesThatArriveOutOfOrder() throws IOException {
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Reply> firstCall = callNode(node, Request.newBuilder().setEpoch(1));
      CompletableFuture<Reply> secondCall = callNode(node, Request.newBuilder().setEpoch(2));
      try (Socket socket = node.accept()) {
        Frame hello = readFrame(socket);
        assertThat(hello.getRequest()).isEqualTo(createHello(1, TOKEN));
        sendReply(socket, hello, Status.OK);
        Frame firstRequest = readFrame(socket);
        sendReply(socket, readFrame(socket), Status.OK);
        sendReply(socket, firstRequest, Status.STALE_EPOCH);

        assertThat(firstCall.join())
            .extracting(Reply::getEpoch, Reply::getStatus)
            .containsExactly(1L, Status.STALE_EPOCH);
        assertThat(secondCall.join().getEpoch()).isEqualTo(2);
      }
    }
  }

  @Test
  void usesConnectionThatWasOpenedAheadOfTheCall() throws IOException {
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      transport.connectToNode("127.0.0.1:" + node.getLocalPort(), TrafficClass.COMMAND);
      try (Socket socket = node.accept()) {
        sendReply(socket, readFrame(socket), Status.OK);

        CompletableFuture<Reply> call = callNode(node, Request.newBuilder());
        sendReply(socket, readFrame(socket), Status.BUSY);

        assertThat(call.join().getStatus()).isEqualTo(Status.BUSY);
      }
    }
  }

  @Test
  void namesTheTokenWhenNodeRefusesHello() throws IOException {
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Reply> call = callNode(node, Request.newBuilder());
      try (Socket socket = node.accept()) {
        sendReply(socket, readFrame(socket), Status.UNAUTHENTICATED);

        assertThat(assertFailure(call, Reason.UNREACHABLE))
            .hasMessageContaining("storage_token_file")
            .hasMessageNotContaining(TOKEN);
      }
    }
  }

  @Test
  void refusesRequestAboveFrameLimitWithoutSendingIt() throws IOException {
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertFailure(
          callNode(node, createHello(1, "x".repeat(16 << 20)).toBuilder()),
          Reason.REQUEST_TOO_LARGE);
    }
  }

  @Test
  void handsOverReportWithoutDecodingItsReplicas() throws IOException {
    CompletableFuture<EncodedReport> received = new CompletableFuture<>();
    transport.registerReportHandler(
        report -> {
          received.complete(report);
          return Status.STALE_EPOCH;
        });
    ReportTabletsRequest report =
        ReportTabletsRequest.newBuilder()
            .addAllReplicas(
                Collections.nCopies(10_000, ReplicaInfo.newBuilder().setTabletId(9).build()))
            .build();

    try (Socket socket = connectToTransport()) {
      assertThat(sendRequest(socket, createHello(1, TOKEN))).isEqualTo(Status.OK);
      assertThat(sendRequest(socket, Request.getDefaultInstance()))
          .isEqualTo(Status.INVALID_ARGUMENT);
      assertThat(
              sendRequest(
                  socket,
                  Request.newBuilder()
                      .setClusterId(1)
                      .setNodeId(2)
                      .setEpoch(3)
                      .setReportTablets(report)
                      .build()))
          .isEqualTo(Status.STALE_EPOCH);
    }

    assertThat(received.join()).isEqualTo(new EncodedReport(1, 2, 3, report.toByteString()));
  }

  @ParameterizedTest
  @CsvSource({"1, other token, UNAUTHENTICATED", "2, storage token, UNSUPPORTED_VERSION"})
  void refusesWrongHelloAndClosesConnection(int version, String token, Status expectedStatus)
      throws IOException {
    try (Socket socket = connectToTransport()) {
      assertThat(sendRequest(socket, createHello(version, token))).isEqualTo(expectedStatus);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesConnectionThatAnnouncesOversizedHello() throws IOException {
    try (Socket socket = connectToTransport()) {
      socket.getOutputStream().write(Ints.toByteArray(Frames.MAX_HELLO_FRAME_BYTES + 1));

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private CompletableFuture<Reply> callNode(ServerSocket node, Request.Builder request) {
    return transport.call(
        "127.0.0.1:" + node.getLocalPort(), TrafficClass.COMMAND, request.build(), TIMEOUT);
  }

  private Socket connectToTransport() throws IOException {
    return new Socket(
        InetAddress.getLoopbackAddress(), HostAndPort.fromString(transport.getAddress()).getPort());
  }

  private static Request createHello(int version, String token) {
    return Request.newBuilder()
        .setHello(HelloRequest.newBuilder().setProtocolVersion(version).setToken(token))
        .build();
  }

  private static Status sendRequest(Socket socket, Request request) throws IOException {
    Frames.writeFrame(
        socket.getOutputStream(), Frame.newBuilder().setCallId(5).setRequest(request).build());
    Frame reply = readFrame(socket);
    assertThat(reply.getCallId()).isEqualTo(5);
    return reply.getReply().getStatus();
  }

  private static void sendReply(Socket socket, Frame request, Status status) throws IOException {
    Reply.Builder reply =
        Reply.newBuilder().setStatus(status).setEpoch(request.getRequest().getEpoch());
    Frames.writeFrame(socket.getOutputStream(), request.toBuilder().setReply(reply).build());
  }

  private static Frame readFrame(Socket socket) throws IOException {
    return Frames.readFrame(socket.getInputStream(), Frames.MAX_HELLO_FRAME_BYTES);
  }
}
