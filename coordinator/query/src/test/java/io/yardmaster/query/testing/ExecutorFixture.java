package io.yardmaster.query.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.topology.ClusterTopology;
import io.yardmaster.common.DeferringEventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryExecutor;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.cache.DispatchingViewScanner;
import io.yardmaster.query.execution.DistributedQueryExecutor;
import io.yardmaster.resultcache.disk.DiskContext;
import io.yardmaster.resultcache.store.CacheEnvironment;
import io.yardmaster.resultcache.store.ResultCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** An executor over fake nodes, on a virtual clock. */
public final class ExecutorFixture {
  public static final QueryOptions OPTIONS =
      new QueryOptions("analyst", Duration.ofMinutes(5), true, 0);

  public final ManualEventLoop eventLoop = new ManualEventLoop();
  public final MeterRegistry meterRegistry = new SimpleMeterRegistry();
  public final FakeStorageNodes nodes;
  public final FakeDeltaSource deltas;
  public final List<String> alerts = new CopyOnWriteArrayList<>();
  private final Map<Long, Long> moveNanosByTableId = new ConcurrentHashMap<>();
  public final Admission admission;
  public final QueryExecutor executor;
  private ResultCache cache;
  private final TestWarehouse warehouse;
  public final ClusterTopology topology;
  private final ClusterStatus.Builder status = ClusterStatus.newBuilder();
  private final List<Thread> readerThreads = new ArrayList<>();

  public ExecutorFixture(TestWarehouse warehouse, Settings settings) {
    this(warehouse, settings, null);
  }

  /** {@code disk} is null for a cache without files. */
  public ExecutorFixture(TestWarehouse warehouse, Settings settings, DiskContext disk) {
    this.warehouse = warehouse;
    topology = new ClusterTopology(warehouse::getImage, eventLoop);
    nodes = new FakeStorageNodes(warehouse, eventLoop);
    deltas = new FakeDeltaSource(warehouse);
    admission =
        new Admission(
            settings
                .with(AdmissionSettings.SPILL_DIRECTORY, System.getProperty("java.io.tmpdir"))
                .with(AdmissionSettings.MAX_SPILL_BYTES, "256MiB"),
            meterRegistry,
            new DeferringEventLoop(eventLoop));
    executor =
        new DistributedQueryExecutor(
            settings,
            meterRegistry,
            nodes,
            topology,
            warehouse::getImage,
            admission,
            new Random(1),
            dispatcher ->
                cache =
                    ResultCache.start(
                        new CacheEnvironment(
                            settings,
                            meterRegistry,
                            admission,
                            warehouse::getImage,
                            deltas,
                            image ->
                                DispatchingViewScanner.createDetached(
                                        dispatcher, admission.getClock(), image)
                                    .withPacing(admission),
                            Runnable::run,
                            Runnable::run,
                            new Random(1),
                            this::listFormerTables,
                            alerts::add),
                        disk));
  }

  public ResultCache getCache() {
    return cache;
  }

  public synchronized void markNodeDead(long nodeId) {
    status.addNodesBuilder().setNodeId(nodeId).setAlive(false);
    topology.updateLiveness(status.build());
  }

  public synchronized void markAllNodesAlive() {
    topology.updateLiveness(status.clear().build());
  }

  public QueryResult openResult(LogicalPlan plan) {
    return executor.execute(plan, warehouse.getImage(), OPTIONS);
  }

  /** Returns the sorted rows of {@code plan} at the current image. */
  @CanIgnoreReturnValue
  public List<String> runQuery(LogicalPlan plan) {
    return awaitRows(startReader(openResult(plan)));
  }

  /** Reads and closes {@code result} on a new thread, and returns once that blocks or ends. */
  public CompletableFuture<List<String>> startReader(QueryResult result) {
    CompletableFuture<List<String>> rows =
        CompletableFuture.supplyAsync(
            () -> {
              try (result) {
                return Plans.readSortedRows(result::nextBatch);
              }
            },
            task -> readerThreads.add(Thread.ofPlatform().daemon().start(task)));
    waitUntilReadersBlock();
    return rows;
  }

  /** Advances the clock whenever all readers are blocked. */
  @CanIgnoreReturnValue
  public List<String> awaitRows(CompletableFuture<List<String>> rows) {
    for (waitUntilReadersBlock(); !rows.isDone(); waitUntilReadersBlock()) {
      eventLoop.runNextTimer();
    }
    if (rows.isCompletedExceptionally()) {
      throw YardmasterException.from(rows.exceptionNow());
    }
    return rows.resultNow();
  }

  /** Runs the timers that are due within {@code duration}. */
  public void advanceClock(Duration duration) {
    CompletableFuture<Duration> end = new CompletableFuture<>();
    eventLoop.schedule(duration, () -> end.complete(duration));
    while (!end.isDone()) {
      eventLoop.runNextTimer();
    }
  }

  /**
   * Declares that the last routed query of {@code tableId} has ended, and that its owners have
   * changed.
   */
  public void moveTable(long tableId) {
    moveNanosByTableId.put(tableId, eventLoop.nanoTime());
  }

  private Map<Long, Duration> listFormerTables() {
    long nowNanos = eventLoop.nanoTime();
    return Maps.transformValues(moveNanosByTableId, nanos -> Duration.ofNanos(nowNanos - nanos));
  }

  public double getCount(String counterName, String... tags) {
    return meterRegistry.get(counterName).tags(tags).counter().count();
  }

  /** Lets the builds of the result cache end first, since they outlive their queries. */
  public void assertNothingLeaked() {
    long deadlineNanos = eventLoop.nanoTime() + Duration.ofMinutes(10).toNanos();
    Gauge builds =
        meterRegistry.get("yardmaster.admission.used").tag("resource", "cache_builds").gauge();
    while (builds.value() > 0 && eventLoop.nanoTime() < deadlineNanos) {
      eventLoop.runNextTimer();
    }
    assertThat(nodes.getOpenFragmentCount()).as("open fragments").isZero();

    assertThat(meterRegistry.get("yardmaster.admission.used").gauges())
        .filteredOn(gauge -> !Objects.equals(gauge.getId().getTag("resource"), "result_cache"))
        .allMatch(gauge -> gauge.value() == 0);
  }

  public void waitUntilReadersEnd() {
    readerThreads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  /** A reader that waits for a future parks with that future as its blocker. */
  public void waitUntilReadersBlock() {
    Predicate<Thread> isBlocked =
        thread -> LockSupport.getBlocker(thread) instanceof Future<?> future && !future.isDone();
    do {
      LockSupport.parkNanos(20_000);
      readerThreads.removeIf(thread -> !thread.isAlive());
    } while (!readerThreads.stream().allMatch(isBlocked));
  }
}
