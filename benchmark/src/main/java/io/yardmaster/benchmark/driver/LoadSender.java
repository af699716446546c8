package io.yardmaster.benchmark.driver;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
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

  private record Lane(EventLoop eventLoop, List<StreamLoadClient> clients) {}

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          EVENT_LOOP_COUNT,
          new DefaultThreadFactory("load-sender", true),
          NioIoHandler.newFactory());
  private final List<Lane> lanes = new ArrayList<>();
  private final Map<LoadDelivery, EventLoop> unsettledDeliveries = new ConcurrentHashMap<>();
  private final AtomicLong loadCount = new AtomicLong();
  private final LoadGenerator generator;
  private final Consumer<LoadRecord> recorder;

  LoadSender(
      List<CoordinatorClient> coordinators,
      String database,
      LoadGenerator generator,
      Consumer<LoadRecord> recorder) {
    this.generator = generator;
    this.recorder = recorder;
    for (int index = 0; index < EVENT_LOOP_COUNT; index++) {
      EventLoop eventLoop = eventLoops.next();
      lanes.add(
          new Lane(
              eventLoop,
              coordinators.stream()
                  .map(coordinator -> new StreamLoadClient(eventLoop, coordinator, database))
                  .toList()));
    }
  }

  /** Returns whether {@code load} became visible before it was abandoned. */
  CompletableFuture<Boolean> sendLoad(
      Load load, long scheduledNanos, Optional<Duration> duplicateDelay, RequestLog log) {
    long sequence = loadCount.getAndIncrement();
    Lane lane = lanes.get((int) (sequence % lanes.size()));
    int clientIndex = (int) (sequence / lanes.size() % lane.clients().size());
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    LoadDelivery delivery =
        new LoadDelivery(
            load,
            lane.eventLoop(),
            lane.clients(),
            log,
            new LoadDelivery.Listener() {
              @Override
              public void onFinished(long visibleNanos) {
                RequestLog.Timing timing =
                    new RequestLog.Timing(
                        scheduledNanos,
                        visibleNanos,
                        lane.clients().get(clientIndex).getCoordinator().mysqlAddress());
                log.recordTiming(timing);
                if (timing.succeeded()) {
                  generator.markAcknowledged(load);
                }
                outcome.complete(timing.succeeded());
              }

              @Override
              public void onSettled(LoadDelivery settledDelivery, LoadRecord record) {
                recorder.accept(record);
                unsettledDeliveries.remove(settledDelivery);
              }
            });
    unsettledDeliveries.put(delivery, lane.eventLoop());
    lane.eventLoop().execute(() -> delivery.start(clientIndex, duplicateDelay));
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
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
