package io.yardmaster.server.load;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import io.yardmaster.admission.Budget;
import io.yardmaster.common.Futures;
import io.yardmaster.ingest.stream.LoadBody;
import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRoute;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Protects Doris's Kafka connector from two replies that make it commit offsets of rows that were
 * not loaded. It takes any status but 200 for a success, so it gets no other. It discards its
 * buffer after a failure, so a load that can be retried is repeated here until its timeout.
 *
 * <p>A load of a {@link LoadSender} that would duplicate its rows is repeated too, from when it may
 * have committed until it is visible.
 */
final class KafkaConnectorRoute implements HttpRoute {
  private static final Logger logger = LoggerFactory.getLogger(KafkaConnectorRoute.class);

  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);
  private static final long SPOOL_CAPACITY_BYTES = 2L << 30;
  private static final long MEAN_RETRY_DELAY_MILLIS = 1000;

  /** Creates the route that runs one attempt of a load. */
  @FunctionalInterface
  interface AttemptFactory {
    /** With {@code ownsLabel}, an earlier attempt may have taken the label, which is a success. */
    HttpRoute createAttempt(LoadBody body, boolean ownsLabel);
  }

  private final AttemptFactory attempts;
  private final SpoolSpace spoolSpace;
  private final SpoolFile.Factory spoolFiles;

  KafkaConnectorRoute(AttemptFactory attempts, Budget loadMemory) {
    this(
        attempts,
        loadMemory,
        new SpoolSpace(SPOOL_CAPACITY_BYTES),
        Path.of(System.getProperty("java.io.tmpdir")));
  }

  KafkaConnectorRoute(
      AttemptFactory attempts, Budget loadMemory, SpoolSpace spoolSpace, Path spoolDirectory) {
    spoolFiles = new SpoolFile.Factory(spoolDirectory, loadMemory);
    this.attempts = attempts;
    this.spoolSpace = spoolSpace;
  }

  @Override
  public CompletionStage<HttpReply> handleCall(HttpCall call) throws IOException {
    LoadSender sender = LoadSender.identifySender(call);
    if (sender == LoadSender.OTHER || sender == LoadSender.RETRIES_TAKEN_LABEL) {
      return attempts
          .createAttempt(
              new HttpLoadBody(call.body()),
              /* ownsLabel= */ sender == LoadSender.RETRIES_TAKEN_LABEL)
          .handleCall(call);
    }
    boolean isKafka = sender == LoadSender.KAFKA_CONNECTOR;
    // Only a common label keeps two attempts from both taking effect.
    String label = LoadSender.findLabel(call).orElseGet(() -> UUID.randomUUID().toString());
    try (SpooledLoadBody spooled =
        new SpooledLoadBody(call.body(), spoolSpace, spoolFiles.createFile())) {
      HttpReply reply = repeatLoad(call.withHeader("label", label), spooled, isKafka);
      return (isKafka ? reply.withStatus(200) : reply).toFuture();
    } catch (IOException | RuntimeException e) {
      if (!isKafka) {
        throw e;
      }
      logger.error("A load of the Kafka connector failed", e);
      return HttpReply.ofEnvelope(200, 500, "Internal Error", e.getMessage()).toFuture();
    }
  }

  @Override
  public HttpReply adaptRejection(Map<String, String> headers, HttpReply reply) {
    return LoadSender.isKafkaLabel(headers.getOrDefault("label", ""))
        ? reply.withStatus(200)
        : reply;
  }

  private HttpReply repeatLoad(HttpCall call, SpooledLoadBody body, boolean isKafka)
      throws IOException {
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
                  .createAttempt(body, /* ownsLabel= */ unknownOutcome != null)
                  .handleCall(call)
                  .toCompletableFuture());
      String status = reply.getJsonMember("Status");
      boolean isUnpublished = status.equals("Publish Timeout");
      if (status.equals("Success") || (isUnpublished && isKafka)) {
        return reply;
      }
      if (isUnpublished || status.equals("Unknown")) {
        unknownOutcome = reply;
      }
      // A later attempt's failure does not stop an earlier one from taking effect.
      HttpReply finalReply = Objects.requireNonNullElse(unknownOutcome, reply);
      if (!(isUnpublished || reply.isRetryable()) || (!isKafka && unknownOutcome == null)) {
        return finalReply;
      }
      // The minimum leaves time to notice a sender that has closed its connection.
      Duration delay =
          Duration.ofMillis(
              MEAN_RETRY_DELAY_MILLIS / 2
                  + ThreadLocalRandom.current().nextLong(MEAN_RETRY_DELAY_MILLIS));
      if (stopwatch.elapsed().plus(delay).compareTo(timeout) >= 0 || !body.awaitRepetition(delay)) {
        logger.warn(
            isKafka
                ? "Giving up the Kafka connector's load with label={} after attemptCount={} in {}; without max.retries=0 the connector may skip its rows"
                : "Giving up the load with label={} after attemptCount={} in {}; its sender may duplicate its rows",
            call.findHeader("label").orElse(""),
            attemptCount,
            stopwatch);
        return finalReply;
      }
      body.setEarlierAttemptTime(stopwatch.elapsed());
    }
  }
}
