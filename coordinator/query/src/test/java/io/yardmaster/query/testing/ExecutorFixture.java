package io.yardmaster.query.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.common.DeferringEventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryExecutor;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.execution.DistributedQueryExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** An executor over fake nodes, on a virtual clock. */
public final class ExecutorFixture {
  public static final QueryOptions OPTIONS =
      new QueryOptions("analyst", Duration.ofMinutes(5), true, 0);

  public final ManualEventLoop eventLoop = new ManualEventLoop();
  public final MeterRegistry meterRegistry = new SimpleMeterRegistry();
  public final Set<Long> deadNodeIds = ConcurrentHashMap.newKeySet();
  public final FakeStorageNodes nodes;
  public final QueryExecutor executor;
  private final TestWarehouse warehouse;
  private final List<Thread> readerThreads = new ArrayList<>();

  public ExecutorFixture(TestWarehouse warehouse, Settings settings) {
    this.warehouse = warehouse;
    nodes = new FakeStorageNodes(warehouse, eventLoop);
    executor =
        new DistributedQueryExecutor(
            settings,
            meterRegistry,
            nodes,
            nodeId -> !deadNodeIds.contains(nodeId),
            warehouse::getImage,
            new Admission(settings, meterRegistry, new DeferringEventLoop(eventLoop)),
            new Random(1));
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

  public double getCount(String counterName) {
    return meterRegistry.get(counterName).counter().count();
  }

  public void assertNothingLeaked() {
    assertThat(nodes.getOpenFragmentCount()).as("open fragments").isZero();

    assertThat(meterRegistry.get("yardmaster.admission.used").gauges())
        .allMatch(gauge -> gauge.value() == 0);
  }

  /** A reader that waits for a future parks with that future as its blocker. */
  private void waitUntilReadersBlock() {
    Predicate<Thread> isBlocked =
        thread -> LockSupport.getBlocker(thread) instanceof Future<?> future && !future.isDone();
    do {
      LockSupport.parkNanos(20_000);
      readerThreads.removeIf(thread -> !thread.isAlive());
    } while (!readerThreads.stream().allMatch(isBlocked));
  }
}
