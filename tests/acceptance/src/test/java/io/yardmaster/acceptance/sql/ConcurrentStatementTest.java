package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.assertFailsWith;
import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mysql.cj.jdbc.JdbcConnection;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that race with, cancel or outlast others. */
@Timeout(120)
class ConcurrentStatementTest {
  /** 10^12 rows. */
  private static final String ENDLESS_QUERY =
      "SELECT max(a.n * b.n - c.n * d.n) FROM numbers a, numbers b, numbers c, numbers d";

  private final TestDatabase database = TestDatabase.create();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @Test
  void losesNoUpdateWhileAllCoordinatorsUpdateAndInsert() throws Exception {
    try (Connection connection = database.openConnection(0)) {
      executeSql(
          connection,
          "CREATE TABLE counters (id INT, total INT) UNIQUE KEY(id)"
              + " PARTITION BY RANGE(id) (FROM (0) TO (20) INTERVAL 10)"
              + " DISTRIBUTED BY HASH(id) BUCKETS 1");
      executeSql(connection, "INSERT INTO counters VALUES (1, 0)");
      List<Future<?>> clients = new ArrayList<>();
      for (int coordinator = 0; coordinator < 3; coordinator++) {
        clients.add(
            repeatStatement(coordinator, 10, "UPDATE counters SET total = total + 1 WHERE id = 1"));
        clients.add(
            repeatStatement(coordinator, 10, "INSERT INTO counters VALUES (2, 0), (12, 0)"));
      }
      for (Future<?> client : clients) {
        client.get();
      }

      assertThat(executeSql(connection, "SELECT total FROM counters WHERE id = 1"))
          .containsExactly("30");
    }
  }

  @Test
  void readsASelfJoinAndAViewAtOneSnapshot() throws Exception {
    try (Connection connection = database.openConnection(0)) {
      executeSql(connection, "CREATE TABLE events (id INT) DISTRIBUTED BY HASH(id) BUCKETS 4");
      executeSql(connection, "CREATE VIEW totals AS SELECT count(*) row_count FROM events");
      Future<?> loads = repeatStatement(1, 20, "INSERT INTO events VALUES (1), (2), (3), (4)");
      // After n loads there are 4n rows, and 4n * n pairs.
      String query =
          "SELECT 4 * count(*) - (SELECT row_count * row_count FROM totals)"
              + " FROM events a JOIN events b USING (id)";

      do {
        assertThat(executeSql(connection, query)).containsExactly("0");
      } while (!loads.isDone());

      loads.get();
    }
  }

  @Test
  void losesNoGrantWhileAllCoordinatorsChangeOneUser() throws Exception {
    try (Connection connection = database.openConnection(0)) {
      String user = database.name();
      executeSql(connection, "CREATE USER " + user);
      List<Future<?>> clients = new ArrayList<>();
      for (int index = 0; index < 9; index++) {
        clients.add(
            repeatStatement(index % 3, 1, "GRANT SELECT ON t%d TO %s".formatted(index, user)));
      }
      for (Future<?> client : clients) {
        client.get();
      }

      // A REVOKE fails unless its grant exists.
      for (int index = 0; index < 9; index++) {
        executeSql(connection, "REVOKE SELECT ON t%d FROM %s".formatted(index, user));
      }
    }
  }

  @Test
  void createsUserIfNotExistsOnAllCoordinatorsAtOnce() throws Exception {
    String sql = "CREATE USER IF NOT EXISTS %s IDENTIFIED BY 'secret'".formatted(database.name());
    List<Future<?>> clients = new ArrayList<>();
    for (int index = 0; index < 9; index++) {
      clients.add(repeatStatement(index % 3, 1, sql));
    }

    assertThat(clients)
        .allSatisfy(client -> assertThat(client).succeedsWithin(Duration.ofMinutes(1)));
  }

  /** The many buckets extend the time between the statement's snapshot and its load. */
  @Test
  void swapLosesNoLoadDuringCreateTableAsSelect() throws Exception {
    try (Connection loader = database.openConnection(0);
        Connection copier = database.openConnection(1)) {
      for (int round = 0; round < 5; round++) {
        String table = "scans" + round;
        executeSql(
            loader,
            "CREATE TABLE %s DISTRIBUTED BY HASH(id) BUCKETS 1 AS SELECT 1 id".formatted(table));
        Future<?> copy =
            threads.submit(
                () ->
                    executeSql(
                        copier,
                        "CREATE TABLE %1$s_copy DISTRIBUTED BY HASH(id) BUCKETS 64 AS SELECT * FROM %1$s"
                            .formatted(table)));
        executeSql(loader, "INSERT INTO %s VALUES (2)".formatted(table));
        copy.get();
        try {
          executeSql(copier, "ALTER TABLE %1$s REPLACE WITH TABLE %1$s_copy".formatted(table));
        } catch (SQLException e) {
          assertThat(e.getMessage()).contains("would be lost");
        }

        assertThat(executeSql(loader, "SELECT id FROM " + table))
            .containsExactlyInAnyOrder("1", "2");
      }
    }
  }

  /** Each INSERT writes partition 0, which has rows, and one that has never had any. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARTITION BY RANGE(n) (FROM (0) TO (20) INTERVAL 1)",
        "AUTO PARTITION BY LIST(n) ()"
      })
  void deleteRemovesAllOrNoneOfAConcurrentLoad(String partitioning) throws Exception {
    try (Connection loader = database.openConnection(0);
        Connection deleter = database.openConnection(1)) {
      executeSql(
          loader,
          "CREATE TABLE events (n INT NOT NULL, load_id INT) %s DISTRIBUTED BY HASH(n) BUCKETS 1"
              .formatted(partitioning));
      executeSql(loader, "INSERT INTO events VALUES (0, 0), (0, 0)");
      for (int loadId = 1; loadId < 20; loadId++) {
        String insert = "INSERT INTO events VALUES (0, %1$d), (%1$d, %1$d)".formatted(loadId);
        Future<?> load = threads.submit(() -> executeSql(loader, insert));
        executeSql(deleter, "DELETE FROM events WHERE load_id = " + loadId);
        load.get();
      }

      assertThat(executeSql(loader, "SELECT count(*) FROM events GROUP BY load_id"))
          .containsOnly("2");
    }
  }

  @Test
  void streamsAResultThatNoHeapCouldHoldAndDropsAReaderThatStops() throws Exception {
    Connection connection = openConnectionWithNumbers();
    try (Connection observer = database.openConnection(0)) {
      String listing =
          "SHOW PROCESSLIST WHERE Id = "
              + executeSql(connection, "SELECT connection_id()").getFirst();
      assertThat(executeSql(observer, listing)).hasSize(1);
      executeSql(connection, "SET net_write_timeout = 1");
      ((JdbcConnection) connection)
          .getPropertySet()
          .getIntegerProperty("netTimeoutForStreamingResults")
          .setValue(0);
      Statement statement = connection.createStatement();
      statement.setFetchSize(Integer.MIN_VALUE); // The driver then reads row by row.

      assertThat(
              statement
                  .executeQuery("SELECT * FROM numbers a, numbers b, numbers c, numbers d")
                  .next())
          .isTrue();

      CoordinatorClient client = TestCluster.getShared().getClient(0);
      assertThat(
              Polling.waitUntil(Duration.ofMinutes(1), () -> client.executeSql(listing).isEmpty()))
          .isTrue();
    } finally {
      connection.abort(Runnable::run);
    }
  }

  @Test
  void killQueryOnAnotherCoordinatorKeepsTheConnection() throws Exception {
    try (Connection queryConnection = openConnectionWithNumbers();
        Connection killConnection = database.openConnection(1)) {
      String connectionId = executeSql(queryConnection, "SELECT connection_id()").getFirst();
      Future<?> query =
          threads.submit(
              () -> assertFailsWith(1317, () -> executeSql(queryConnection, ENDLESS_QUERY)));
      waitForEndlessQuery();

      executeSql(killConnection, "KILL QUERY " + connectionId);

      query.get();
      assertThat(executeSql(queryConnection, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void disconnectCancelsTheQuery() throws Exception {
    try (Connection queryConnection = openConnectionWithNumbers()) {
      Future<?> query = threads.submit(() -> executeSql(queryConnection, ENDLESS_QUERY));
      waitForEndlessQuery();
      String cancellations = fetchCancellationMetric();

      queryConnection.abort(Runnable::run);

      assertThatThrownBy(query::get).hasCauseInstanceOf(SQLException.class);
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1), () -> !fetchCancellationMetric().equals(cancellations)))
          .isTrue();
    }
  }

  @Test
  void queryFailsAtItsTimeout() throws SQLException {
    try (Connection connection = openConnectionWithNumbers()) {
      executeSql(connection, "SET max_execution_time = 200");

      assertFailsWith(3024, () -> executeSql(connection, ENDLESS_QUERY));
    }
  }

  private Future<?> repeatStatement(int coordinatorIndex, int count, String sql) {
    return threads.submit(
        () -> {
          try (Connection connection = database.openConnection(coordinatorIndex)) {
            for (int index = 0; index < count; index++) {
              executeSql(connection, sql);
            }
          }
          return null;
        });
  }

  private Connection openConnectionWithNumbers() throws SQLException {
    Connection connection = database.openConnection(0);
    executeSql(connection, "CREATE TABLE numbers (n INT) DISTRIBUTED BY HASH(n) BUCKETS 1");
    executeSql(
        connection,
        IntStream.range(0, 1_000)
            .mapToObj(n -> "(" + n + ")")
            .collect(joining(",", "INSERT INTO numbers VALUES ", "")));
    return connection;
  }

  private void waitForEndlessQuery() {
    String sql =
        "SHOW FULL PROCESSLIST WHERE Db = '%s' AND Info = '%s'"
            .formatted(database.name(), ENDLESS_QUERY);
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1),
                () -> TestCluster.getShared().getClient(0).executeSql(sql).size() == 1))
        .isTrue();
  }

  private static String fetchCancellationMetric() {
    return TestCluster.getShared()
        .getClient(0)
        .fetchText("/metrics", Duration.ofSeconds(30))
        .lines()
        .filter(
            line -> line.startsWith("yardmaster_statement_errors") && line.contains("CANCELLED"))
        .collect(joining());
  }
}
