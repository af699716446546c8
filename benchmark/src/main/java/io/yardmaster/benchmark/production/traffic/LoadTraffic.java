package io.yardmaster.benchmark.production.traffic;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.benchmark.driver.DriverClock;
import io.yardmaster.benchmark.driver.LoadDeliveries;
import io.yardmaster.benchmark.driver.LoadOutcome;
import io.yardmaster.benchmark.driver.LoadTransport;
import io.yardmaster.benchmark.driver.RequestLog;
import io.yardmaster.benchmark.driver.StreamLoad;
import io.yardmaster.benchmark.production.check.DatasetHistory;
import io.yardmaster.benchmark.production.data.BodyEncoder;
import io.yardmaster.benchmark.production.data.DataClock;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.LoadFormat;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Generates each load ahead of its scheduled time, sends it then, and records its outcome.
 * Thread-safe.
 */
public final class LoadTraffic implements AutoCloseable {
  public static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(5);
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(2);
  private static final long MIN_LEAD_NANOS = 700_000_000;

  /** In one burst, the bodies of a checkpoint would take several cores and delay all others. */
  private static final long CHECKPOINT_GENERATION_NANOS = 2_000_000_000;

  private static final double GENERATED_BYTES_PER_SECOND = 150e6;
  private static final int PRELOAD_CONCURRENCY = 12;

  private record PreparedLoad(LoadSpec spec, PlannedLoad plan, StreamLoad request, int byteCount) {}

  private record Precommit(PreparedLoad load, LoadOutcome outcome) {}

  private final Map<Dataset, DatasetHistory> histories;
  private final BodyEncoders encoders;
  private final LoadDeliveries deliveries;
  private final Duration retryTimeout;
  private final ExecutorService generators;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("load-timer").daemon().factory());
  private final RequestLog log = new RequestLog();
  private final RequestLog unmeasuredLog = new RequestLog();
  private final Histogram lagMicros = new ConcurrentHistogram(3);
  private final Queue<LoadSample> samples = new ConcurrentLinkedQueue<>();
  private final Queue<CompletableFuture<?>> completions = new ConcurrentLinkedQueue<>();

  /** Loads into datasets that {@code histories} lacks are left to other drivers. */
  public LoadTraffic(
      List<CoordinatorClient> coordinators,
      String database,
      Map<Dataset, DatasetHistory> histories,
      BodyEncoders encoders,
      Duration retryTimeout) {
    this.histories = histories;
    this.encoders = encoders;
    this.retryTimeout = retryTimeout;
    int coreCount = Runtime.getRuntime().availableProcessors();
    deliveries =
        new LoadDeliveries(
            coordinators, database, Optional.empty(), Math.clamp(coreCount / 2, 1, 4));
    generators =
        Executors.newFixedThreadPool(
            Math.clamp(coreCount, 2, 8),
            Thread.ofPlatform().name("body-generator-", 0).daemon().factory());
  }

  public RequestLog getLog() {
    return log;
  }

  /** Returns the log of the preload and the warm-up. */
  public RequestLog getUnmeasuredLog() {
    return unmeasuredLog;
  }

  public Histogram getLagMicros() {
    return lagMicros;
  }

  /** Returns the loads of the warm-up and of the measured window. */
  public List<LoadSample> listSamples() {
    return List.copyOf(samples);
  }

  /** Sends the loads of each dataset, a few at a time, and waits until they are visible. */
  public void preloadRows(Map<Dataset, List<PlannedLoad>> loadsByDataset) {
    Semaphore permits = new Semaphore(PRELOAD_CONCURRENCY);
    loadsByDataset.forEach(
        (dataset, loads) -> {
          for (PlannedLoad plan : loads) {
            acquirePreloadPermits(permits, 1);
            LoadSpec spec =
                new LoadSpec(
                    dataset,
                    plan.table(),
                    false,
                    List.of(),
                    plan.countRows(),
                    0,
                    LoadFormat.CSV,
                    false);
            var _ =
                generateBody(spec, plan, Duration.ZERO)
                    .thenCompose(
                        load ->
                            deliveries.sendStreamLoad(
                                load.request(),
                                LoadTransport.PRELOAD,
                                REPLY_TIMEOUT,
                                unmeasuredLog))
                    .thenAccept(
                        outcome -> {
                          getHistory(dataset).recordOutcome(plan, outcome);
                          permits.release();
                        });
          }
        });
    acquirePreloadPermits(permits, PRELOAD_CONCURRENCY);
  }

  /** Returns how long before the warm-up {@link #generateLoads} has to start. */
  public static long getLeadNanos(LoadStream stream) {
    return MIN_LEAD_NANOS
        + (stream.arrivals() == LoadStream.Arrivals.CHECKPOINTS ? CHECKPOINT_GENERATION_NANOS : 0)
        + (long) (1e9 * stream.maxLoadBytes() / GENERATED_BYTES_PER_SECOND);
  }

  /** Schedules the loads of {@code stream}, and returns shortly before the last is due. */
  public void generateLoads(LoadStream stream, Schedule schedule, SplittableRandom random) {
    if (stream.arrivals() == LoadStream.Arrivals.CHECKPOINTS) {
      generateCheckpoints(stream, schedule, random);
      return;
    }
    boolean isPeriodic = stream.arrivals() == LoadStream.Arrivals.PERIODIC;
    long nanos = schedule.warmUpStartNanos();
    while (nanos < schedule.endNanos()) {
      long scheduledNanos = nanos;
      LoadSpec spec = stream.generator().apply(random);
      RandomGenerator keyRandom = random.split();
      if (histories.containsKey(spec.dataset())
          && (isPeriodic || nanos > schedule.warmUpStartNanos())) {
        Schedule.waitUntil(nanos - getLeadNanos(stream));
        completions.add(
            prepareLoad(spec, nanos, Duration.ZERO, schedule, keyRandom)
                .thenCompose(
                    load ->
                        sendLoad(load, LoadTransport.KEEP_ALIVE, scheduledNanos, schedule)
                            .thenAccept(
                                outcome ->
                                    recordLoad(load, false, outcome, scheduledNanos, schedule))));
      }
      nanos =
          isPeriodic
              ? nanos + (long) (1e9 / stream.loadsPerSecond())
              : schedule.drawNextArrival(
                  nanos, stream.loadsPerSecond(), schedule::getLoadRateFactor, random);
    }
  }

  /**
   * Waits for the open loads. Those that are unfinished at {@code deadlineNanos} count as failed.
   */
  public void drainLoads(long deadlineNanos) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new));
    Polling.waitUntil(Duration.ofNanos(deadlineNanos - DriverClock.readNanos()), all::isDone);
    Polling.requireWithin(
        REPLY_TIMEOUT,
        "the driver to abandon its loads",
        () -> {
          deliveries.abandonLoads();
          return all.isDone();
        });
    all.join();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    generators.shutdownNow();
    deliveries.close();
  }

  private void acquirePreloadPermits(Semaphore permits, int count) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, count, REPLY_TIMEOUT)) {
      throw new ClusterException(
          "The preload made no progress for %d s; errors: %s"
              .formatted(REPLY_TIMEOUT.toSeconds(), unmeasuredLog.getErrorKinds()));
    }
  }

  /** The writers of a table are one job, which commits once all of them have pre-committed. */
  private void generateCheckpoints(LoadStream stream, Schedule schedule, SplittableRandom random) {
    long intervalNanos = CHECKPOINT_INTERVAL.toNanos();
    long firstNanos = schedule.warmUpStartNanos() + intervalNanos;
    double dueLoadCount = 0.5;
    for (long nanos = firstNanos; nanos < schedule.endNanos(); nanos += intervalNanos) {
      long checkpointNanos = nanos;
      dueLoadCount +=
          stream.loadsPerSecond()
              * CHECKPOINT_INTERVAL.toSeconds()
              * schedule.getLoadRateFactor(nanos);
      long generationNanos = nanos - intervalNanos - getLeadNanos(stream);
      long stepNanos = (long) (CHECKPOINT_GENERATION_NANOS / Math.max(1, dueLoadCount));
      Map<Dataset, List<CompletableFuture<Precommit>>> jobs = new HashMap<>();
      for (; dueLoadCount >= 1; dueLoadCount--, generationNanos += stepNanos) {
        Schedule.waitUntil(generationNanos);
        LoadSpec spec = stream.generator().apply(random);
        RandomGenerator keyRandom = random.split();
        if (histories.containsKey(spec.dataset())) {
          jobs.computeIfAbsent(spec.dataset(), _ -> new ArrayList<>())
              .add(
                  prepareLoad(spec, nanos, CHECKPOINT_INTERVAL, schedule, keyRandom)
                      .thenCompose(
                          load ->
                              sendLoad(load, LoadTransport.PRECOMMIT, checkpointNanos, schedule)
                                  .thenApply(outcome -> new Precommit(load, outcome))));
        }
      }
      for (List<CompletableFuture<Precommit>> job : jobs.values()) {
        CompletableFuture<Void> barrier =
            CompletableFuture.allOf(job.toArray(CompletableFuture<?>[]::new));
        job.forEach(
            precommit ->
                completions.add(
                    barrier.thenCompose(
                        _ -> commitLoad(precommit.join(), checkpointNanos, schedule))));
      }
    }
  }

  private CompletableFuture<Void> commitLoad(
      Precommit precommit, long checkpointNanos, Schedule schedule) {
    long commitNanos = DriverClock.readNanos();
    CompletableFuture<LoadOutcome> commit =
        precommit.outcome().succeeded()
            ? sendLoad(precommit.load(), LoadTransport.COMMIT, checkpointNanos, schedule)
            : CompletableFuture.completedFuture(LoadOutcome.NOT_SENT);
    return commit.thenAccept(
        outcome -> {
          // The reply's own phases include the time for which the body was streamed.
          Map<String, Long> phases = new LinkedHashMap<>();
          if (outcome.succeeded()) {
            long precommitNanos = precommit.outcome().visibleNanos();
            phases.put("precommit", Math.max(0, precommitNanos - checkpointNanos) / 1000);
            phases.put("other_writers", (commitNanos - precommitNanos) / 1000);
            phases.put("second_phase", (outcome.visibleNanos() - commitNanos) / 1000);
          }
          // No answer may contain the load before its commit is sent.
          LoadOutcome combined =
              new LoadOutcome(outcome.sentNanos(), outcome.visibleNanos(), Set.of(), phases);
          recordLoad(precommit.load(), true, combined, checkpointNanos, schedule);
        });
  }

  /** The result completes when the body is ready and its first byte is due. */
  private CompletableFuture<PreparedLoad> prepareLoad(
      LoadSpec spec,
      long scheduledNanos,
      Duration sendDuration,
      Schedule schedule,
      RandomGenerator random) {
    DataClock clock = spec.dataset().getDomains().getClock();
    int currentSecond = clock.toSecond(DriverClock.readNanos());
    int second = Math.max(currentSecond, clock.toSecond(scheduledNanos));
    PlannedLoad plan =
        spec.dataset()
            .getKeys()
            .planLoad(
                spec.table(),
                spec.isPartial(),
                spec.ages(),
                spec.rowCount(),
                spec.existingShare(),
                second,
                currentSecond,
                random);
    long dueNanos = schedule.getSendNanos(scheduledNanos - sendDuration.toNanos());
    CompletableFuture<Boolean> isDue = new CompletableFuture<>();
    var _ =
        timer.schedule(
            () -> isDue.complete(true), dueNanos - DriverClock.readNanos(), TimeUnit.NANOSECONDS);
    return generateBody(spec, plan, Duration.ofNanos(Math.max(0, scheduledNanos - dueNanos)))
        .thenCombine(
            isDue,
            (load, _) -> {
              if (schedule.isMeasured(scheduledNanos)) {
                lagMicros.recordValue(Math.max(0, DriverClock.readNanos() - dueNanos) / 1000);
              }
              return load;
            });
  }

  private CompletableFuture<PreparedLoad> generateBody(
      LoadSpec spec, PlannedLoad plan, Duration sendDuration) {
    return CompletableFuture.supplyAsync(
        () -> {
          BodyEncoder encoder =
              encoders.getEncoder(spec.dataset(), spec.table(), spec.isPartial(), spec.format());
          ByteBuffer body = encoder.encodeBody(plan);
          StreamLoad request =
              new StreamLoad(
                  spec.table().name(),
                  plan.getLabel(),
                  encoder.createHeaders(spec.isCompressed()),
                  spec.isCompressed() ? BodyEncoder.compressBody(body) : body,
                  sendDuration,
                  REPLY_TIMEOUT);
          return new PreparedLoad(spec, plan, request, body.remaining());
        },
        generators);
  }

  private CompletableFuture<LoadOutcome> sendLoad(
      PreparedLoad load, LoadTransport transport, long scheduledNanos, Schedule schedule) {
    return deliveries.sendStreamLoad(
        load.request(),
        transport,
        retryTimeout.plus(load.request().sendDuration()),
        schedule.isMeasured(scheduledNanos) ? log : unmeasuredLog);
  }

  private void recordLoad(
      PreparedLoad load,
      boolean isTwoPhase,
      LoadOutcome outcome,
      long scheduledNanos,
      Schedule schedule) {
    getHistory(load.spec().dataset()).recordOutcome(load.plan(), outcome);
    RequestLog.Timing timing = new RequestLog.Timing(scheduledNanos, outcome.visibleNanos(), "");
    int rowCount = load.plan().countRows();
    samples.add(
        new LoadSample(
            load.spec(),
            isTwoPhase,
            rowCount,
            load.plan().countExistingKeys(),
            load.byteCount(),
            timing,
            outcome.microsByPhase()));
    if (schedule.isMeasured(scheduledNanos)) {
      log.recordTiming(timing);
    }
    if (schedule.isMeasured(outcome.visibleNanos())) {
      log.recordRows(rowCount);
    }
  }

  private DatasetHistory getHistory(Dataset dataset) {
    return Objects.requireNonNull(histories.get(dataset));
  }
}
