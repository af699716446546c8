package io.yardmaster.benchmark.production.traffic;

import io.yardmaster.benchmark.driver.DriverClock;
import io.yardmaster.benchmark.driver.QueryConnections;
import io.yardmaster.benchmark.driver.RequestLog;
import io.yardmaster.benchmark.production.check.DatasetHistory;
import io.yardmaster.benchmark.production.check.RecordedAnswer;
import io.yardmaster.benchmark.production.data.DataClock;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.query.QueryInstance;
import io.yardmaster.benchmark.production.query.ResultRow;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Sends each query at its scheduled time, and records its answer. Thread-safe. */
public final class QueryTraffic implements AutoCloseable {
  private final List<CoordinatorClient> coordinators;
  private final String database;
  private final Map<Dataset, DatasetHistory> histories;
  private final Map<String, QueryConnections> connectionsByStream = new ConcurrentHashMap<>();
  private final RequestLog log = new RequestLog();
  private final RequestLog backgroundLog = new RequestLog();
  private final RequestLog unmeasuredLog = new RequestLog();
  private final Histogram lagMicros = new ConcurrentHistogram(3);

  /** Queries of datasets that {@code histories} lacks are left to other drivers. */
  public QueryTraffic(
      List<CoordinatorClient> coordinators,
      String database,
      Map<Dataset, DatasetHistory> histories) {
    this.coordinators = coordinators;
    this.database = database;
    this.histories = histories;
  }

  public RequestLog getLog() {
    return log;
  }

  public RequestLog getBackgroundLog() {
    return backgroundLog;
  }

  /** Returns the log of the warm-up and the audit. */
  public RequestLog getUnmeasuredLog() {
    return unmeasuredLog;
  }

  public Histogram getLagMicros() {
    return lagMicros;
  }

  public void openConnections(String streamName, int connectionCount, String... sessionStatements) {
    List<String> statements = new ArrayList<>(List.of("USE " + database, "SET time_zone = 'UTC'"));
    statements.addAll(List.of(sessionStatements));
    QueryConnections connections = new QueryConnections("", statements);
    connectionsByStream.put(streamName, connections);
    connections.openConnections(coordinators, connectionCount);
  }

  /**
   * Sends the queries of {@code stream}, whose connections must be open, until the schedule ends.
   */
  public void generateQueries(
      QueryStream stream, Schedule schedule, DataClock clock, RandomGenerator random) {
    RequestLog streamLog = (stream.isBackground() ? backgroundLog : log).getPart(stream.name());
    double arrivalsPerSecond = stream.queriesPerSecond() / stream.queriesPerArrival();
    long nanos = schedule.warmUpStartNanos();
    while (true) {
      nanos =
          schedule.drawNextArrival(nanos, arrivalsPerSecond, schedule::getQueryRateFactor, random);
      if (nanos >= schedule.endNanos()) {
        return;
      }
      List<QueryInstance> queries = stream.generator().drawQueries(clock.toSecond(nanos), random);
      if (histories.containsKey(queries.getFirst().dataset())) {
        Schedule.waitUntil(nanos);
        boolean isMeasured = schedule.isMeasured(nanos);
        if (isMeasured) {
          lagMicros.recordValue((DriverClock.readNanos() - nanos) / 1000);
        }
        for (QueryInstance query : queries) {
          CompletableFuture<Boolean> answer =
              sendQuery(
                  stream.name(),
                  query,
                  nanos,
                  isMeasured ? streamLog.getPart(query.template().name()) : unmeasuredLog);
          if (stream.isBackground() && !isMeasured) {
            // In an overload, the whole window may pass with the queries of the warm-up.
            var _ =
                answer.thenAccept(
                    isAnswered -> {
                      if (isAnswered && schedule.isMeasured(DriverClock.readNanos())) {
                        streamLog.recordBacklogAnswer();
                      }
                    });
          }
        }
      }
    }
  }

  /** Returns whether {@code query} was answered within a minute of {@code scheduledNanos}. */
  CompletableFuture<Boolean> sendQuery(
      String streamName, QueryInstance query, long scheduledNanos, RequestLog queryLog) {
    DatasetHistory history = Objects.requireNonNull(histories.get(query.dataset()));
    return Objects.requireNonNull(connectionsByStream.get(streamName))
        .sendQuery(
            query.template().name(),
            (_, statement) -> {
              String sql = query.formatSql();
              long startNanos = DriverClock.readNanos();
              try (ResultSet result = statement.executeQuery(sql)) {
                long endNanos = DriverClock.readNanos();
                List<ResultRow> rows =
                    query.template().readAnswer(result, query.dataset().getDomains().getClock());
                return new QueryConnections.Reply(
                    endNanos,
                    () ->
                        history.recordAnswer(
                            new RecordedAnswer(query, startNanos, endNanos, rows)));
              }
            },
            scheduledNanos,
            queryLog);
  }

  /**
   * Waits for the open queries. Those that are unfinished at {@code deadlineNanos} count as failed.
   */
  public void drainQueries(long deadlineNanos) {
    Polling.waitUntil(
        Duration.ofNanos(deadlineNanos - DriverClock.readNanos()),
        () -> connectionsByStream.values().stream().allMatch(QueryConnections::isIdle));
    connectionsByStream.values().forEach(QueryConnections::abandonQueries);
    close();
  }

  /** Closes all connections. Others can be opened afterwards. */
  @Override
  public void close() {
    connectionsByStream.values().forEach(QueryConnections::close);
    connectionsByStream.clear();
  }
}
