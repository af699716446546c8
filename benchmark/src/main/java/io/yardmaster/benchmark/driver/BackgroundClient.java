package io.yardmaster.benchmark.driver;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.benchmark.workload.KeyModel;
import io.yardmaster.benchmark.workload.Load;
import io.yardmaster.benchmark.workload.LoadShape;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;

/** Repeats a {@link BackgroundJob} on the calling thread, and times each request in {@code log}. */
record BackgroundClient(
    Driver driver, RandomGenerator random, CountDownLatch stopSignal, RequestLog log) {
  private static final int BACKFILL_ROWS_PER_PARTITION = 20;
  private static final int LARGE_DDL_BUCKET_COUNT = 1024;

  /** A statement creates at most a million replicas. */
  private static final int MAX_LARGE_DDL_PARTITION_COUNT = 325;

  /** Returns after {@code stopSignal}. Throws if a statement or a bulk load fails. */
  void runJob(BackgroundJob job) {
    switch (job) {
      case BACKFILL -> repeatRequest(job, this::sendBackfill);
      case BULK_LOAD -> {
        BulkLoader loader =
            new BulkLoader(
                driver.getCoordinators(), driver.getDatabase(), driver.prepareBulkLoad());
        repeatRequest(
            job,
            () -> {
              timeRequest(loader::sendLoad);
              log.recordRows(BulkLoader.ROW_COUNT);
            });
        loader.verifyTable();
      }
      case DDL -> repeatRequest(job, this::changeSchema);
      case LARGE_DDL -> repeatRequest(job, this::createAndDropLargeTable);
      case REWRITE -> {
        TableRewriter rewriter = new TableRewriter(driver, random);
        repeatRequest(job, () -> timeRequest(rewriter::rewriteTable));
      }
      case LARGE_LOAD -> repeatRequest(job, this::sendLargeLoad);
    }
  }

  private void repeatRequest(BackgroundJob job, Runnable request) {
    do {
      request.run();
    } while (!Uninterruptibles.awaitUninterruptibly(stopSignal, job.getPause()));
  }

  private void sendBackfill() {
    Table table = driver.getWarehouse().drawTable(random);
    sendLoad(
        driver.getLoadGenerator().generateBackfill(random, table, BACKFILL_ROWS_PER_PARTITION));
  }

  private void sendLargeLoad() {
    Table table = driver.getWarehouse().getTables().getFirst();
    sendLoad(driver.getLoadGenerator().generateLoad(random, table, LoadShape.LARGE_ROW_COUNT));
  }

  private void sendLoad(Load load) {
    driver
        .getLoadSender()
        .sendLoad(load, LoadTransport.KEEP_ALIVE, DriverClock.readNanos(), Optional.empty(), log);
  }

  private void changeSchema() {
    List<CoordinatorClient> coordinators = driver.getCoordinators();
    for (String sql :
        driver.getWarehouse().drawTable(random).formatSchemaChanges(driver.getDatabase())) {
      timeRequest(() -> coordinators.get(random.nextInt(coordinators.size())).executeSql(sql));
    }
  }

  private void createAndDropLargeTable() {
    int partitionCount =
        Math.min(
            MAX_LARGE_DDL_PARTITION_COUNT,
            Math.ceilDiv(2 * driver.getWarehouse().getTabletCount(), LARGE_DDL_BUCKET_COUNT));
    Table table =
        new Table("large_ddl", KeyModel.DUPLICATE, partitionCount, LARGE_DDL_BUCKET_COUNT);
    CoordinatorClient coordinator = driver.getCoordinators().getFirst();
    timeRequest(() -> coordinator.executeSql(table.formatCreateStatement(driver.getDatabase())));
    coordinator.executeSql("DROP TABLE %s.%s FORCE".formatted(driver.getDatabase(), table.name()));
  }

  private void timeRequest(Runnable request) {
    long startNanos = DriverClock.readNanos();
    request.run();
    log.recordTiming(new RequestLog.Timing(startNanos, DriverClock.readNanos(), ""));
  }
}
