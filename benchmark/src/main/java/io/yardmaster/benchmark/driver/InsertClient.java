package io.yardmaster.benchmark.driver;

import io.yardmaster.benchmark.workload.Load;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.sql.Statement;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sends loads as INSERT statements to one coordinator, on a pool of connections. Thread-safe. */
final class InsertClient implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 200;
  private static final Pattern TAKEN_LABEL =
      Pattern.compile("has already been used.*status \\[(\\w+)]");

  private final CoordinatorClient coordinator;
  private final String database;
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);
  private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();

  InsertClient(CoordinatorClient coordinator, String database) {
    this.coordinator = coordinator;
    this.database = database;
  }

  LoadClient bindLoad(Load load, Executor eventLoop) {
    return callback ->
        CompletableFuture.supplyAsync(() -> sendLoad(load), Thread::startVirtualThread)
            .thenAcceptAsync(callback, eventLoop);
  }

  @Override
  public void close() {
    for (Connection connection : idleConnections) {
      try {
        connection.close();
      } catch (SQLException e) {
        throw new ClusterException("Cannot close a connection to " + coordinator, e);
      }
    }
  }

  private LoadReply sendLoad(Load load) {
    connectionPermits.acquireUninterruptibly();
    try {
      Connection idleConnection = idleConnections.poll();
      Connection connection =
          idleConnection == null ? coordinator.openConnection() : idleConnection;
      LoadReply reply = executeInsert(connection, load);
      if (reply.outcome() != LoadReply.Outcome.UNANSWERED) {
        idleConnections.add(connection);
      }
      return reply;
    } catch (SQLException _) {
      return new LoadReply(LoadReply.Outcome.NOT_SENT);
    } finally {
      connectionPermits.release();
    }
  }

  private LoadReply executeInsert(Connection connection, Load load) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(load.formatInsertStatement(database));
      // JDBC does not expose the txn_id.
      return new LoadReply(LoadReply.Outcome.FINISHED);
    } catch (SQLRecoverableException _) {
      return new LoadReply(LoadReply.Outcome.UNANSWERED);
    } catch (SQLException e) {
      Matcher takenLabel = TAKEN_LABEL.matcher(e.toString());
      if (!takenLabel.find()) {
        return new LoadReply(LoadReply.Outcome.PENDING, 0, e.toString());
      }
      return new LoadReply(
          takenLabel.group(1).equals("VISIBLE")
              ? LoadReply.Outcome.FINISHED
              : LoadReply.Outcome.RUNNING);
    }
  }
}
