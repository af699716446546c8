package io.yardmaster.benchmark.production.traffic;

import io.yardmaster.benchmark.driver.DriverClock;
import io.yardmaster.benchmark.driver.LoadOutcome;
import io.yardmaster.benchmark.production.check.DatasetHistory;
import io.yardmaster.benchmark.production.data.DataClock;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.KeyAllocator;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Truncates the written partitions of each table in turn, so that a long run does not fill the
 * disks. The checker treats a truncation like a load that removes rows. Thread-safe.
 */
public final class PartitionTruncator {
  private static final int WRITTEN_DAY_COUNT = 7;
  private static final int MIN_TRUNCATED_VALUE_COUNT = 100_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private final List<CoordinatorClient> coordinators;
  private final String database;
  private final Schedule schedule;
  private final AtomicInteger truncationCount = new AtomicInteger();

  public PartitionTruncator(
      List<CoordinatorClient> coordinators, String database, Schedule schedule) {
    this.coordinators = coordinators;
    this.database = database;
    this.schedule = schedule;
  }

  /** The result completes after the schedule's end, when no statement is open. */
  public CompletableFuture<Void> startTruncations(
      Collection<DatasetHistory> histories, Duration interval) {
    return CompletableFuture.allOf(
        histories.stream()
            .filter(
                history ->
                    !getTable(history).kind().isTracking()
                        && getTable(history).partitionCount() >= WRITTEN_DAY_COUNT)
            .map(
                history ->
                    CompletableFuture.runAsync(
                        () -> truncateDays(history, interval), Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new));
  }

  public int getTruncationCount() {
    return truncationCount.get();
  }

  /** Each table starts at another offset, so that their statements are spread over the interval. */
  private void truncateDays(DatasetHistory history, Duration interval) {
    FactTable table = getTable(history);
    KeyAllocator keys = history.getDataset().getKeys();
    long stepNanos = interval.toNanos() / WRITTEN_DAY_COUNT;
    RandomGenerator random = new SplittableRandom(table.name().hashCode());
    int firstStep = random.nextInt(WRITTEN_DAY_COUNT);
    long nanos = schedule.startNanos() + random.nextLong(stepNanos);
    for (int step = firstStep;
        Math.max(nanos, DriverClock.readNanos()) < schedule.endNanos();
        step++, nanos += stepNanos) {
      Schedule.waitUntil(nanos);
      int age = step % WRITTEN_DAY_COUNT;
      long rowCount = (long) keys.countKeys(age) - keys.getFirstLiveIndex(age);
      if (rowCount * table.columnCount() >= MIN_TRUNCATED_VALUE_COUNT) {
        keys.closeDay(age);
        truncateDay(history, age);
        keys.reopenDay(age);
      }
    }
  }

  private void truncateDay(DatasetHistory history, int age) {
    FactTable table = getTable(history);
    DataClock clock = history.getDataset().getDomains().getClock();
    while (DriverClock.readNanos() < schedule.endNanos()) {
      long sentNanos = DriverClock.readNanos();
      Optional<PlannedLoad> truncation =
          history.getDataset().getKeys().planTruncation(table, age, clock.toSecond(sentNanos));
      if (truncation.isPresent()) {
        executeUntilAccepted(
            "TRUNCATE TABLE %s.%s PARTITION (p_%s) FORCE"
                .formatted(database, table.name(), clock.formatDate(-age).replace("-", "")));
        history.recordOutcome(
            truncation.get(),
            new LoadOutcome(sentNanos, DriverClock.readNanos(), Set.of(), Map.of()));
        truncationCount.incrementAndGet();
        return;
      }
      Polling.sleep(POLL_INTERVAL);
    }
  }

  /** A repeat changes nothing, since the partition gets no load meanwhile. */
  private void executeUntilAccepted(String sql) {
    long deadlineNanos = DriverClock.readNanos() + RETRY_TIMEOUT.toNanos();
    for (int attempt = truncationCount.get(); ; attempt++) {
      try {
        coordinators.get(attempt % coordinators.size()).executeSql(sql);
        return;
      } catch (ClusterException e) {
        if (DriverClock.readNanos() > deadlineNanos) {
          throw e;
        }
        Polling.sleep(POLL_INTERVAL);
      }
    }
  }

  private static FactTable getTable(DatasetHistory history) {
    return history.getDataset().getTables().getFirst();
  }
}
