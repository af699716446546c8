package io.yardmaster.benchmark.driver;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.benchmark.workload.KeyModel;
import io.yardmaster.benchmark.workload.Load;
import io.yardmaster.benchmark.workload.QueryGenerator;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.testing.history.LoadRecord;
import io.yardmaster.testing.history.Query;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The parallel writers of a streaming job with one target partition. At each checkpoint all of them
 * pre-commit, and once all have succeeded, all commit. Checkpoints are open-loop.
 */
final class CheckpointWriters {

  private static final int ROWS_PER_WRITER = 50;
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final Driver driver;
  private final RandomGenerator random;
  private final Table table;
  private final RequestLog precommits;
  private final RequestLog commits;
  private final RequestLog reads;
  private final int writerCount;
  private final AtomicLong sentLoadCount = new AtomicLong();

  CheckpointWriters(Driver driver, int writerCount, RandomGenerator random, RequestLog log) {
    this.writerCount = writerCount;
    this.driver = driver;
    this.random = random;
    table =
        new Table(
            "checkpoints",
            KeyModel.DUPLICATE,
            1,
            driver.getWarehouse().getTables().getFirst().bucketCount());
    precommits = log.getPart("precommits");
    commits = log.getPart("commits");
    reads = log.getPart("checkpoint_reads");
    driver.addTable(table);
  }

  /** Returns after {@code stopSignal}. */
  void sendCheckpoints(CountDownLatch stopSignal) {
    List<Load> loads = generateLoads();
    long scheduledNanos = DriverClock.readNanos();
    do {
      sendCheckpoint(loads, scheduledNanos);
      loads = generateLoads();
      scheduledNanos += INTERVAL.toNanos();
    } while (!Uninterruptibles.awaitUninterruptibly(
        stopSignal, Duration.ofNanos(scheduledNanos - DriverClock.readNanos())));
  }

  boolean hasFinishedAllLoads() {
    return commits.getFinishedCount() == sentLoadCount.get();
  }

  private List<Load> generateLoads() {
    return Stream.generate(
            () -> driver.getLoadGenerator().generateLoad(random, table, ROWS_PER_WRITER))
        .limit(writerCount)
        .toList();
  }

  private void sendCheckpoint(List<Load> loads, long scheduledNanos) {
    sentLoadCount.addAndGet(loads.size());
    CompletableFuture<Boolean> allPrecommitted = CompletableFuture.completedFuture(true);
    for (Load load : loads) {
      allPrecommitted =
          allPrecommitted.thenCombine(
              sendPhase(load, LoadTransport.PRECOMMIT, scheduledNanos, precommits),
              Boolean::logicalAnd);
    }
    sendQuery(QueryGenerator.createAuditQuery(table));
    allPrecommitted.thenAccept(
        precommitted -> {
          if (precommitted) {
            commitLoads(loads);
          } else {
            loads.forEach(
                _ ->
                    commits.recordTiming(
                        new RequestLog.Timing(scheduledNanos, LoadRecord.NEVER, "")));
          }
        });
  }

  private void commitLoads(List<Load> loads) {
    long scheduledNanos = DriverClock.readNanos();
    for (Load load : loads) {
      sendPhase(load, LoadTransport.COMMIT, scheduledNanos, commits)
          .thenAccept(
              visible -> {
                if (visible) {
                  sendQuery(QueryGenerator.createReadBackQuery(load));
                }
              });
    }
  }

  private CompletableFuture<Boolean> sendPhase(
      Load load, LoadTransport phase, long scheduledNanos, RequestLog log) {
    return driver.getLoadSender().sendLoad(load, phase, scheduledNanos, Optional.empty(), log);
  }

  private void sendQuery(Query query) {
    driver
        .getQuerySender()
        .sendQuery(query, QueryStyle.TEXT, DriverClock.readNanos(), false, reads);
  }
}
