package io.yardmaster.benchmark.transaction;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One thread's connection, which moves to the next coordinator after each failure. */
final class RetryingSession implements AutoCloseable {
  /** A paused coordinator is left after this time, so its commit can race with the retry. */
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(5);

  /** Returns false to be repeated. */
  interface Request {
    boolean send(Statement statement) throws SQLException;
  }

  private final List<CoordinatorClient> coordinators;
  private final String database;
  private int coordinatorIndex;
  private @Nullable Connection connection;

  RetryingSession(List<CoordinatorClient> coordinators, String database, int coordinatorIndex) {
    this.coordinators = coordinators;
    this.database = database;
    this.coordinatorIndex = coordinatorIndex;
  }

  /** Returns the last error if {@code request} has not succeeded within {@code timeout}. */
  Optional<String> repeatRequest(Duration timeout, Request request) {
    return Polling.waitUntilAbsent(timeout, () -> sendRequest(request));
  }

  @Override
  public void close() {
    try (Connection _ = connection) {
      connection = null;
    } catch (SQLException _) {
      // The coordinator has already closed it.
    }
  }

  private Optional<String> sendRequest(Request request) {
    try (Statement statement = getConnection().createStatement()) {
      return request.send(statement) ? Optional.empty() : Optional.of("it is not visible");
    } catch (SQLException e) {
      close();
      coordinatorIndex++;
      return Optional.of(e.toString());
    }
  }

  private Connection getConnection() throws SQLException {
    Connection opened = connection;
    if (opened == null) {
      opened =
          coordinators
              .get(coordinatorIndex % coordinators.size())
              .openConnection("&socketTimeout=" + SOCKET_TIMEOUT.toMillis());
      connection = opened;
      opened.setCatalog(database);
    }
    return opened;
  }
}
