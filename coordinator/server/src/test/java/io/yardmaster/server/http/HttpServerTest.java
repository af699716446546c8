package io.yardmaster.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.ConnectionLimiter;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated("One test occupies the JVM's scheduler of virtual threads")
class HttpServerTest {
  private static final String PUT = "PUT /count/a%20b HTTP/1.1\r\n";
  private static final String CLOSE = "Connection: close\r\n\r\n";

  private final CompletableFuture<IOException> bodyFailure = new CompletableFuture<>();
  @AutoClose private final ThreadEventLoop clock = new ThreadEventLoop("timers");
  private final Budget headerMemory =
      new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock, /* heapBytes= */ 256 << 20)
          .getMemory(MemoryShare.HTTP_HEADERS);
  private HttpServer server;
  private Socket socket;

  @BeforeEach
  void startServer() throws IOException {
    HttpRouter router = new HttpRouter();
    router.addRoute("PUT", "/count/{name}", this::countBytes);
    router.addRoute("PUT", "/undecided", _ -> HttpReply.ofText(503, "Unknown").toFuture());
    router.addRoute(
        "GET",
        "/echo",
        call -> HttpReply.ofText(200, call.findHeader("value").orElseThrow()).toFuture());
    router.addRoute(
        "GET",
        "/health",
        task -> Thread.ofPlatform().start(task),
        _ -> HttpReply.ofText(200, "healthy").toFuture());
    server =
        HttpServer.start(
            Settings.DEFAULTS.with(CoordinatorSettings.HTTP_ADDRESS, "127.0.0.1:0"),
            router,
            createLimiter(100),
            headerMemory);
    socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.setSoTimeout(60_000);
  }

  @AfterEach
  void stopServer() throws IOException {
    socket.close();
    server.close();
  }

  @Test
  void limitsTheHeaderCountOfEachRequest() throws IOException {
    String request = "GET /health HTTP/1.1\r\n" + "a:\r\n".repeat(200);

    sendText(request + "\r\n" + request + "\r\n" + request + CLOSE);

    assertThat(readUntilClosed())
        .containsSubsequence("healthy", "healthy", "400 Bad Request", "maxHeaderCount=200");
  }

  @Test
  void acceptsHeadersOfWideTables() throws IOException {
    String value = "x".repeat(1_000_000);

    sendText("GET /echo HTTP/1.1\r\nvalue: " + value + "\r\n" + CLOSE);

    assertThat(readUntilClosed().endsWith(value)).isTrue();
  }

  @Test
  void readsBodyOfRequestWithOversizedHeadersSoThatItsSenderGetsTheReply() throws IOException {
    sendText(PUT + "value: " + "x".repeat(1 << 20) + "\r\nContent-Length: 30000000\r\n\r\n");
    sendText("x".repeat(30_000_000));

    assertThat(readUntilClosed()).contains("400 Bad Request", "larger than 1048576 bytes");
  }

  @Test
  void closesConnectionWhoseHeadersExceedTheirMemoryAndReturnsIt() {
    long otherBytes = headerMemory.getLimit() - 300_000;
    headerMemory.reserve(otherBytes);
    EmbeddedChannel channel = new EmbeddedChannel(new RequestDecoder(1 << 20, headerMemory));

    channel.writeInbound(Unpooled.copiedBuffer(PUT + "value: " + "x".repeat(100_000), UTF_8));
    assertThat(channel.isOpen()).isTrue();
    assertThat(headerMemory.getUsedAmount()).isGreaterThan(otherBytes);
    channel.writeInbound(Unpooled.copiedBuffer("x".repeat(100_000), UTF_8));

    assertThat(channel.isOpen()).isFalse();
    assertThat(headerMemory.getUsedAmount()).isEqualTo(otherBytes);
  }

  @Test
  void sendsContinueBeforeChunkedBody() throws IOException {
    sendText(PUT + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n" + CLOSE);
    assertThat(socket.getInputStream().readNBytes(21))
        .asString(UTF_8)
        .isEqualTo("HTTP/1.1 100 Continue");

    sendText("3\r\nabc\r\n2\r\nde\r\n0\r\n\r\n");

    assertThat(readUntilClosed()).endsWith("a b=5");
  }

  @Test
  void answersPipelinedRequestsInOrderAndDiscardsUnreadBodies() throws IOException {
    String largeBody = "Content-Length: 3000000\r\n\r\n" + "x".repeat(3_000_000);

    sendText(
        "PUT /unknown HTTP/1.1\r\n"
            + largeBody
            + PUT
            + largeBody
            + "GET /count/x HTTP/1.1\r\n"
            + CLOSE);

    assertThat(readUntilClosed())
        .containsSubsequence("404 Not Found", "a b=3000000", "405 Method Not Allowed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Content-Length: 200000\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n186a0\r\n"})
  void truncatedBodyNeverEndsNormally(String framing) throws Exception {
    sendText(PUT + framing + "x".repeat(100_000) + "\r\n");
    socket.shutdownOutput();

    assertThat(bodyFailure.get(1, TimeUnit.MINUTES)).hasMessageContaining("truncated");
  }

  @Test
  void doesNotKeepLastConnectionSlotAlive() throws IOException {
    Settings settings = Settings.DEFAULTS.with(CoordinatorSettings.HTTP_ADDRESS, "127.0.0.1:0");
    try (HttpServer fullServer =
            HttpServer.start(settings, new HttpRouter(), createLimiter(1), headerMemory);
        Socket client = new Socket(InetAddress.getLoopbackAddress(), fullServer.getPort())) {
      client.setSoTimeout(60_000);
      client.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));

      assertThat(client.getInputStream()).asString(UTF_8).contains("connection: close");
    }
  }

  @Test
  void answersALongPipelineAfterAHalfClose() throws IOException {
    sendText((PUT + "Content-Length: 1\r\n\r\nx").repeat(300));

    socket.shutdownOutput();

    assertThat(Pattern.compile("a b=1").matcher(readUntilClosed()).results()).hasSize(300);
  }

  /** A server that decodes them all at once must refuse them, or hold their headers in its heap. */
  @Test
  void answersThousandsOfPipelinedRequestsInOrder() throws IOException {
    List<String> values = IntStream.range(0, 3_000).mapToObj("<%d>"::formatted).toList();
    sendText(
        values.stream()
            .map("GET /echo HTTP/1.1\r\nvalue:%s\r\n\r\n"::formatted)
            .collect(Collectors.joining()));

    socket.shutdownOutput();

    assertThat(
            Pattern.compile("<\\d+>").matcher(readUntilClosed()).results().map(MatchResult::group))
        .isEqualTo(values);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void appliesIdleTimeoutOnlyToAReplyWithoutProgress(boolean isReading) throws Exception {
    int replyLength = 48 << 20;
    HttpRouter router = new HttpRouter();
    HttpReply reply = HttpReply.ofText(200, "x".repeat(replyLength));
    router.addRoute("GET", "/large", _ -> reply.toFuture());
    Settings settings =
        Settings.DEFAULTS
            .with(CoordinatorSettings.HTTP_ADDRESS, "127.0.0.1:0")
            .with(HttpSettings.HTTP_IDLE_TIMEOUT, "1500ms");
    try (HttpServer timedServer =
            HttpServer.start(settings, router, createLimiter(100), headerMemory);
        Socket client = new Socket(InetAddress.getLoopbackAddress(), timedServer.getPort())) {
      client.setReceiveBufferSize(256 << 10);
      client.getOutputStream().write(("GET /large HTTP/1.1\r\n" + CLOSE).getBytes(UTF_8));
      long byteCount = 0;
      for (int step = 0; step < 55; step++) {
        byteCount += client.getInputStream().readNBytes(isReading ? 512 << 10 : 1).length;
        Thread.sleep(100);
      }
      byteCount += client.getInputStream().transferTo(OutputStream.nullOutputStream());

      assertThat(byteCount > replyLength).isEqualTo(isReading);
    }
  }

  @Test
  void answersOnARouteExecutorWhileEveryCarrierThreadIsBusy() throws IOException {
    AtomicBoolean finished = new AtomicBoolean();
    try {
      for (int i = 0; i < Runtime.getRuntime().availableProcessors(); i++) {
        Thread.startVirtualThread(
            () -> {
              while (!finished.get()) {
                Thread.onSpinWait();
              }
            });
      }

      sendText("GET /health HTTP/1.1\r\n" + CLOSE);

      assertThat(readUntilClosed()).endsWith("healthy");
    } finally {
      finished.set(true);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Origin: http://warehouse:8030, 200",
    "Origin: https://WAREHOUSE:8030, 200",
    "Origin: http://warehouse:8031, 403",
    "Origin: http://other.example, 403",
    "Origin: null, 403",
    "Sec-Fetch-Site: cross-site, 403",
    "Sec-Fetch-Site: same-site, 403",
    "'Sec-Fetch-Site: same-origin\r\nOrigin: https://proxy.example', 200"
  })
  void refusesStateChangingRequestFromAnotherOrigin(String headers, int expectedStatus)
      throws IOException {
    sendText(PUT + "Host: warehouse:8030\r\n" + headers + "\r\n" + CLOSE);

    assertThat(readUntilClosed()).startsWith("HTTP/1.1 " + expectedStatus);
  }

  @Test
  void answersGetFromAnotherOrigin() throws IOException {
    sendText("GET /health HTTP/1.1\r\nSec-Fetch-Site: cross-site\r\n" + CLOSE);

    assertThat(readUntilClosed()).endsWith("healthy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u0001", "\u001E", "\u001F\u001F", "|\u001F", "\f", "þ"})
  void keepsControlCharactersOfAHeaderValue(String value) throws IOException {
    sendText("GET /echo HTTP/1.1\r\nvalue: " + value + "\r\n" + CLOSE);

    assertThat(readUntilClosed()).endsWith("\r\n\r\n" + value);
  }

  @Test
  void answersHeadWithoutABody() throws IOException {
    sendText("HEAD /health HTTP/1.1\r\n" + CLOSE);

    assertThat(readUntilClosed()).contains("content-length: 7").endsWith("\r\n\r\n");
  }

  @Test
  void closesConnectionAfterARequestWithTwoFramings() throws IOException {
    sendText(
        PUT
            + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\nGET /health HTTP/1.1\r\n"
            + CLOSE);

    assertThat(readUntilClosed()).startsWith("HTTP/1.1").doesNotContain("healthy");
  }

  @Test
  void runsNoPipelinedRequestAfterUnknownOutcome() throws IOException {
    sendText("PUT /undecided HTTP/1.1\r\n\r\nGET /health HTTP/1.1\r\n" + CLOSE);

    assertThat(readUntilClosed()).contains("connection: close").endsWith("Unknown");
  }

  @Test
  void refusesMalformedRequest() throws IOException {
    sendText(PUT + "Content-Length: many\r\n\r\n");

    assertThat(readUntilClosed()).startsWith("HTTP/1.1 400");
  }

  private CompletableFuture<HttpReply> countBytes(HttpCall call) {
    try {
      long byteCount = call.body().transferTo(OutputStream.nullOutputStream());
      return HttpReply.ofText(200, call.getPathParameter("name") + "=" + byteCount).toFuture();
    } catch (IOException e) {
      bodyFailure.complete(e);
      return HttpReply.ofText(400, "").toFuture();
    }
  }

  private ConnectionLimiter createLimiter(int maxCount) {
    return new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock)
        .createHttpConnectionLimiter(maxCount);
  }

  private void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  private String readUntilClosed() throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
