package io.yardmaster.benchmark.driver;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.benchmark.workload.QueryGenerator;
import io.yardmaster.benchmark.workload.QuerySql;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.history.Answer;
import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryRecord;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;

/** One client of a {@link ReaderJob}. It runs on its own thread until {@code stopSignal}. */
record BackgroundReader(
    ReaderJob job,
    Driver driver,
    CoordinatorClient coordinator,
    QueryGenerator generator,
    RandomGenerator random,
    CountDownLatch stopSignal,
    RequestLog log)
    implements Runnable {
  private static final int SLOW_ROWS_PER_PAUSE = 1_000;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  @Override
  public void run() {
    do {
      try (Connection connection = coordinator.openConnection()) {
        repeatQueries(connection);
      } catch (SQLException e) {
        QueryConnections.recordFailure(log, job.name(), e);
      }
    } while (!Uninterruptibles.awaitUninterruptibly(stopSignal, PAUSE));
  }

  private void repeatQueries(Connection connection) throws SQLException {
    Statement statement = connection.createStatement();
    statement.setFetchSize(Integer.MIN_VALUE); // Makes Connector/J stream the rows.
    try {
      while (stopSignal.getCount() > 0) {
        executeQuery(statement);
      }
    } catch (CancellationException _) {
      connection.abort(Runnable::run); // Closing would read the remaining rows first.
    }
  }

  private void executeQuery(Statement statement) throws SQLException {
    Table table = driver.getWarehouse().getTables().getFirst();
    boolean isAdHoc = job == ReaderJob.AD_HOC;
    Query query =
        isAdHoc ? generator.generateAdHocQuery(table) : QueryGenerator.createAuditQuery(table);
    long startNanos = DriverClock.readNanos();
    ResultSet result =
        statement.executeQuery(
            isAdHoc
                ? QuerySql.formatScanningQuery(
                    driver.getDatabase(), query, random.nextInt(1, Integer.MAX_VALUE))
                : QuerySql.formatExport(driver.getDatabase(), table));
    long firstRowNanos = DriverClock.readNanos();
    Answer answer =
        QuerySql.readAnswer(
            query.shape(),
            result,
            rowIndex -> {
              throttleReading(rowIndex);
              log.recordRows(1);
            });
    String address = coordinator.mysqlAddress();
    driver
        .getHistory()
        .recordQuery(new QueryRecord(query, address, startNanos, firstRowNanos, answer, false));
    log.recordTiming(new RequestLog.Timing(startNanos, DriverClock.readNanos(), address));
  }

  private void throttleReading(int rowIndex) {
    if (job == ReaderJob.SLOW_EXPORT
        && rowIndex % SLOW_ROWS_PER_PAUSE == 0
        && Uninterruptibles.awaitUninterruptibly(stopSignal, PAUSE)) {
      throw new CancellationException("The traffic has stopped");
    }
  }
}
