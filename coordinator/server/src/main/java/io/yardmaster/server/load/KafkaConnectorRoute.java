package io.yardmaster.server.load;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import io.yardmaster.common.Futures;
import io.yardmaster.ingest.stream.LoadBody;
import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRoute;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Protects Doris's Kafka connector from two replies that make it commit offsets of rows that were
 * not loaded. It takes any status but 200 for a success, so it gets no other. It discards its
 * buffer after a failure, so a load that can be retried is repeated here until its timeout.
 */
final class KafkaConnectorRoute implements HttpRoute {
  private static final Logger logger = LoggerFactory.getLogger(KafkaConnectorRoute.class);
  private static final String LABEL_SEPARATOR = "__KC_";
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);
  private static final long MEAN_RETRY_DELAY_MILLIS = 1000;

  /** Creates the route that runs one attempt of a load. */
  @FunctionalInterface
  interface AttemptFactory {
    HttpRoute createAttempt(LoadBody body, boolean isRepeated);
  }

  private final AttemptFactory attempts;
  private final Semaphore freeSpoolBytes = new Semaphore(Integer.MAX_VALUE);

  KafkaConnectorRoute(AttemptFactory attempts) {
    this.attempts = attempts;
  }

  @Override
  public CompletionStage<HttpReply> handleCall(HttpCall call) throws IOException {
    LoadBody body = new HttpLoadBody(call.body());
    if (!isFromConnector(call)) {
      return attempts.createAttempt(body, /* isRepeated= */ false).handleCall(call);
    }
    try (SpooledLoadBody spooled = new SpooledLoadBody(body, freeSpoolBytes)) {
      return repeatLoad(call, spooled).withStatus(200).toFuture();
    } catch (IOException | RuntimeException e) {
      logger.error("A load of the Kafka connector failed", e);
      return HttpReply.ofEnvelope(200, 500, "Internal Error", e.getMessage()).toFuture();
    }
  }

  private HttpReply repeatLoad(HttpCall call, SpooledLoadBody body) throws IOException {
    Duration timeout =
        call.findHeader("timeout")
            .map(Ints::tryParse)
            .map(Duration::ofSeconds)
            .orElse(DEFAULT_TIMEOUT);
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (int attemptCount = 1; ; attemptCount++) {
      HttpReply reply =
          Futures.await(
              attempts
                  .createAttempt(body, /* isRepeated= */ attemptCount > 1)
                  .handleCall(call)
                  .toCompletableFuture());
      if (!reply.isRetryable()) {
        return reply;
      }
      if (!body.isRepeatable()
          || stopwatch.elapsed().compareTo(timeout) >= 0
          || !awaitNextAttempt(call)) {
        logger.warn(
            "Giving up the Kafka connector's load with label={} after attemptCount={} in {}; without max.retries=0 the connector may skip its rows",
            call.findHeader("label").orElse(""),
            attemptCount,
            stopwatch);
        return reply;
      }
    }
  }

  /**
   * Returns false if the sender has gone: its successor loads newer rows, which must not be
   * overwritten.
   */
  private static boolean awaitNextAttempt(HttpCall call) {
    try {
      return !call.body()
          .awaitSenderClose(
              Duration.ofMillis(ThreadLocalRandom.current().nextLong(2 * MEAN_RETRY_DELAY_MILLIS)));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** With group_commit the connector sends no label, and only its HTTP library identifies it. */
  private static boolean isFromConnector(HttpCall call) {
    return call.findHeader("authorization").isPresent()
        && call.findHeader("label")
            .map(label -> label.contains(LABEL_SEPARATOR))
            .orElseGet(
                () ->
                    call.findHeader("group_commit").isPresent()
                        && call.findHeader("user-agent")
                            .orElse("")
                            .startsWith("Apache-HttpClient"));
  }
}
