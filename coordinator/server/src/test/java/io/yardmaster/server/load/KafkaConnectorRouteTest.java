package io.yardmaster.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.ingest.stream.LoadBody;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRoute;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.server.http.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class KafkaConnectorRouteTest {
  @AutoClose private static final ThreadEventLoop CLOCK = new ThreadEventLoop("memory-timers");
  private static final Budget MEMORY =
      new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), CLOCK)
          .getMemory(MemoryShare.LOADS);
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

  @ParameterizedTest
  @CsvSource({CONNECTOR_LABEL + ", 200", "label: scans-0042, 400"})
  void onlyKafkaConnectorGetsOversizedHeadersRefusedWithStatus200(String header, int expectedStatus)
      throws IOException {
    String headers = header + "\r\ntimeout: 0\r\ncolumns: " + "x".repeat(1 << 20);

    assertThat(sendLoad((_, _) -> UNKNOWN_OUTCOME, headers, /* closesOutput= */ false))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains("larger than");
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
  void loadWaitsForSpaceInFullSpool(@TempDir Path directory)
      throws IOException, InterruptedException {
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
                new KafkaConnectorRoute(markRepetitions(attempts), MEMORY, space, directory),
                CONNECTOR_LABEL,
                "1,Cork",
                /* closesOutput= */ false))
        .endsWith("Loaded 6");
    assertThat(space.tryAcquire(15, 0, 15, Duration.ZERO)).isTrue();
    assertThat(space.tryAcquire(1, 0, 1, Duration.ZERO)).as("space released twice").isFalse();
  }

  @Test
  void repeatsWholeBodyAfterStallListenerFailsDuringWaitForSpace(@TempDir Path directory)
      throws IOException, InterruptedException {
    SpoolSpace space = new SpoolSpace(16);
    assertThat(space.tryAcquire(15, 0, 15, Duration.ZERO)).isTrue();
    Runnable failFlush =
        () -> {
          space.release(15);
          throw new IllegalStateException("no replica majority");
        };
    KafkaConnectorRoute.AttemptFactory attempts =
        (body, isRepeated) ->
            _ -> {
              InputStream input =
                  body.openStream(Duration.ofMinutes(1), isRepeated ? () -> {} : failFlush);
              if (isRepeated) {
                return HttpReply.ofText(200, "Loaded " + new String(input.readAllBytes(), UTF_8))
                    .toFuture();
              }
              assertThatIllegalStateException().isThrownBy(() -> input.readNBytes(2));
              return HttpReply.ofText(503, "Refused").toFuture();
            };
    var route = new KafkaConnectorRoute(markRepetitions(attempts), MEMORY, space, directory);

    assertThat(sendLoad(route, CONNECTOR_LABEL, "1,Cork", /* closesOutput= */ false))
        .endsWith("Loaded 1,Cork");
  }

  @Test
  void stallAfterFailedAttemptDoesNotRunItsListener() throws IOException {
    AtomicInteger stallCount = new AtomicInteger();
    KafkaConnectorRoute.AttemptFactory attempts =
        (body, _) ->
            _ -> {
              var _ = body.openStream(Duration.ofSeconds(1), stallCount::incrementAndGet);
              return HttpReply.ofText(503, "Refused").toFuture();
            };
    String firstBytes = "x".repeat(64 << 10); // A route starts once its request buffer is full.

    // The last byte never arrives, so the reply follows the body's timeout.
    assertThat(
            sendLoad(
                new KafkaConnectorRoute(attempts, MEMORY),
                CONNECTOR_LABEL,
                firstBytes,
                firstBytes.length() + 1,
                /* closesOutput= */ false))
        .isNotEmpty();
    assertThat(stallCount).hasValue(0);
  }

  @Test
  void declaredLengthsOfSlowUploadsLeaveSpoolToOtherLoads() throws IOException {
    String firstBytes = "x".repeat(64 << 10); // A route starts once its request buffer is full.
    CountDownLatch startedUploads = new CountDownLatch(2);
    CompletableFuture<HttpReply> uploadReply = new CompletableFuture<>();
    KafkaConnectorRoute route =
        new KafkaConnectorRoute(
            markRepetitions(
                (body, isRepeated) ->
                    _ -> {
                      var _ = body.openStream(Duration.ofSeconds(2), () -> {}).readNBytes(6);
                      if (body.estimateLength() > 6) {
                        startedUploads.countDown();
                        return uploadReply;
                      }
                      return HttpReply.ofText(
                              isRepeated ? 200 : 503, isRepeated ? "Loaded" : "Refused")
                          .toFuture();
                    }),
            MEMORY);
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
  @Tag("long")
  @ExpectedToFail(
      value = "WRITES-16: no table or user has a share of the spool",
      withExceptions = AssertionError.class)
  void repeatsLoadWhileOtherLoadsFillSpool(@TempDir Path spoolDirectory)
      throws IOException, InterruptedException {
    int bodyLength = 2 << 20;
    SpoolSpace space = new SpoolSpace(128L * bodyLength);
    for (int index = 0; index < 128; index++) {
      var _ = space.tryAcquire(bodyLength, 0, bodyLength, Duration.ZERO);
    }
    KafkaConnectorRoute.AttemptFactory attempts =
        (body, isRepeated) ->
            _ -> {
              var _ = body.openStream(Duration.ofSeconds(1), () -> {}).readAllBytes();
              return HttpReply.ofText(isRepeated ? 200 : 503, isRepeated ? "Loaded" : "Refused")
                  .toFuture();
            };
    var route = new KafkaConnectorRoute(markRepetitions(attempts), MEMORY, space, spoolDirectory);

    assertThat(sendLoad(route, CONNECTOR_LABEL, "x".repeat(bodyLength), /* closesOutput= */ false))
        .endsWith("Loaded");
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
                new KafkaConnectorRoute(markRepetitions(attempts), MEMORY),
                CONNECTOR_LABEL,
                "x".repeat(2 << 20),
                /* closesOutput= */ true))
        .doesNotContain("Loaded");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "User-Agent: Vector/0.53.0\r\nlabel: vector_freight_scans_1",
        "User-Agent: rest-client/2.1.0 (linux x86_64) jruby/9.4.5.0\r\ngroup_commit: sync_mode"
      })
  void senderWithoutStableLabelGetsNoReplyBeforeItsLoadIsVisible(String headers)
      throws IOException {
    Iterator<String> statuses = List.of("Unknown", "Publish Timeout", "Success").iterator();
    KafkaConnectorRoute.AttemptFactory attempts =
        (_, _) ->
            _ -> {
              String status = statuses.next();
              return HttpReply.ofJson(
                      status.equals("Unknown") ? 503 : 200, Map.of("Status", status))
                  .toFuture();
            };

    assertThat(sendLoad(attempts, headers, /* closesOutput= */ false)).contains("Success");
  }

  @Test
  void vectorGetsRefusalAtOnce() throws IOException {
    KafkaConnectorRoute.AttemptFactory attempts =
        (_, isRepeated) ->
            _ ->
                HttpReply.ofJson(503, Map.of("Status", isRepeated ? "Success" : "Fail")).toFuture();

    assertThat(sendLoad(attempts, "User-Agent: Vector/0.53.0", /* closesOutput= */ false))
        .startsWith("HTTP/1.1 503")
        .contains("Fail");
  }

  @ParameterizedTest
  @CsvSource({
    "logstash_freight_scans_20260305_101500_123_546b0d46-c438-4526-baf6-574c83f849d6, true",
    "scans-0042, false"
  })
  void onlyLabelOfLogstashCountsAsItsOwnRepetition(String label, boolean expected)
      throws IOException {
    KafkaConnectorRoute.AttemptFactory attempts =
        (_, isRepeated) -> _ -> HttpReply.ofText(200, "" + isRepeated).toFuture();

    assertThat(
            sendLoad(
                new KafkaConnectorRoute(attempts, MEMORY),
                "User-Agent: rest-client/2.1.0\r\nlabel: " + label,
                "1,Cork",
                /* closesOutput= */ false))
        .endsWith("" + expected);
  }

  @Test
  void repeatsLoadIfSpoolDirectoryIsUnwritable(@TempDir Path directory) throws IOException {
    String rows = "1,Cork\n".repeat(30_000);
    KafkaConnectorRoute.AttemptFactory attempts =
        (body, isRepeated) ->
            _ -> {
              byte[] bytes =
                  body.openStream(Duration.ofMinutes(1), () -> {})
                      .readNBytes(isRepeated ? Integer.MAX_VALUE : 2);
              return HttpReply.ofText(
                      isRepeated ? 200 : 503, "isComplete=" + new String(bytes, UTF_8).equals(rows))
                  .toFuture();
            };
    KafkaConnectorRoute route =
        new KafkaConnectorRoute(
            markRepetitions(attempts),
            MEMORY,
            new SpoolSpace(1 << 20),
            directory.resolve("missing"));

    assertThat(sendLoad(route, CONNECTOR_LABEL, rows, /* closesOutput= */ false))
        .endsWith("isComplete=true");
  }

  @ParameterizedTest
  @CsvSource({"Fail, false", "Unknown, true"})
  void repetitionOwnsTakenLabelOnlyAfterUnknownOutcome(String firstStatus, boolean expected)
      throws IOException {
    List<Boolean> ownerships = new CopyOnWriteArrayList<>();
    KafkaConnectorRoute route =
        new KafkaConnectorRoute(
            (_, ownsLabel) ->
                _ -> {
                  ownerships.add(ownsLabel);
                  boolean isFirst = ownerships.size() == 1;
                  return HttpReply.ofJson(
                          isFirst ? 503 : 200, Map.of("Status", isFirst ? firstStatus : "Success"))
                      .toFuture();
                },
            MEMORY);

    assertThat(sendLoad(route, CONNECTOR_LABEL, "1,Cork", /* closesOutput= */ false))
        .contains("Success");
    assertThat(ownerships).containsExactly(false, expected);
  }

  private static String sendLoad(
      KafkaConnectorRoute.AttemptFactory attempts, String headers, boolean closesOutput)
      throws IOException {
    return sendLoad(
        new KafkaConnectorRoute(markRepetitions(attempts), MEMORY),
        headers,
        "1,Cork",
        closesOutput);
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
            "Content-Length: " + contentLength,
            headers.startsWith("User-Agent")
                ? headers
                : "User-Agent: Apache-HttpClient/4.5.13\r\n" + headers,
            "",
            body);
    try (ThreadEventLoop clock = new ThreadEventLoop("timers");
        HttpServer server =
            HttpServer.start(
                Settings.DEFAULTS.with(CoordinatorSettings.HTTP_ADDRESS, "127.0.0.1:0"),
                router,
                new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock)
                    .createHttpConnectionLimiter(100),
                MEMORY);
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

  /** Passes {@code attempts} whether an attempt is a repetition, as its second argument. */
  private static KafkaConnectorRoute.AttemptFactory markRepetitions(
      KafkaConnectorRoute.AttemptFactory attempts) {
    Set<LoadBody> seenBodies = ConcurrentHashMap.newKeySet();
    return (body, _) -> attempts.createAttempt(body, !seenBodies.add(body));
  }
}
