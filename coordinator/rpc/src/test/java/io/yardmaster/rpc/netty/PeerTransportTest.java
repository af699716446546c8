package io.yardmaster.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.rpc.IoThread;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.rpc.RpcSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeerTransportTest extends TransportFixture {
  private static final RpcMethod<StringValue, StringValue> METHOD =
      createMethod(PeerTrafficClass.CONTROL);
  private static final StringValue REQUEST = StringValue.of("request");

  @Test
  void closedEventLoopRunsNoTaskButItsThreadStillServesCalls() {
    NettyTransport server = startTransport();
    ThreadEventLoop loop = server.createEventLoop(IoThread.MASTER);
    RpcMethod<StringValue, StringValue> method = createMethod(PeerTrafficClass.COMMIT);
    server.register(
        method,
        request -> {
          loop.checkThread();
          return CompletableFuture.completedFuture(request);
        });

    loop.close();
    CompletableFuture<Void> task = CompletableFuture.runAsync(() -> {}, loop);
    StringValue reply = startTransport().call(server.getAddress(), method, REQUEST, TIMEOUT).join();

    assertThat(reply).isEqualTo(REQUEST);
    assertThat(task).isNotDone();
  }

  @ParameterizedTest
  @EnumSource(PeerTrafficClass.class)
  void deliversPipelinedCallsInOrderOnTheThreadOfTheirTrafficClass(PeerTrafficClass trafficClass) {
    NettyTransport server = startTransport();
    NettyTransport client =
        startTransport(Settings.DEFAULTS.with(RpcSettings.RPC_MAX_QUEUED_BYTES, "256MiB"));
    List<String> receivedValues = Collections.synchronizedList(new ArrayList<>());
    Set<String> threadNames = ConcurrentHashMap.newKeySet();
    server.register(
        createMethod(trafficClass),
        request -> {
          receivedValues.add(request.getValue());
          threadNames.add(Thread.currentThread().getName());
          return CompletableFuture.completedFuture(request);
        });
    List<String> values =
        IntStream.range(0, 2_000)
            .mapToObj(i -> i + "x".repeat(i % 100 == 0 ? 1_000_000 : 10))
            .toList();

    List<CompletableFuture<StringValue>> calls =
        values.stream()
            .map(
                value ->
                    client.call(
                        server.getAddress(),
                        createMethod(trafficClass),
                        StringValue.of(value),
                        TIMEOUT))
            .toList();

    assertThat(calls.stream().map(call -> call.join().getValue()).toList()).isEqualTo(values);
    assertThat(receivedValues).isEqualTo(values);
    assertThat(threadNames)
        .singleElement()
        .asString()
        .startsWith(
            switch (trafficClass) {
              case ELECTION, REPLICATION -> "rpc-raft";
              case COMMIT -> "master";
              case FORWARD -> "ingest";
              case BULK_FORWARD, QUERY, CONTROL, BULK -> "rpc-io";
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsTheSameFailuresForLocalAndRemoteCalls(boolean local) {
    NettyTransport server = startTransport();
    NettyTransport client = local ? server : startTransport();
    Function<String, CompletableFuture<StringValue>> call =
        value -> client.call(server.getAddress(), METHOD, StringValue.of(value), TIMEOUT);
    assertThat(assertFailure(call.apply("early"), Reason.REMOTE_FAILURE))
        .hasMessageContaining("no handler");

    server.register(
        METHOD,
        request ->
            switch (request.getValue()) {
              case "refused" -> throw new YardmasterException(ErrorCode.NOT_MASTER, "term=7");
              case "nested" ->
                  CompletableFuture.failedFuture(new RpcException(Reason.UNREACHABLE, "node"));
              default -> new CompletableFuture<>();
            });

    assertThatThrownBy(call.apply("refused")::join)
        .cause()
        .hasMessage("term=7")
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_MASTER);
    assertFailure(call.apply("nested"), Reason.REMOTE_FAILURE);
    assertFailure(
        client.call(server.getAddress(), METHOD, REQUEST, Duration.ofMillis(20)), Reason.TIMEOUT);
  }

  @Test
  void failsCallsToStoppedServerAndReconnectsAfterItsRestart() {
    NettyTransport server = startTransport();
    NettyTransport client = startTransport();
    String address = server.getAddress();
    CompletableFuture<StringValue> received = new CompletableFuture<>();
    server.register(
        METHOD,
        request -> {
          received.complete(request);
          return new CompletableFuture<>();
        });
    CompletableFuture<StringValue> unansweredCall = client.call(address, METHOD, REQUEST, TIMEOUT);
    received.join();

    server.close();
    assertFailure(unansweredCall, Reason.CONNECTION_LOST);
    assertFailure(client.call(address, METHOD, REQUEST, TIMEOUT), Reason.UNREACHABLE);

    startTransport(Settings.DEFAULTS, address).register(METHOD, CompletableFuture::completedFuture);
    assertThat(
            Stream.generate(
                    () ->
                        client
                            .call(address, METHOD, REQUEST, TIMEOUT)
                            .exceptionally(_ -> null)
                            .join())
                .filter(Objects::nonNull)
                .findFirst())
        .contains(REQUEST);
  }

  @Test
  void refusesCallsOnceServerStopsReadingAndQueueIsFull() {
    Settings settings = Settings.DEFAULTS.with(RpcSettings.RPC_MAX_QUEUED_BYTES, "1MiB");
    NettyTransport server = startTransport(settings);
    NettyTransport client = startTransport(settings);
    CompletableFuture<StringValue> reply = new CompletableFuture<>();
    server.register(METHOD, _ -> reply);
    StringValue request = StringValue.of("x".repeat(200_000));

    List<CompletableFuture<StringValue>> calls = new ArrayList<>();
    do {
      calls.add(client.call(server.getAddress(), METHOD, request, TIMEOUT));
    } while (!calls.getLast().isDone());
    reply.complete(REQUEST);

    assertFailure(calls.removeLast(), Reason.OVERLOADED);
    assertThat(calls).allMatch(call -> call.join().equals(REQUEST));
    assertThat(client.call(server.getAddress(), METHOD, request, TIMEOUT).join())
        .isEqualTo(REQUEST);
  }

  @ParameterizedTest
  @CsvSource({"BULK_FORWARD, 2", "CONTROL, 8"})
  void refusesUnsentCallsBeyondTheShareOfTheirTrafficClass(
      PeerTrafficClass trafficClass, int expectedCallCount) throws IOException {
    NettyTransport client =
        startTransport(Settings.DEFAULTS.with(RpcSettings.RPC_MAX_QUEUED_BYTES, "8MiB"));
    StringValue request = StringValue.of("x".repeat(1_000_000));

    // It never answers the handshake, so no call is sent.
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + server.getLocalPort();
      List<CompletableFuture<StringValue>> calls =
          Stream.generate(() -> client.call(address, createMethod(trafficClass), request, TIMEOUT))
              .limit(expectedCallCount + 1)
              .toList();

      assertThat(calls.subList(0, expectedCallCount)).noneMatch(CompletableFuture::isDone);
      assertFailure(calls.getLast(), Reason.OVERLOADED);
    }
  }

  @Test
  void readsLaterRequestsWhileAcceptedOnesAwaitTheirReplies() {
    Settings settings = Settings.DEFAULTS.with(RpcSettings.RPC_MAX_QUEUED_BYTES, "1MiB");
    NettyTransport server = startTransport(settings);
    NettyTransport client = startTransport();
    CompletableFuture<StringValue> slowReply = new CompletableFuture<>();
    PeerServer.ReservingHandler<StringValue, StringValue> handler =
        request ->
            CompletableFuture.completedFuture(
                request.equals(REQUEST) ? CompletableFuture.completedFuture(request) : slowReply);
    server.registerReserving(METHOD, handler);
    StringValue largeRequest = StringValue.of("x".repeat(1 << 20));

    List<CompletableFuture<StringValue>> slowCalls = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      slowCalls.add(client.call(server.getAddress(), METHOD, largeRequest, TIMEOUT));
    }

    assertThat(client.call(server.getAddress(), METHOD, REQUEST, TIMEOUT).join())
        .isEqualTo(REQUEST);
    slowReply.complete(REQUEST);
    assertThat(slowCalls).allMatch(call -> call.join().equals(REQUEST));
  }

  @Test
  void failsCallsAfterClose() {
    NettyTransport server = startTransport();
    NettyTransport client = startTransport();

    client.close();

    assertFailure(client.call(server.getAddress(), METHOD, REQUEST, TIMEOUT), Reason.UNREACHABLE);
  }

  @Test
  void servesOnlyPeersWithTheClusterSecret() throws IOException {
    assertOnlyMatchingPeerIsServed(
        Settings.DEFAULTS.with(RpcSettings.CLUSTER_SECRET_FILE, writeFile("first\n")),
        Settings.DEFAULTS.with(RpcSettings.CLUSTER_SECRET_FILE, writeFile("second\n")));
  }

  @Test
  void servesOnlyPeersWithCertificateOfTheSameAuthority() throws Exception {
    assertOnlyMatchingPeerIsServed(createTlsSettings(), createTlsSettings());
  }

  @Test
  void refusesToListenBeyondLoopbackWithoutSecrets() throws IOException {
    Settings settings = Settings.DEFAULTS.with(RpcSettings.STORAGE_TOKEN_FILE, writeFile("token"));

    assertThatThrownBy(() -> new Credentials(Settings.DEFAULTS, false))
        .hasMessageContaining("storage_token_file is required");
    assertThatThrownBy(() -> new Credentials(settings, false))
        .hasMessageContaining("cluster_secret_file is required");
  }

  private void assertOnlyMatchingPeerIsServed(Settings serverSettings, Settings otherSettings) {
    RpcMethod<StringValue, StringValue> method = createMethod(PeerTrafficClass.REPLICATION);
    NettyTransport server = startTransport(serverSettings);
    AtomicInteger requestCount = new AtomicInteger();
    server.register(
        method,
        request -> {
          requestCount.incrementAndGet();
          return CompletableFuture.completedFuture(request);
        });
    Function<Settings, CompletableFuture<StringValue>> call =
        settings -> startTransport(settings).call(server.getAddress(), method, REQUEST, TIMEOUT);

    assertFailure(call.apply(otherSettings), Reason.UNREACHABLE);
    assertFailure(call.apply(Settings.DEFAULTS), Reason.UNREACHABLE);
    assertThat(call.apply(serverSettings).join()).isEqualTo(REQUEST);
    assertThat(requestCount).hasValue(1);
  }

  private Settings createTlsSettings() throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle member =
        new CertificateBuilder()
            .subject("CN=coordinator")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(authority);
    return Settings.DEFAULTS
        .with(RpcSettings.PEER_TLS_CA_FILE, writeFile(authority.getCertificatePEM()))
        .with(RpcSettings.PEER_TLS_CERTIFICATE_FILE, writeFile(member.getCertificatePEM()))
        .with(RpcSettings.PEER_TLS_KEY_FILE, writeFile(member.getPrivateKeyPEM()));
  }

  private static RpcMethod<StringValue, StringValue> createMethod(PeerTrafficClass trafficClass) {
    return new RpcMethod<>("test.method", StringValue.parser(), StringValue.parser(), trafficClass);
  }
}
