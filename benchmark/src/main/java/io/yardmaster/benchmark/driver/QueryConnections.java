package io.yardmaster.benchmark.driver;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.history.LoadRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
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
public final class QueryConnections implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_CONCURRENT_LOGIN_COUNT = 32;

  /** An answer that has been read. {@code recorder} runs unless its query was abandoned. */
  public record Reply(long endNanos, Runnable recorder) {}

  /** One attempt of a query. */
  public interface Attempt {
    Reply fetchReply(CoordinatorClient coordinator, Statement statement) throws SQLException;
  }

  private record PendingQuery(
      long id,
      String kind,
      Attempt attempt,
      long scheduledNanos,
      RequestLog log,
      CompletableFuture<Boolean> answered) {}

  private final String urlOptions;
  private final List<String> initialStatements;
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

  /** See {@link CoordinatorClient#openConnection(String)} for {@code urlOptions}. */
  public QueryConnections(String urlOptions, List<String> initialStatements) {
    this.urlOptions = urlOptions;
    this.initialStatements = initialStatements;
  }

  public void openConnections(List<CoordinatorClient> coordinators, int connectionCount) {
    this.coordinators = coordinators;
    IntStream.range(0, connectionCount).forEach(index -> threads.submit(() -> serveQueries(index)));
    if (!Polling.waitUntil(QUERY_TIMEOUT, () -> openConnectionCount.get() == connectionCount)) {
      throw new ClusterException(
          "Opened %d of %d connections; last error: %s"
              .formatted(openConnectionCount.get(), connectionCount, lastConnectionError));
    }
  }

  /** Returns whether the query was answered before it timed out or was abandoned. */
  public CompletableFuture<Boolean> sendQuery(
      String kind, Attempt attempt, long scheduledNanos, RequestLog log) {
    PendingQuery request =
        new PendingQuery(
            lastQueryId.incrementAndGet(),
            kind,
            attempt,
            scheduledNanos,
            log,
            new CompletableFuture<>());
    unfinishedQueries.put(request.id(), request);
    queue.add(request);
    return request.answered();
  }

  public boolean isIdle() {
    return unfinishedQueries.isEmpty();
  }

  /** Returns whether a connection is waiting for an answer, even that of an abandoned query. */
  public boolean hasBusyConnections() {
    return busyConnectionCount.get() > 0;
  }

  void setExcludedAddresses(Set<String> mysqlAddresses) {
    excludedAddresses = Set.copyOf(mysqlAddresses);
  }

  public void abandonQueries() {
    queue.clear();
    unfinishedQueries.values().forEach(request -> finishQuery(request, null, ""));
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
        for (String sql : initialStatements) {
          statement.execute(sql);
        }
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
      return coordinator.openConnection(urlOptions);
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
      finishQuery(
          request,
          request.attempt().fetchReply(coordinator, statement),
          coordinator.mysqlAddress());
    } catch (SQLException e) {
      recordFailure(request.log(), request.kind(), e);
      retryQuery(request);
    } finally {
      busyConnectionCount.decrementAndGet();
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
      finishQuery(request, null, "");
    } else {
      CompletableFuture.delayedExecutor(
              Math.max(RETRY_DELAY.toNanos(), ageNanos / 4), TimeUnit.NANOSECONDS)
          .execute(() -> queue.add(request));
    }
  }

  /** Records the outcome once, even if an answer races with {@link #abandonQueries}. */
  private void finishQuery(PendingQuery request, @Nullable Reply reply, String coordinator) {
    unfinishedQueries.computeIfPresent(
        request.id(),
        (_, _) -> {
          if (reply != null) {
            reply.recorder().run();
          }
          long endNanos = reply == null ? LoadRecord.NEVER : reply.endNanos();
          request
              .log()
              .recordTiming(new RequestLog.Timing(request.scheduledNanos(), endNanos, coordinator));
          return null;
        });
    request.answered().complete(reply != null);
  }
}
