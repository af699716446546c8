package io.yardmaster.benchmark.driver;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.yardmaster.benchmark.workload.Load;
import io.yardmaster.benchmark.workload.LoadGenerator;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.history.LoadRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Spreads loads over the coordinators and records their outcomes. Thread-safe. */
final class LoadSender implements AutoCloseable {
  private static final int EVENT_LOOP_COUNT = 2;

  private record ClientShard(
      EventLoop eventLoop, ListMultimap<LoadTransport, LoadClient> clients) {}

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          EVENT_LOOP_COUNT,
          new DefaultThreadFactory("load-sender", true),
          NioIoHandler.newFactory());
  private final List<ClientShard> shards = new ArrayList<>();
  private final Map<LoadDelivery, EventLoop> unsettledDeliveries = new ConcurrentHashMap<>();
  private final AtomicLong loadCount = new AtomicLong();
  private final List<CoordinatorClient> coordinators;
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
    this.coordinators = coordinators;
    insertClients =
        coordinators.stream().map(coordinator -> new InsertClient(coordinator, database)).toList();
    for (int index = 0; index < EVENT_LOOP_COUNT; index++) {
      shards.add(createClientShard(eventLoops.next(), database, tls));
    }
  }

  private ClientShard createClientShard(
      EventLoop eventLoop, String database, Optional<SslContext> tls) {
    ListMultimap<LoadTransport, LoadClient> clients = ArrayListMultimap.create();
    for (int index = 0; index < coordinators.size(); index++) {
      StreamLoadClient httpClient =
          new StreamLoadClient(eventLoop, coordinators.get(index), database, tls);
      for (LoadTransport transport : LoadTransport.values()) {
        clients.put(
            transport,
            transport == LoadTransport.INSERT
                ? insertClients.get(index).bindToEventLoop(eventLoop)
                : (load, callback) -> httpClient.sendLoad(load, transport, callback));
      }
    }
    return new ClientShard(eventLoop, clients);
  }

  /** Returns whether {@code load} became visible before it was abandoned. */
  CompletableFuture<Boolean> sendLoad(
      Load load,
      LoadTransport transport,
      long scheduledNanos,
      Optional<Duration> duplicateDelay,
      RequestLog log) {
    long sequence = loadCount.getAndIncrement();
    ClientShard shard = shards.get((int) (sequence % shards.size()));
    int clientIndex = (int) (sequence / shards.size() % coordinators.size());
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    LoadDelivery delivery =
        new LoadDelivery(
            load,
            shard.eventLoop(),
            shard.clients().get(transport),
            transport.getRetryTimeout(),
            log,
            new LoadDelivery.Listener() {
              @Override
              public void onFinished(long visibleNanos) {
                RequestLog.Timing timing =
                    new RequestLog.Timing(
                        scheduledNanos + transport.getSendDuration().toNanos(),
                        visibleNanos,
                        coordinators.get(clientIndex).mysqlAddress());
                log.recordTiming(timing);
                if (timing.succeeded()) {
                  log.recordRows(load.changes().added().size());
                  generator.markAcknowledged(load);
                }
                outcome.complete(timing.succeeded());
              }

              @Override
              public void onSettled(LoadDelivery settledDelivery, LoadRecord record) {
                // No answer may contain a pre-committed load before its commit is sent.
                if (transport != LoadTransport.PRECOMMIT) {
                  recorder.accept(record);
                }
                unsettledDeliveries.remove(settledDelivery);
              }
            });
    unsettledDeliveries.put(delivery, shard.eventLoop());
    shard.eventLoop().execute(() -> delivery.start(clientIndex, duplicateDelay));
    return outcome;
  }

  boolean isIdle() {
    return unsettledDeliveries.isEmpty();
  }

  void abandonLoads() {
    unsettledDeliveries.forEach((delivery, eventLoop) -> eventLoop.execute(delivery::abandon));
    Polling.requireWithin(Duration.ofMinutes(1), "the driver to abandon its loads", this::isIdle);
  }

  @Override
  public void close() {
    abandonLoads();
    insertClients.forEach(InsertClient::close);
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
