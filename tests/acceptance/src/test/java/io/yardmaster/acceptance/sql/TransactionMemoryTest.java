package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A commit holds the memory of the tables that it is writing, and not of those it has written. */
class TransactionMemoryTest {
  private static final int TABLE_COUNT = 30;
  private static final int ROW_COUNT = 800;

  @Test
  void commitsMoreRowsThanLoadMemoryHolds() throws SQLException {
    try (TestCluster cluster =
            TestCluster.builder()
                .setCoordinatorCount(1)
                .setNodeCount(3)
                .putCoordinatorSetting("max_load_memory", "16MiB")
                .start();
        Connection connection = cluster.getClient(0).openConnection()) {
      executeSql(connection, "CREATE DATABASE shop");
      connection.setCatalog("shop");
      for (int index = 0; index < TABLE_COUNT; index++) {
        executeSql(
            connection,
            "CREATE TABLE t%d (id INT, note STRING) DISTRIBUTED BY HASH(id) BUCKETS 1"
                .formatted(index));
      }
      String rows =
          IntStream.range(0, ROW_COUNT)
              .mapToObj(id -> "(%d, '%s')".formatted(id, "x".repeat(1_000)))
              .collect(joining(","));
      executeSql(connection, "BEGIN");
      for (int index = 0; index < TABLE_COUNT; index++) {
        executeSql(connection, "INSERT INTO t%d VALUES %s".formatted(index, rows));
      }

      executeSql(connection, "COMMIT");

      for (int index = 0; index < TABLE_COUNT; index++) {
        assertThat(executeSql(connection, "SELECT count(*) FROM t" + index))
            .containsExactly(Integer.toString(ROW_COUNT));
      }
    }
  }
}
