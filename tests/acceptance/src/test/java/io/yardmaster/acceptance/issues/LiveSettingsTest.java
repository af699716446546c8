package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** ADMIN SET and SET GLOBAL, on a cluster that no other class uses. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class LiveSettingsTest {
  private static final String CHANGED = "ADMIN SHOW FRONTEND CONFIG WHERE Source = 'ADMIN SET'";

  @AutoClose private TestCluster testCluster;
  private Member first;
  private Member second;
  private IssueDatabase database;

  @BeforeAll
  void startCluster() {
    testCluster =
        TestCluster.builder()
            .setCoordinatorCount(2)
            .setNodeCount(3)
            .putCoordinatorSetting("max_concurrent_moves", "7")
            .putCoordinatorSetting("slow_query_threshold", "1h")
            .start();
    first = testCluster.getCluster().getCoordinators().getFirst();
    second = testCluster.getCluster().getCoordinators().getLast();
    database =
        IssueDatabase.create(
            first.client(),
            "CREATE TABLE t (k INT)" + IssueDatabase.ONE_BUCKET,
            "INSERT INTO t VALUES (1)");
  }

  @AfterEach
  void resetAll() {
    database.executeSql("ADMIN RESET FRONTEND CONFIG ALL", "UNSET GLOBAL VARIABLE ALL");
  }

  @Test
  void appliesOnAllCoordinatorsUntilResetAndSurvivesRestart() {
    String showMoves = "SHOW FRONTEND CONFIG LIKE 'max_concurrent_moves'";

    database.executeSql(
        "ADMIN SET ALL FRONTENDS CONFIG ('max_concurrent_moves' = '0')",
        "SET GLOBAL query_timeout = 77, insert_timeout = 88");

    assertThat(database.withCoordinator(second).executeSql(showMoves))
        .singleElement()
        .asString()
        .startsWith("max_concurrent_moves|0|ADMIN SET|true|32|");
    assertThat(listLogLines("audit: ", "ADMIN SET ALL FRONTENDS CONFIG")).hasSize(1);
    assertThat(listLogLines("audit: ", "SET GLOBAL query_timeout = 77")).hasSize(1);

    testCluster
        .getCluster()
        .getCoordinators()
        .forEach(member -> testCluster.getCluster().getProcess(member).kill());
    testCluster.getCluster().start();

    // The first statement passes a read barrier.
    assertThat(database.executeSql(showMoves, "SELECT @@query_timeout, @@global.insert_timeout"))
        .containsExactly("77|88");
    assertThat(database.executeSql(CHANGED)).hasSize(1);

    database.executeSql(
        "ADMIN RESET FRONTEND CONFIG ('max_concurrent_moves')",
        "SET @@global.query_timeout = DEFAULT",
        "UNSET GLOBAL VARIABLE insert_timeout");

    assertThat(database.executeSql(showMoves).getFirst())
        .startsWith("max_concurrent_moves|7|FILE|");
    assertThat(database.executeSql("SELECT @@query_timeout, @@insert_timeout"))
        .containsExactly("900|14400");
  }

  @Test
  void refusesWholeStatementAndNamesTheCause() {
    String format = "ADMIN SET FRONTEND CONFIG ('audit_queries' = 'true', %s)";
    assertRefused(
        format.formatted("'max_clones_per_node' = '0'"),
        "max_clones_per_node=0: expected an integer from 1");
    assertRefused(
        format.formatted("'load_commit_timeout' = 30"),
        "load_commit_timeout=30: expected a duration");
    assertRefused(
        format.formatted("'dead_node_grace_period' = '0s'"), "expected a duration above 0");
    assertRefused(
        format.formatted("'disk_high_watermark_percent' = '900'"), "expected at most 100");
    assertRefused(
        format.formatted("'rpc_address' = 'a:1'"), "rpc_address cannot change at runtime");
    assertRefused(format.formatted("'query_timeout' = '1s'"), "SET GLOBAL query_timeout");
    assertRefused(
        format.formatted("'storage_token' = 'wJalrXU'"), "Unknown setting 'storage_token'");
    assertRefused("ADMIN RESET FRONTEND CONFIG ('no_such')", "Unknown setting 'no_such'");
    assertRefused(
        "SET GLOBAL insert_timeout = 5, query_timeout = 0", "Cannot set query_timeout to '0'");
    assertRefused(
        "SET GLOBAL insert_timeout = 5, SESSION query_timeout = 0", "Cannot set query_timeout");
    assertRefused("SET GLOBAL autocommit = 0", "not supported for autocommit");
    assertRefused("SELECT /*+ SET_VAR(@@global.insert_timeout = 5) */ 1", "SET_VAR hint");

    assertThat(database.executeSql(CHANGED)).isEmpty();
    assertThat(database.executeSql("SELECT @@global.insert_timeout")).containsExactly("14400");
    assertThat(listLogLines("wJalrXU", "")).isEmpty();
  }

  @Test
  void changesVariablesOfOpenSessionUnlessItHasAssignedThem() throws SQLException {
    String query = "SELECT count(*) FROM %s.t".formatted(database.name());
    try (Connection connection = second.client().openConnection();
        Statement session = connection.createStatement()) {
      session.execute("SET max_execution_time = 500000");

      database.executeSql(
          "SET GLOBAL enable_result_cache = OFF, enable_profile = ON, max_execution_time = 400000");
      session.execute("SHOW BACKENDS");

      assertThat(
              readText(session, "SELECT concat(@@enable_result_cache, '|', @@max_execution_time)"))
          .isEqualTo("0|500000");
      session.execute("SET max_execution_time = DEFAULT");
      assertThat(readText(session, "SELECT @@max_execution_time")).isEqualTo("400000");
      session.execute(query + " WHERE k <> 4711");
      Polling.requireWithin(
          TIMEOUT,
          "the profile",
          () ->
              database.withCoordinator(second).executeSql("SHOW QUERY PROFILE '/'").stream()
                  .anyMatch(row -> row.contains("4711")));
    }
  }

  @Test
  void changesWhichStatementsAreLogged() {
    database.executeSql("SELECT 'before', count(*) FROM t");

    database.executeSql(
        "ADMIN SET FRONTEND CONFIG ('audit_queries' = 'true', 'slow_query_threshold' = '1ms')",
        "SELECT 'after', count(*) FROM t",
        // It waits for 250 ms.
        "SHOW STOP SAFETY FOR BACKEND '%s'"
            .formatted(testCluster.getCluster().getNodes().getFirst().address()));

    assertThat(listLogLines("audit: ", "SELECT 'before'")).isEmpty();
    assertThat(listLogLines("audit: ", "SELECT 'after'")).hasSize(1);
    assertThat(listLogLines("slow_query: ", "SHOW STOP SAFETY")).hasSize(1);
  }

  @Test
  void changesLimitOfAutomaticPartitions() {
    database.executeSql(
        "CREATE TABLE days (d DATE NOT NULL, k INT) DUPLICATE KEY(d) AUTO PARTITION BY RANGE (date_trunc(d, 'day')) ()"
            + IssueDatabase.ONE_BUCKET,
        "ADMIN SET FRONTEND CONFIG ('max_automatic_partitions' = '1')");
    String insert = "INSERT INTO days VALUES ('2026-01-01', 1), ('2026-01-02', 2)";

    assertRefused(insert, "max_automatic_partitions=1");

    database.executeSql("ADMIN SET FRONTEND CONFIG ('max_automatic_partitions' = '2')", insert);
  }

  @Test
  void changesTransactionTimeout() throws SQLException {
    database.executeSql("ADMIN SET FRONTEND CONFIG ('transaction_timeout' = '1ms')");
    try (Connection connection = first.client().openConnection();
        Statement session = connection.createStatement()) {
      session.execute("BEGIN");

      Polling.requireWithin(
          TIMEOUT,
          "the rollback",
          () -> {
            try {
              session.execute("INSERT INTO %s.t VALUES (2)".formatted(database.name()));
              return false;
            } catch (SQLException e) {
              assertThat(e.getMessage()).contains("transaction_timeout");
              return true;
            }
          });
    }
  }

  private void assertRefused(String sql, String expectedMessage) {
    assertThat(database.trySql(sql))
        .singleElement()
        .asString()
        .startsWith("ERROR")
        .contains(expectedMessage);
  }

  private List<String> listLogLines(String marker, String text) {
    return linesOf(first.logFile(), ISO_8859_1).stream()
        .filter(line -> line.contains(marker) && line.contains(text))
        .toList();
  }

  private static String readText(Statement session, String sql) throws SQLException {
    try (ResultSet rows = session.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }
}
