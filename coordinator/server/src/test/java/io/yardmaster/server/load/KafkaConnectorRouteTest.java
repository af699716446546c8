package io.yardmaster.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRoute;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.server.http.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaConnectorRouteTest {
  private static final String CONNECTOR_LABEL =
      "label: scans__KC_0__KC_freight_scans__KC_41__KC_1700000000000";
  private static final HttpRoute UNKNOWN_OUTCOME = _ -> HttpReply.ofText(503, "Unknown").toFuture();

  @ParameterizedTest
  @CsvSource({CONNECTOR_LABEL + ", 200", "group_commit: sync_mode, 200", "label: scans-0042, 503"})
  void onlyKafkaConnectorGetsUnknownOutcomeWithStatus200(String header, int expectedStatus)
      throws IOException {
    assertThat(
            sendLoad(
                (_, _) -> UNKNOWN_OUTCOME, header + "\r\ntimeout: 0", /* closesOutput= */ false))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .endsWith("Unknown");
  }

  @Test
  void repeatsRefusedLoadWithWholeBody() throws IOException {
    KafkaConnectorRoute.AttemptFactory attempts =
        (body, isRepeated) ->
            _ -> {
              byte[] bytes =
                  body.openStream(Duration.ofMinutes(1), () -> {}).readNBytes(isRepeated ? 100 : 2);
              return HttpReply.ofText(isRepeated ? 200 : 503, new String(bytes, UTF_8)).toFuture();
            };

    assertThat(sendLoad(attempts, CONNECTOR_LABEL, /* closesOutput= */ false))
        .endsWith("\r\n1,Cork");
  }

  @Test
  void stopsRepeatingOnceSenderHasClosedConnection() throws IOException {
    assertThat(sendLoad((_, _) -> UNKNOWN_OUTCOME, CONNECTOR_LABEL, /* closesOutput= */ true))
        .endsWith("Unknown");
  }

  @Test
  void internalErrorHasStatus200() throws IOException {
    HttpRoute failure = _ -> CompletableFuture.failedFuture(new IllegalStateException("defect"));

    assertThat(sendLoad((_, _) -> failure, CONNECTOR_LABEL, /* closesOutput= */ false))
        .startsWith("HTTP/1.1 200")
        .contains("Internal Error");
  }

  @Test
  void loadWaitsForSpaceInFullSpool() throws IOException, InterruptedException {
    SpoolSpace space = new SpoolSpace(16);
    assertThat(space.tryAcquire(15, 0, 15, Duration.ZERO)).isTrue();
    Runnable endOtherLoadDuringWait =
        () ->
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS)
                .execute(() -> space.release(15));
    KafkaConnectorRoute.AttemptFactory attempts =
        (body, isRepeated) ->
            _ -> {
              int byteCount =
                  body.openStream(Duration.ofMinutes(1), endOtherLoadDuringWait)
                      .readAllBytes()
                      .length;
              return HttpReply.ofText(
                      isRepeated ? 200 : 503, isRepeated ? "Loaded " + byteCount : "Refused")
                  .toFuture();
            };

    assertThat(
            sendLoad(
                new KafkaConnectorRoute(attempts, space),
                CONNECTOR_LABEL,
                "1,Cork",
                /* closesOutput= */ false))
        .endsWith("Loaded 6");
    assertThat(space.tryAcquire(15, 0, 15, Duration.ZERO)).isTrue();
  }

  @Test
  void declaredLengthsOfSlowUploadsLeaveSpoolToOtherLoads() throws IOException {
    String firstBytes = "x".repeat(64 << 10); // A route starts once its request buffer is full.
    CountDownLatch startedUploads = new CountDownLatch(2);
    CompletableFuture<HttpReply> uploadReply = new CompletableFuture<>();
    KafkaConnectorRoute route =
        new KafkaConnectorRoute(
            (body, isRepeated) ->
                _ -> {
                  var _ = body.openStream(Duration.ofSeconds(2), () -> {}).readNBytes(6);
                  if (body.estimateLength() > 6) {
                    startedUploads.countDown();
                    return uploadReply;
                  }
                  return HttpReply.ofText(isRepeated ? 200 : 503, isRepeated ? "Loaded" : "Refused")
                      .toFuture();
                });
    try (ExecutorService senders = Executors.newCachedThreadPool()) {
      try {
        for (int length : new int[] {1 << 30, (1 << 30) - 1}) {
          var _ =
              senders.submit(
                  () ->
                      sendLoad(
                          route, CONNECTOR_LABEL, firstBytes, length, /* closesOutput= */ false));
        }
        assertThat(Uninterruptibles.awaitUninterruptibly(startedUploads, Duration.ofMinutes(1)))
            .isTrue();

        assertThat(sendLoad(route, CONNECTOR_LABEL, "1,Cork", /* closesOutput= */ false))
            .endsWith("Loaded");
      } finally {
        uploadReply.complete(HttpReply.ofText(200, "Ended"));
      }
    }
  }

  @Test
  void attemptsOfUnlabeledLoadShareOneLabel() throws IOException {
    List<String> labels = new CopyOnWriteArrayList<>();
    KafkaConnectorRoute.AttemptFactory attempts =
        (_, isRepeated) ->
            call -> {
              labels.add(call.findHeader("label").orElse(""));
              return HttpReply.ofText(isRepeated ? 200 : 503, "done").toFuture();
            };

    assertThat(sendLoad(attempts, "group_commit: sync_mode", /* closesOutput= */ false))
        .endsWith("done");
    assertThat(labels).hasSize(2).containsOnly(labels.getFirst()).doesNotContain("");
  }

  @ParameterizedTest
  @CsvSource({"Fail, Unknown", "Success, Success", "Publish Timeout, Publish Timeout"})
  void onlyCommitResolvesUnknownOutcome(String lastStatus, String expectedStatus)
      throws IOException {
    KafkaConnectorRoute.AttemptFactory attempts =
        (_, isRepeated) ->
            _ ->
                HttpReply.ofJson(
                        isRepeated ? 200 : 503,
                        Map.of("Status", isRepeated ? lastStatus : "Unknown"))
                    .toFuture();

    assertThat(sendLoad(attempts, CONNECTOR_LABEL, /* closesOutput= */ false))
        .contains(expectedStatus);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeBodyIsNotLoadedAfterSenderHasClosedConnection(boolean opensBody) throws IOException {
    KafkaConnectorRoute.AttemptFactory attempts =
        (body, isRepeated) ->
            _ -> {
              if (isRepeated || opensBody) {
                var _ =
                    body.openStream(Duration.ofMinutes(1), () -> {})
                        .readNBytes(isRepeated ? Integer.MAX_VALUE : 1);
              }
              return HttpReply.ofText(isRepeated ? 200 : 503, isRepeated ? "Loaded" : "Refused")
                  .toFuture();
            };

    assertThat(
            sendLoad(
                new KafkaConnectorRoute(attempts),
                CONNECTOR_LABEL,
                "x".repeat(2 << 20),
                /* closesOutput= */ true))
        .doesNotContain("Loaded");
  }

  private static String sendLoad(
      KafkaConnectorRoute.AttemptFactory attempts, String headers, boolean closesOutput)
      throws IOException {
    return sendLoad(new KafkaConnectorRoute(attempts), headers, "1,Cork", closesOutput);
  }

  private static String sendLoad(
      KafkaConnectorRoute route, String headers, String body, boolean closesOutput)
      throws IOException {
    return sendLoad(route, headers, body, body.length(), closesOutput);
  }

  private static String sendLoad(
      KafkaConnectorRoute route,
      String headers,
      String body,
      int contentLength,
      boolean closesOutput)
      throws IOException {
    HttpRouter router = new HttpRouter();
    router.addRoute("PUT", "/load", route);
    String request =
        String.join(
            "\r\n",
            "PUT /load HTTP/1.0",
            "Authorization: Basic cm9vdDo=",
            "User-Agent: Apache-HttpClient/4.5.13",
            "Content-Length: " + contentLength,
            headers,
            "",
            body);
    try (ThreadEventLoop clock = new ThreadEventLoop("timers");
        HttpServer server =
            HttpServer.start(
                Settings.DEFAULTS.with(CoordinatorSettings.HTTP_ADDRESS, "127.0.0.1:0"),
                router,
                new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock)
                    .createHttpConnectionLimiter(100));
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      if (closesOutput) {
        socket.shutdownOutput();
      }
      // The server keeps the connection open until the body is complete.
      int replyLength = body.length() < contentLength ? 1 : Integer.MAX_VALUE;
      return new String(socket.getInputStream().readNBytes(replyLength), UTF_8);
    }
  }
}
