package io.yardmaster.benchmark.driver;

import io.yardmaster.benchmark.workload.QuerySql;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.history.Answer;
import io.yardmaster.testing.history.History;
import io.yardmaster.testing.history.LoadRecord;
import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryRecord;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A pool of Connector/J connections, spread over the coordinators, that take queries from one
 * queue. A failed query returns to the queue, so another connection retries it. Thread-safe.
 */
final class QuerySender implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_CONCURRENT_LOGIN_COUNT = 32;
  private static final String PREPARED_STATEMENT_OPTIONS =
      "&useServerPrepStmts=true&cachePrepStmts=true&prepStmtCacheSqlLimit=2048";

  private record PendingQuery(
      long id,
      Query query,
      QueryStyle style,
      long scheduledNanos,
      boolean audit,
      RequestLog log,
      CompletableFuture<Boolean> answered) {}

  private interface Execution {
    ResultSet executeQuery() throws SQLException;
  }

  private final String database;
  private final History history;
  private final BlockingQueue<PendingQuery> queue = new LinkedTransferQueue<>();
  private final Map<Long, PendingQuery> unfinishedQueries = new ConcurrentHashMap<>();
  private final AtomicLong lastQueryId = new AtomicLong();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore loginPermits = new Semaphore(MAX_CONCURRENT_LOGIN_COUNT);
  private final AtomicInteger openConnectionCount = new AtomicInteger();
  private final AtomicInteger busyConnectionCount = new AtomicInteger();
  private volatile List<CoordinatorClient> coordinators = List.of();
  private volatile Set<String> excludedAddresses = Set.of();
  private volatile String lastConnectionError = "none";

  QuerySender(String database, History history) {
    this.database = database;
    this.history = history;
  }

  void openConnections(List<CoordinatorClient> coordinators, int connectionCount) {
    this.coordinators = coordinators;
    IntStream.range(0, connectionCount).forEach(index -> threads.submit(() -> serveQueries(index)));
    if (!Polling.waitUntil(QUERY_TIMEOUT, () -> openConnectionCount.get() == connectionCount)) {
      throw new ClusterException(
          "Opened %d of %d connections; last error: %s"
              .formatted(openConnectionCount.get(), connectionCount, lastConnectionError));
    }
  }

  /** Returns whether {@code query} was answered before it timed out or was abandoned. */
  CompletableFuture<Boolean> sendQuery(
      Query query, QueryStyle style, long scheduledNanos, boolean audit, RequestLog log) {
    PendingQuery request =
        new PendingQuery(
            lastQueryId.incrementAndGet(),
            query,
            style,
            scheduledNanos,
            audit,
            log,
            new CompletableFuture<>());
    unfinishedQueries.put(request.id(), request);
    queue.add(request);
    return request.answered();
  }

  boolean isIdle() {
    return unfinishedQueries.isEmpty();
  }

  /** Returns whether a connection is waiting for an answer, even that of an abandoned query. */
  boolean hasBusyConnections() {
    return busyConnectionCount.get() > 0;
  }

  void setExcludedAddresses(Set<String> mysqlAddresses) {
    excludedAddresses = Set.copyOf(mysqlAddresses);
  }

  void abandonQueries() {
    queue.clear();
    unfinishedQueries.values().forEach(request -> finishQuery(request, null));
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** Keeps one connection open, and reconnects, until the thread is interrupted. */
  private Void serveQueries(int connectionIndex) throws InterruptedException {
    while (true) {
      CoordinatorClient coordinator = chooseCoordinator(connectionIndex);
      try (Connection connection = logIn(coordinator);
          Statement statement = connection.createStatement()) {
        openConnectionCount.incrementAndGet();
        try {
          while (!connection.isClosed() && coordinator.equals(chooseCoordinator(connectionIndex))) {
            executeQuery(queue.take(), coordinator, statement);
          }
        } finally {
          openConnectionCount.decrementAndGet();
        }
      } catch (SQLException e) {
        lastConnectionError = e.toString();
      }
      if (coordinator.equals(chooseCoordinator(connectionIndex))) {
        Thread.sleep(ThreadLocalRandom.current().nextLong(500, 3000));
      }
    }
  }

  /** Spreads the connections of excluded coordinators over the others, if there are any. */
  private CoordinatorClient chooseCoordinator(int connectionIndex) {
    CoordinatorClient preferred = coordinators.get(connectionIndex % coordinators.size());
    if (!excludedAddresses.contains(preferred.mysqlAddress())) {
      return preferred;
    }
    List<CoordinatorClient> others =
        coordinators.stream()
            .filter(other -> !excludedAddresses.contains(other.mysqlAddress()))
            .toList();
    return others.isEmpty()
        ? preferred
        : others.get(connectionIndex / coordinators.size() % others.size());
  }

  private Connection logIn(CoordinatorClient coordinator)
      throws SQLException, InterruptedException {
    loginPermits.acquire();
    try {
      return coordinator.openConnection(PREPARED_STATEMENT_OPTIONS);
    } finally {
      loginPermits.release();
    }
  }

  private void executeQuery(
      PendingQuery request, CoordinatorClient coordinator, Statement statement) {
    if (request.answered().isDone()) {
      return;
    }
    busyConnectionCount.incrementAndGet();
    try {
      finishQuery(request, fetchAnswer(request, coordinator, statement));
    } catch (SQLException e) {
      recordFailure(request.log(), request.query().shape().name(), e);
      retryQuery(request);
    } finally {
      busyConnectionCount.decrementAndGet();
    }
  }

  private QueryRecord fetchAnswer(
      PendingQuery request, CoordinatorClient coordinator, Statement pooledStatement)
      throws SQLException {
    Query query = request.query();
    return switch (request.style()) {
      case TEXT, UNIQUE_TEXT -> {
        String sql =
            request.style() == QueryStyle.TEXT
                ? QuerySql.formatQuery(database, query)
                : QuerySql.formatUniqueQuery(database, query, request.id());
        yield timeExecution(request, coordinator, () -> pooledStatement.executeQuery(sql));
      }
      case PREPARED -> {
        List<Object> parameters = new ArrayList<>();
        String sql = QuerySql.formatPreparedQuery(database, query, parameters);
        try (PreparedStatement statement = pooledStatement.getConnection().prepareStatement(sql)) {
          for (int index = 0; index < parameters.size(); index++) {
            statement.setObject(index + 1, parameters.get(index));
          }
          yield timeExecution(request, coordinator, statement::executeQuery);
        }
      }
      case CONNECTION_PER_QUERY -> {
        String sql = QuerySql.formatQuery(database, query);
        try (Connection connection = coordinator.openConnection();
            Statement statement = connection.createStatement()) {
          yield timeExecution(request, coordinator, () -> statement.executeQuery(sql));
        }
      }
    };
  }

  private static QueryRecord timeExecution(
      PendingQuery request, CoordinatorClient coordinator, Execution execution)
      throws SQLException {
    long startNanos = DriverClock.readNanos();
    try (ResultSet result = execution.executeQuery()) {
      long endNanos = DriverClock.readNanos();
      Answer answer = QuerySql.readAnswer(request.query().shape(), result);
      return new QueryRecord(
          request.query(),
          coordinator.mysqlAddress(),
          startNanos,
          endNanos,
          answer,
          request.audit());
    }
  }

  static void recordFailure(RequestLog log, String queryKind, SQLException failure) {
    // SQLSTATE class 08 is "connection exception".
    if (String.valueOf(failure.getSQLState()).startsWith("08")) {
      log.recordConnectionFailure();
    } else {
      log.recordRefusal(queryKind + ": " + failure.getMessage());
    }
  }

  /** Waits a quarter of the query's age, which backs off exponentially. */
  private void retryQuery(PendingQuery request) {
    long ageNanos = DriverClock.readNanos() - request.scheduledNanos();
    if (ageNanos > QUERY_TIMEOUT.toNanos()) {
      finishQuery(request, null);
    } else {
      CompletableFuture.delayedExecutor(
              Math.max(RETRY_DELAY.toNanos(), ageNanos / 4), TimeUnit.NANOSECONDS)
          .execute(() -> queue.add(request));
    }
  }

  /** Records the outcome once, even if an answer races with {@link #abandonQueries}. */
  private void finishQuery(PendingQuery request, @Nullable QueryRecord record) {
    unfinishedQueries.computeIfPresent(
        request.id(),
        (_, _) -> {
          if (record == null) {
            request
                .log()
                .recordTiming(
                    new RequestLog.Timing(request.scheduledNanos(), LoadRecord.NEVER, ""));
          } else {
            history.recordQuery(record);
            request
                .log()
                .recordTiming(
                    new RequestLog.Timing(
                        request.scheduledNanos(), record.endNanos(), record.coordinator()));
          }
          return null;
        });
    request.answered().complete(record != null);
  }
}
