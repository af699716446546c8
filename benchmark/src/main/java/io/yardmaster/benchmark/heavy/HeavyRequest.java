package io.yardmaster.benchmark.heavy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import java.io.IOException;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntFunction;

/** One request of a {@link HeavyCase}, on a connection of its own. */
@FunctionalInterface
public interface HeavyRequest {
  /** A load that the coordinator answered with an error. */
  final class LoadRefusedException extends Exception {
    private static final long serialVersionUID = 1;

    LoadRefusedException(String message) {
      super(message);
    }
  }

  /** Returns when the request has succeeded. No two calls have the same {@code requestIndex}. */
  void sendRequest(CoordinatorClient coordinator, String database, int requestIndex)
      throws SQLException, IOException, LoadRefusedException;

  static HeavyRequest ofStatement(Duration timeout, IntFunction<String> sqlByIndex) {
    return (coordinator, database, requestIndex) -> {
      try (Connection connection = coordinator.openConnection();
          Statement statement = connection.createStatement()) {
        statement.execute("USE " + database);
        statement.execute("SET query_timeout = " + timeout.toSeconds());
        statement.execute(sqlByIndex.apply(requestIndex));
      }
    };
  }

  static HeavyRequest ofLoad(
      String table, Map<String, String> headers, IntFunction<byte[]> bodyByIndex) {
    return (coordinator, database, requestIndex) -> {
      JsonNode reply =
          coordinator.sendStreamLoad(database, table, headers, bodyByIndex.apply(requestIndex));
      if (!reply.path("Status").asText().equals("Success")) {
        throw new LoadRefusedException(reply.path("Message").asText());
      }
    };
  }

  static HeavyRequest ofIdleConnections(int connectionCount, Duration idleTime) {
    return (coordinator, _, _) -> {
      HostAndPort address = HostAndPort.fromString(coordinator.httpAddress());
      try (Closer sockets = Closer.create()) {
        for (int index = 0; index < connectionCount; index++) {
          sockets.register(new Socket(address.getHost(), address.getPort()));
        }
        Polling.sleep(idleTime);
      }
    };
  }
}
