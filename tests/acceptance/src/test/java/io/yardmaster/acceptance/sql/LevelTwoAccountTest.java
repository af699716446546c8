package io.yardmaster.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
class LevelTwoAccountTest {
  @Test
  @ExpectedToFail(
      value = "CLIENTS-7: below level 3, a dropped user's connection takes over a new account",
      withExceptions = AssertionError.class)
  void droppedUsersConnectionCannotSetPasswordOfNewAccount() throws SQLException {
    try (TestCluster cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .putCoordinatorSetting("bootstrap_feature_level", "2")
            .start()) {
      cluster.getClient(0).executeSql("CREATE USER app");
      String url = "jdbc:mariadb://%s/".formatted(cluster.getClient(0).mysqlAddress());
      try (Connection oldConnection = DriverManager.getConnection(url, "app", "");
          Statement statement = oldConnection.createStatement()) {
        cluster.getClient(0).executeSql("DROP USER app");
        cluster.getClient(0).executeSql("CREATE USER app IDENTIFIED BY 'new'");

        assertThatThrownBy(() -> statement.execute("SET PASSWORD = PASSWORD('old')"))
            .hasMessageContaining("Access denied");
      }
    }
  }
}
