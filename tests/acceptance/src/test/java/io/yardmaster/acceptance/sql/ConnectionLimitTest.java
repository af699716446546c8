package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private static final int MAX_CONNECTIONS = 8;

  @Test
  void refusesConnectionPastTheLimitAndKeepsTheOthers() throws SQLException {
    List<Connection> connections = new ArrayList<>();
    try (TestCluster cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .putCoordinatorSetting("max_connections", String.valueOf(MAX_CONNECTIONS))
            .start()) {
      String url = "jdbc:mysql://" + cluster.getClient(0).mysqlAddress();

      assertThatThrownBy(
              () -> {
                while (connections.size() <= MAX_CONNECTIONS) {
                  connections.add(DriverManager.getConnection(url, "root", ""));
                }
              })
          .hasMessageContaining("Too many connections; see the setting max_connections");

      assertThat(connections).isNotEmpty();
      for (Connection connection : connections) {
        try (connection) {
          assertThat(executeSql(connection, "SELECT 1")).hasSize(1);
        }
      }
    }
  }
}
