package io.yardmaster.benchmark.driver;

import io.yardmaster.benchmark.workload.QuerySql;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.history.Answer;
import io.yardmaster.testing.history.History;
import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryRecord;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Sends the queries of a workload, and records their answers in the history. Thread-safe. */
final class QuerySender {
  private static final String PREPARED_STATEMENT_OPTIONS =
      "&useServerPrepStmts=true&cachePrepStmts=true&prepStmtCacheSqlLimit=2048";

  private record Request(long id, Query query, QueryStyle style, boolean audit) {}

  private interface Execution {
    ResultSet executeQuery() throws SQLException;
  }

  private final String database;
  private final History history;
  private final QueryConnections connections =
      new QueryConnections(PREPARED_STATEMENT_OPTIONS, List.of());
  private final AtomicLong lastQueryId = new AtomicLong();

  QuerySender(String database, History history) {
    this.database = database;
    this.history = history;
  }

  QueryConnections getConnections() {
    return connections;
  }

  /** Returns whether {@code query} was answered before it timed out or was abandoned. */
  CompletableFuture<Boolean> sendQuery(
      Query query, QueryStyle style, long scheduledNanos, boolean audit, RequestLog log) {
    Request request = new Request(lastQueryId.incrementAndGet(), query, style, audit);
    return connections.sendQuery(
        query.shape().name(),
        (coordinator, statement) -> {
          QueryRecord record = fetchAnswer(request, coordinator, statement);
          return new QueryConnections.Reply(record.endNanos(), () -> history.recordQuery(record));
        },
        scheduledNanos,
        log);
  }

  private QueryRecord fetchAnswer(
      Request request, CoordinatorClient coordinator, Statement pooledStatement)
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
      Request request, CoordinatorClient coordinator, Execution execution) throws SQLException {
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
}
