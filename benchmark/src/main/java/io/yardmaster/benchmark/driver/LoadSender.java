package io.yardmaster.benchmark.driver;

import io.netty.handler.ssl.SslContext;
import io.yardmaster.benchmark.workload.Load;
import io.yardmaster.benchmark.workload.LoadGenerator;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.history.LoadRecord;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sends the loads of a workload, and records their outcomes. Thread-safe. */
final class LoadSender implements AutoCloseable {
  private static final int EVENT_LOOP_COUNT = 2;

  private final LoadDeliveries deliveries;
  private final List<InsertClient> insertClients;
  private final LoadGenerator generator;
  private final Consumer<LoadRecord> recorder;

  LoadSender(
      List<CoordinatorClient> coordinators,
      String database,
      Optional<SslContext> tls,
      LoadGenerator generator,
      Consumer<LoadRecord> recorder) {
    this.generator = generator;
    this.recorder = recorder;
    deliveries = new LoadDeliveries(coordinators, database, tls, EVENT_LOOP_COUNT);
    insertClients =
        coordinators.stream().map(coordinator -> new InsertClient(coordinator, database)).toList();
  }

  LoadDeliveries getDeliveries() {
    return deliveries;
  }

  /** Returns whether {@code load} became visible before it was abandoned. */
  CompletableFuture<Boolean> sendLoad(
      Load load,
      LoadTransport transport,
      long scheduledNanos,
      Optional<Duration> duplicateDelay,
      RequestLog log) {
    CompletableFuture<Boolean> isVisible = new CompletableFuture<>();
    deliveries.startDelivery(
        route -> bindLoad(load, transport, route),
        transport.getRetryTimeout(),
        duplicateDelay,
        log,
        (coordinator, visibleNanos) -> {
          RequestLog.Timing timing =
              new RequestLog.Timing(
                  scheduledNanos + transport.getSendDuration().toNanos(),
                  visibleNanos,
                  coordinator.mysqlAddress());
          log.recordTiming(timing);
          if (timing.succeeded()) {
            log.recordRows(load.changes().added().size());
            generator.markAcknowledged(load);
          }
          isVisible.complete(timing.succeeded());
        },
        outcome -> {
          // No answer may contain a pre-committed load before its commit is sent.
          if (transport != LoadTransport.PRECOMMIT) {
            recorder.accept(
                new LoadRecord(
                    load.table().name(),
                    load.label(),
                    load.changes(),
                    outcome.sentNanos(),
                    outcome.visibleNanos(),
                    outcome.transactionIds()));
          }
        });
    return isVisible;
  }

  private LoadClient bindLoad(Load load, LoadTransport transport, LoadDeliveries.Route route) {
    if (transport == LoadTransport.INSERT) {
      return insertClients.get(route.coordinatorIndex()).bindLoad(load, route.eventLoop());
    }
    return callback ->
        route.httpClient().sendLoad(createRequest(load, transport), transport, callback);
  }

  private static StreamLoad createRequest(Load load, LoadTransport transport) {
    Map<String, String> headers = new HashMap<>(load.format().getHeaders());
    if (transport == LoadTransport.NAMED_COLUMNS) {
      headers.put("columns", load.table().formatColumnNames());
    }
    return new StreamLoad(
        load.table().name(),
        load.label(),
        headers,
        ByteBuffer.wrap(load.body()),
        transport.getSendDuration(),
        transport.getReplyTimeout());
  }

  @Override
  public void close() {
    deliveries.close();
    insertClients.forEach(InsertClient::close);
  }
}
