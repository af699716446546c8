package io.yardmaster.benchmark.driver;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/**
 * Spreads loads over event loops and coordinators, and retries each until it is visible.
 * Thread-safe.
 */
public final class LoadDeliveries implements AutoCloseable {
  /** The connections from one event loop to one coordinator. */
  record Route(EventLoop eventLoop, int coordinatorIndex, StreamLoadClient httpClient) {}

  private final EventLoopGroup eventLoops;
  private final List<List<Route>> routesByEventLoop = new ArrayList<>();
  private final Map<LoadDelivery, EventLoop> unsettledDeliveries = new ConcurrentHashMap<>();
  private final AtomicLong loadCount = new AtomicLong();
  private final List<CoordinatorClient> coordinators;

  public LoadDeliveries(
      List<CoordinatorClient> coordinators,
      String database,
      Optional<SslContext> tls,
      int eventLoopCount) {
    this.coordinators = coordinators;
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            eventLoopCount,
            new DefaultThreadFactory("load-sender", true),
            NioIoHandler.newFactory());
    for (int count = 0; count < eventLoopCount; count++) {
      EventLoop eventLoop = eventLoops.next();
      routesByEventLoop.add(
          IntStream.range(0, coordinators.size())
              .mapToObj(
                  index ->
                      new Route(
                          eventLoop,
                          index,
                          new StreamLoadClient(eventLoop, coordinators.get(index), database, tls)))
              .toList());
    }
  }

  /**
   * Sends {@code load} until it succeeds or is abandoned. Only the first attempt takes its {@code
   * sendDuration}. Errors and phases are recorded in {@code log}, but not the latency.
   */
  public CompletableFuture<LoadOutcome> sendStreamLoad(
      StreamLoad load, LoadTransport transport, Duration retryTimeout, RequestLog log) {
    AtomicReference<StreamLoad> nextAttempt = new AtomicReference<>(load);
    CompletableFuture<LoadOutcome> outcome = new CompletableFuture<>();
    startDelivery(
        route ->
            callback ->
                route
                    .httpClient()
                    .sendLoad(
                        nextAttempt.getAndSet(load.withoutSendDuration()), transport, callback),
        retryTimeout,
        Optional.empty(),
        log,
        (_, _) -> {},
        outcome::complete);
    return outcome;
  }

  /**
   * Starts a {@link LoadDelivery}.
   *
   * @param finishListener gets the coordinator of the first attempt, and the time of visibility
   */
  void startDelivery(
      Function<Route, LoadClient> clientFactory,
      Duration retryTimeout,
      Optional<Duration> duplicateDelay,
      RequestLog log,
      ObjLongConsumer<CoordinatorClient> finishListener,
      Consumer<LoadOutcome> outcomeListener) {
    long sequence = loadCount.getAndIncrement();
    List<Route> routes = routesByEventLoop.get((int) (sequence % routesByEventLoop.size()));
    int coordinatorIndex = (int) (sequence / routesByEventLoop.size() % coordinators.size());
    EventLoop eventLoop = routes.getFirst().eventLoop();
    LoadDelivery delivery =
        new LoadDelivery(
            eventLoop,
            routes.stream().map(clientFactory).toList(),
            retryTimeout,
            log,
            new LoadDelivery.Listener() {
              @Override
              public void onFinished(long visibleNanos) {
                finishListener.accept(coordinators.get(coordinatorIndex), visibleNanos);
              }

              @Override
              public void onSettled(LoadDelivery settledDelivery, LoadOutcome outcome) {
                outcomeListener.accept(outcome);
                unsettledDeliveries.remove(settledDelivery);
              }
            });
    unsettledDeliveries.put(delivery, eventLoop);
    eventLoop.execute(() -> delivery.start(coordinatorIndex, duplicateDelay));
  }

  public boolean isIdle() {
    return unsettledDeliveries.isEmpty();
  }

  public void abandonLoads() {
    Polling.requireWithin(
        Duration.ofMinutes(1),
        "the driver to abandon its loads",
        () -> {
          // Abandoning a pre-commit can start the commits of its checkpoint.
          unsettledDeliveries.forEach(
              (delivery, eventLoop) -> eventLoop.execute(delivery::abandon));
          return isIdle();
        });
  }

  @Override
  public void close() {
    abandonLoads();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
