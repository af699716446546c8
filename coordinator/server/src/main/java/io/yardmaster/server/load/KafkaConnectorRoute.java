package io.yardmaster.server.load;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Ints;
import io.yardmaster.common.Futures;
import io.yardmaster.ingest.stream.LoadBody;
import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRoute;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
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
  private static final long SPOOL_CAPACITY_BYTES = 2L << 30;
  private static final long MEAN_RETRY_DELAY_MILLIS = 1000;

  private static final ImmutableSet<String> LOADED_STATUSES =
      ImmutableSet.of("Success", "Publish Timeout");

  /** Creates the route that runs one attempt of a load. */
  @FunctionalInterface
  interface AttemptFactory {
    HttpRoute createAttempt(LoadBody body, boolean isRepeated);
  }

  private final AttemptFactory attempts;
  private final SpoolSpace spoolSpace;

  KafkaConnectorRoute(AttemptFactory attempts) {
    this(attempts, new SpoolSpace(SPOOL_CAPACITY_BYTES));
  }

  KafkaConnectorRoute(AttemptFactory attempts, SpoolSpace spoolSpace) {
    this.attempts = attempts;
    this.spoolSpace = spoolSpace;
  }

  @Override
  public CompletionStage<HttpReply> handleCall(HttpCall call) throws IOException {
    if (!isFromConnector(call)) {
      return attempts
          .createAttempt(new HttpLoadBody(call.body()), /* isRepeated= */ false)
          .handleCall(call);
    }
    // Only a common label keeps two attempts from both taking effect.
    String label = findLabel(call).orElseGet(() -> UUID.randomUUID().toString());
    try (SpooledLoadBody spooled = new SpooledLoadBody(call.body(), spoolSpace)) {
      return repeatLoad(call.withHeader("label", label), spooled).withStatus(200).toFuture();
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
    HttpReply unknownOutcome = null;
    for (int attemptCount = 1; ; attemptCount++) {
      HttpReply reply =
          Futures.await(
              attempts
                  .createAttempt(body, /* isRepeated= */ attemptCount > 1)
                  .handleCall(call)
                  .toCompletableFuture());
      String status = reply.getJsonMember("Status");
      if (LOADED_STATUSES.contains(status)) {
        return reply;
      }
      if (status.equals("Unknown")) {
        unknownOutcome = reply;
      }
      // A later attempt's failure does not stop an earlier one from taking effect.
      HttpReply finalReply = Objects.requireNonNullElse(unknownOutcome, reply);
      if (!reply.isRetryable()) {
        return finalReply;
      }
      Duration delay =
          Duration.ofMillis(ThreadLocalRandom.current().nextLong(2 * MEAN_RETRY_DELAY_MILLIS));
      if (stopwatch.elapsed().plus(delay).compareTo(timeout) >= 0 || !body.awaitRepetition(delay)) {
        logger.warn(
            "Giving up the Kafka connector's load with label={} after attemptCount={} in {}; without max.retries=0 the connector may skip its rows",
            call.findHeader("label").orElse(""),
            attemptCount,
            stopwatch);
        return finalReply;
      }
      body.setEarlierAttemptTime(stopwatch.elapsed());
    }
  }

  private static Optional<String> findLabel(HttpCall call) {
    return call.findHeader("label").filter(label -> !label.isEmpty());
  }

  /** With group_commit the connector sends no label, and only its HTTP library identifies it. */
  private static boolean isFromConnector(HttpCall call) {
    return call.findHeader("authorization").isPresent()
        && findLabel(call)
            .map(label -> label.contains(LABEL_SEPARATOR))
            .orElseGet(
                () ->
                    call.findHeader("group_commit").isPresent()
                        && call.findHeader("user-agent")
                            .orElse("")
                            .startsWith("Apache-HttpClient"));
  }
}
