package io.yardmaster.benchmark.driver;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.benchmark.heavy.HeavyDatabase;
import io.yardmaster.benchmark.workload.Load;
import io.yardmaster.benchmark.workload.LoadShape;
import io.yardmaster.benchmark.workload.QueryGenerator;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Running request generators. The open-loop ones keep to their schedule however slow the cluster
 * is, and latency counts from the scheduled time. Its methods belong to one controlling thread.
 */
public final class Traffic {
  private static final double DUPLICATE_SHARE = 0.02;
  private static final Duration MAX_DUPLICATE_DELAY = Duration.ofMillis(200);

  /**
   * From this rate on, a generator wakes once in each {@link #BATCH_INTERVAL_NANOS} instead of for
   * each arrival. No request is sent early, and the delay counts in its latency.
   */
  private static final double MIN_BATCHED_ARRIVALS_PER_SECOND = 5_000;

  private static final long BATCH_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

  private final Driver driver;
  private final TrafficShape shape;
  private final SplittableRandom seeds;
  private final RequestLog loads = new RequestLog();
  private final RequestLog queries = new RequestLog();
  private final RequestLog neighbors = new RequestLog();
  private final RequestLog backgroundRequests = neighbors.getPart("background");
  private final Histogram lagMicros = new ConcurrentHistogram(2);
  private final List<CompletableFuture<Void>> generators = new ArrayList<>();
  private final Queue<CompletableFuture<Void>> lateSubmissions = new ConcurrentLinkedQueue<>();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final long startNanos = DriverClock.readNanos();
  private final AtomicLong sentLoadCount = new AtomicLong();
  private Optional<CheckpointWriters> checkpointWriters = Optional.empty();
  private long endNanos = Long.MAX_VALUE;
  private volatile double loadRateFactor = 1;

  Traffic(Driver driver, TrafficShape shape, SplittableRandom seeds) {
    this.driver = driver;
    this.shape = shape;
    this.seeds = seeds;
  }

  void start() {
    if (shape.loadsPerMinute() > 0) {
      RandomGenerator random = seeds.split();
      startArrivals(
          "load-generator",
          () -> getLoadArrivalsPerSecond() * loadRateFactor,
          shape.loadShape().arrivals()::compressNanos,
          () -> prepareLoads(random));
    }
    if (shape.queriesPerSecond() > 0) {
      QueryGenerator generator = createQueryGenerator(shape.queriesPerSecond());
      startArrivals(
          "query-generator",
          generator::getArrivalsPerSecond,
          LongUnaryOperator.identity(),
          () -> prepareQueries(generator.generateArrival()));
    }
    for (int client = 0; client < shape.closedLoopClientCount(); client++) {
      sendNextClosedLoopLoad(seeds.split());
    }
  }

  /** Multiplies the rate of open-loop loads, whose sizes stay the same. */
  public void setLoadRateFactor(double factor) {
    loadRateFactor = factor;
  }

  /** Sends {@code queryCount} additional queries in the same instant. */
  public void sendQueryBurst(int queryCount) {
    QueryGenerator generator = createQueryGenerator(queryCount);
    prepareQueries(
            Stream.generate(generator::generateArrival)
                .flatMap(List::stream)
                .limit(queryCount)
                .toList())
        .accept(DriverClock.readNanos());
  }

  /** Sends in one instant the loads that senders would have kept during {@code outage}. */
  public void sendLoadBurst(Duration outage) {
    RandomGenerator random = seeds.split();
    List<LongConsumer> arrivals =
        Stream.generate(() -> prepareLoads(random))
            .limit((long) (getLoadArrivalsPerSecond() * outage.toSeconds()))
            .toList();
    long scheduledNanos = DriverClock.readNanos();
    arrivals.forEach(arrival -> arrival.accept(scheduledNanos));
  }

  /** Repeats {@code job} until the traffic stops. */
  public void startBackgroundJob(BackgroundJob job) {
    BackgroundClient client =
        new BackgroundClient(driver, seeds.split(), stopSignal, backgroundRequests);
    startGenerator("background-job", () -> client.runJob(job));
  }

  /** Starts the clients of {@code job}, spread over the coordinators. */
  public void startReaders(ReaderJob job) {
    for (CoordinatorClient coordinator :
        Iterables.limit(Iterables.cycle(driver.getTrafficClients()), job.clientCount)) {
      BackgroundReader reader =
          new BackgroundReader(
              job,
              driver,
              coordinator,
              createQueryGenerator(1),
              seeds.split(),
              stopSignal,
              backgroundRequests);
      // On virtual threads, they would occupy the carriers of the measured connections.
      startGenerator("background-reader", reader);
    }
  }

  /** Repeats the request of the case that {@code database} was created for. */
  public void startHeavyClients(HeavyDatabase database) {
    HeavyClients clients = new HeavyClients(database, stopSignal, backgroundRequests);
    for (int index = 0; index < database.heavyCase().getClientCount(); index++) {
      startGenerator("heavy-client", clients::repeatRequests);
    }
  }

  /** Starts the {@link CheckpointWriters}. */
  public void startCheckpoints(int writerCount) {
    CheckpointWriters writers =
        new CheckpointWriters(driver, writerCount, seeds.split(), neighbors);
    checkpointWriters = Optional.of(writers);
    startGenerator("checkpoint-writers", () -> writers.sendCheckpoints(stopSignal));
  }

  public RequestLog getLoads() {
    return loads;
  }

  public RequestLog getQueries() {
    return queries;
  }

  /** Stops generating, and waits until each load has been acknowledged by some coordinator. */
  public void finishLoads(Duration timeout) {
    stopGenerators();
    Polling.requireWithin(
        timeout,
        "all loads to become visible",
        () ->
            loads.getFinishedCount() == sentLoadCount.get()
                && checkpointWriters.map(CheckpointWriters::hasFinishedAllLoads).orElse(true));
  }

  private void stopGenerators() {
    endNanos = Math.min(endNanos, DriverClock.readNanos());
    stopSignal.countDown();
    generators.forEach(CompletableFuture::join);
    lateSubmissions.forEach(CompletableFuture::join);
  }

  /** Stops generating. Requests that are unfinished after {@code drainTimeout} count as failed. */
  public TrafficResult stop(Duration drainTimeout) {
    stopGenerators();
    driver.drainRequests(drainTimeout);
    return new TrafficResult(startNanos, endNanos, loads, queries, neighbors, lagMicros);
  }

  private void startGenerator(String threadName, Runnable generator) {
    generators.add(
        CompletableFuture.runAsync(
            generator, task -> Thread.ofPlatform().name(threadName).daemon().start(task)));
  }

  /**
   * Runs a Poisson process, whose times since the start pass through {@code schedule}. Each arrival
   * is prepared first, and sent when its time has come.
   */
  private void startArrivals(
      String threadName,
      DoubleSupplier arrivalsPerSecond,
      LongUnaryOperator schedule,
      Supplier<LongConsumer> preparation) {
    RandomGenerator random = seeds.split();
    startGenerator(
        threadName,
        () -> {
          long poissonNanos = 0;
          while (stopSignal.getCount() > 0) {
            LongConsumer arrival = preparation.get();
            poissonNanos +=
                (long) (random.nextExponential() / arrivalsPerSecond.getAsDouble() * 1e9);
            long scheduledNanos = startNanos + schedule.applyAsLong(poissonNanos);
            long wakeUpNanos =
                arrivalsPerSecond.getAsDouble() < MIN_BATCHED_ARRIVALS_PER_SECOND
                    ? scheduledNanos
                    : Math.ceilDiv(scheduledNanos, BATCH_INTERVAL_NANOS) * BATCH_INTERVAL_NANOS;
            if (Uninterruptibles.awaitUninterruptibly(
                stopSignal, Duration.ofNanos(wakeUpNanos - DriverClock.readNanos()))) {
              // A prepared load has locked its keys, so it is sent early rather than dropped.
              scheduledNanos = Math.min(scheduledNanos, DriverClock.readNanos());
            }
            lagMicros.recordValue(Math.max(0, DriverClock.readNanos() - scheduledNanos) / 1000);
            arrival.accept(scheduledNanos);
          }
        });
  }

  private double getLoadArrivalsPerSecond() {
    return shape.loadsPerMinute() / 60 * shape.loadShape().arrivals().computeArrivalsPerLoad();
  }

  private LongConsumer prepareLoads(RandomGenerator random) {
    Table table = driver.getWarehouse().drawTable(random);
    LoadShape loadShape = shape.loadShape();
    List<LongConsumer> arrival =
        Stream.generate(() -> prepareLoad(random, table))
            .limit(loadShape.arrivals().drawLoadCount(random))
            .toList();
    return scheduledNanos -> arrival.forEach(load -> load.accept(scheduledNanos));
  }

  /** A large load is generated on another thread, since it would make the next arrivals late. */
  private LongConsumer prepareLoad(RandomGenerator random, Table table) {
    int rowCount = shape.loadShape().drawRowCount(random, shape.loadsPerMinute());
    RandomGenerator rowRandom = new SplittableRandom(random.nextLong());
    Optional<Duration> duplicateDelay = drawDuplicateDelay(random);
    CompletableFuture<Load> generation =
        CompletableFuture.supplyAsync(
            () ->
                driver
                    .getLoadGenerator()
                    .generateLoad(
                        rowRandom,
                        table,
                        rowCount,
                        shape.loadShape().partitions(),
                        shape.loadTransport() == LoadTransport.INSERT),
            rowCount < LoadShape.LARGE_ROW_COUNT ? Runnable::run : ForkJoinPool.commonPool());
    return scheduledNanos -> {
      CompletableFuture<Void> submission =
          generation.thenAccept(load -> sendLoad(load, scheduledNanos, duplicateDelay));
      if (submission.state() != Future.State.SUCCESS) {
        lateSubmissions.add(submission);
      }
    };
  }

  /** Half of the duplicates race with their original, and the others mostly follow its reply. */
  private static Optional<Duration> drawDuplicateDelay(RandomGenerator random) {
    if (random.nextDouble() >= DUPLICATE_SHARE) {
      return Optional.empty();
    }
    return Optional.of(
        random.nextBoolean()
            ? Duration.ZERO
            : Duration.ofNanos(random.nextLong(MAX_DUPLICATE_DELAY.toNanos())));
  }

  private void sendNextClosedLoopLoad(RandomGenerator random) {
    if (stopSignal.getCount() > 0) {
      Load load =
          driver
              .getLoadGenerator()
              .generateLoad(random, driver.getWarehouse().drawTable(random), 1);
      sendLoad(load, DriverClock.readNanos(), Optional.empty())
          .thenRun(() -> sendNextClosedLoopLoad(random));
    }
  }

  private CompletableFuture<Void> sendLoad(
      Load load, long scheduledNanos, Optional<Duration> duplicateDelay) {
    sentLoadCount.incrementAndGet();
    return driver
        .getLoadSender()
        .sendLoad(load, shape.loadTransport(), scheduledNanos, duplicateDelay, loads)
        .thenAccept(
            visible -> {
              if (visible && shape.readBack()) {
                prepareQueries(List.of(QueryGenerator.createReadBackQuery(load)))
                    .accept(DriverClock.readNanos());
              }
            });
  }

  private LongConsumer prepareQueries(List<Query> arrival) {
    return scheduledNanos ->
        arrival.forEach(
            query ->
                driver
                    .getQuerySender()
                    .sendQuery(
                        query,
                        shape.queryStyle(),
                        scheduledNanos,
                        false,
                        getQueryLog(query.shape())));
  }

  private RequestLog getQueryLog(QueryShape queryShape) {
    String kind =
        switch (queryShape) {
          case LOOK_UP -> "point_queries";
          case AD_HOC, AD_HOC_WEIGHT_RANGE -> "ad_hoc_queries";
          default -> TrafficResult.PANELS;
        };
    return queries.getPart(kind).getPart(queryShape.name());
  }

  private QueryGenerator createQueryGenerator(double queriesPerSecond) {
    return new QueryGenerator(
        driver.getWarehouse(),
        driver.getLoadGenerator(),
        seeds.split(),
        shape.queryMix(),
        queriesPerSecond);
  }
}
