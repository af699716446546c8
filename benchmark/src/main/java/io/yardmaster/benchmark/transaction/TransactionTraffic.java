package io.yardmaster.benchmark.transaction;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.history.CheckResult;
import io.yardmaster.testing.history.Violation;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Writers of labeled transactions over the {@link OrderTables}, and a reader on each coordinator.
 * Both outlast faults of the cluster, and every answer is checked.
 */
public final class TransactionTraffic implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration PAUSE = Duration.ofMillis(10);

  /** JDBC does not show whether a COMMIT returned at the publish timeout, which is longer. */
  private static final Duration MAX_VISIBLE_COMMIT_TIME = Duration.ofSeconds(2);

  /** Every so many orders are sent again after their commit. */
  private static final int REPETITION_INTERVAL = 8;

  private final List<CoordinatorClient> coordinators;
  private final String database;
  private final OrderChecker checker;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final List<CompletableFuture<Void>> clients = new ArrayList<>();

  private TransactionTraffic(
      List<CoordinatorClient> coordinators, String database, int writerCount) {
    this.coordinators = coordinators;
    this.database = database;
    checker = new OrderChecker(writerCount);
  }

  /** Creates {@code database}, which replaces any of that name. */
  public static TransactionTraffic start(
      List<CoordinatorClient> coordinators, String database, int writerCount) {
    CoordinatorClient first = coordinators.getFirst();
    first.executeSql("DROP DATABASE IF EXISTS %s FORCE".formatted(database));
    first.executeSql("CREATE DATABASE " + database);
    OrderTables.formatCreateStatements(database).forEach(first::executeSql);
    TransactionTraffic traffic = new TransactionTraffic(coordinators, database, writerCount);
    for (int index = 0; index < writerCount; index++) {
      int writer = index;
      traffic.startClient(index, session -> traffic.writeOrder(session, writer));
    }
    for (int index = 0; index < coordinators.size(); index++) {
      traffic.startClient(index, traffic::checkRandomQuery);
    }
    return traffic;
  }

  public long countVisibleOrders() {
    return Arrays.stream(checker.getVisibleCounts()).sum();
  }

  /** Completes the open orders, which each query must then find. Faults must have ended. */
  public CheckResult stopAndCheck() {
    stopSignal.countDown();
    clients.forEach(CompletableFuture::join);
    for (int index = 0; index < coordinators.size(); index++) {
      try (RetryingSession session = new RetryingSession(coordinators, database, index)) {
        OrderTables.QUERIES.forEach(sql -> checkQuery(session, sql));
      }
    }
    return checker.getResult();
  }

  /** Does not wait for the clients. */
  @Override
  public void close() {
    stopSignal.countDown();
  }

  private void startClient(int coordinatorIndex, Consumer<RetryingSession> step) {
    clients.add(
        CompletableFuture.runAsync(
            () -> {
              try (RetryingSession session =
                  new RetryingSession(coordinators, database, coordinatorIndex)) {
                do {
                  step.accept(session);
                } while (!Uninterruptibles.awaitUninterruptibly(stopSignal, PAUSE));
              }
            },
            task -> Thread.ofPlatform().name("transaction-client").daemon().start(task)));
  }

  private void writeOrder(RetryingSession session, int writer) {
    long id = checker.beginOrder(writer);
    int sendCount = id % REPETITION_INTERVAL == 0 ? 2 : 1;
    for (int index = 0; index < sendCount; index++) {
      session
          .repeatRequest(REQUEST_TIMEOUT, statement -> tryCommitOrder(statement, writer, id))
          .ifPresentOrElse(
              error -> stopAfterTimeout("order %d of writer=%d".formatted(id, writer), error),
              () -> checker.recordVisibleOrder(writer, id));
    }
    checkRandomQuery(session);
  }

  /** Returns whether the order is known to be visible. */
  private static boolean tryCommitOrder(Statement statement, int writer, long id)
      throws SQLException {
    for (String sql : OrderTables.formatOrder(writer, id)) {
      statement.execute(sql);
    }
    long startNanos = System.nanoTime();
    try {
      statement.execute("COMMIT");
      return System.nanoTime() - startNanos < MAX_VISIBLE_COMMIT_TIME.toNanos();
    } catch (SQLException e) {
      if (!e.toString().contains("has already been used")) {
        throw e;
      }
      return e.toString().contains("status [VISIBLE]");
    }
  }

  private void checkRandomQuery(RetryingSession session) {
    checkQuery(
        session,
        OrderTables.QUERIES.get(ThreadLocalRandom.current().nextInt(OrderTables.QUERIES.size())));
  }

  private void checkQuery(RetryingSession session, String sql) {
    session
        .repeatRequest(
            REQUEST_TIMEOUT,
            statement -> {
              long[] minCounts = checker.getVisibleCounts();
              checker.checkAnswer(sql, minCounts, readCounts(statement.executeQuery(sql)));
              return true;
            })
        .ifPresent(error -> stopAfterTimeout(sql, error));
  }

  private static Map<Integer, List<Double>> readCounts(ResultSet result) throws SQLException {
    Map<Integer, List<Double>> countsByWriter = new HashMap<>();
    while (result.next()) {
      List<Double> counts =
          countsByWriter.computeIfAbsent(result.getInt(1), _ -> new ArrayList<>());
      for (int column = 2; column <= result.getMetaData().getColumnCount(); column++) {
        counts.add(result.getDouble(column));
      }
    }
    return countsByWriter;
  }

  private void stopAfterTimeout(String request, String error) {
    stopSignal.countDown();
    checker.recordViolation(
        Violation.Kind.LOST,
        "%s failed for timeout=%d s: %s".formatted(request, REQUEST_TIMEOUT.toSeconds(), error));
  }
}
