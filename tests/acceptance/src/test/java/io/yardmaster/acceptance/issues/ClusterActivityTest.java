package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * The listings that sum all coordinators. The cluster is not shared, because other tests'
 * statements could displace those of these tests.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClusterActivityTest {
  private static final String COLUMNS =
      " (k INT, v INT) DUPLICATE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 4 PROPERTIES ('replication_num' = '1')";

  @AutoClose
  private static final TestCluster testCluster =
      TestCluster.builder()
          .setNodeCount(1)
          .putCoordinatorSetting("metrics_tables", "exported.scans, absent.*")
          .start();

  private final List<Member> coordinators = testCluster.getCluster().getCoordinators();
  private final IssueDatabase first =
      IssueDatabase.create(
          testCluster.getClient(0), "CREATE TABLE scans" + COLUMNS, "CREATE TABLE idle" + COLUMNS);
  private final IssueDatabase second = first.withCoordinator(coordinators.get(1));
  private final IssueDatabase third = first.withCoordinator(coordinators.get(2));

  @Test
  void sumsTableActivityOfAllCoordinators() {
    first.loadRows("scans", "1,1\n1,2", "label:repeated");
    first.sendLoad("scans", "1,1\n1,2", "label:repeated");
    first.sendLoad("scans", "invalid,1");
    second.executeSql("INSERT INTO scans VALUES (1, 3)", "SELECT * FROM scans");

    assertRowsBecome(
        third,
        "SELECT table_name, sum(loads), sum(failed_loads), sum(loaded_rows), sum(queries)"
            + " FROM information_schema.table_activity_history WHERE table_schema = '$db' GROUP BY 1",
        "scans|3|1|3|1");
    assertRowsBecome(
        third,
        "SELECT table_name, freshness_seconds IS NULL, bucket_skew"
            + " FROM information_schema.table_activity WHERE table_schema = '$db'",
        "idle|1|null",
        "scans|0|4.0");
  }

  @Test
  void groupsStatementsWithoutTheirValues() {
    first.loadRows("scans", "1,1");
    String uncached = "SET enable_result_cache = false";

    assertBecomes(
        () -> {
          first.executeSql(uncached, "SELECT sum(v) FROM scans WHERE v IN (1, 2) AND k != '77'");
          second.executeSql(uncached, "SELECT sum(v) FROM scans WHERE v IN (3) AND k != 88");
          return third.executeSql(
              "SELECT statement, user_name, runs >= 2, uncached_runs = runs, uncached_reason"
                  + " FROM information_schema.statement_activity"
                  + " WHERE schema_name = '$db' AND statement LIKE 'SELECT sum%'");
        },
        "SELECT sum(v) FROM scans WHERE v IN (?) AND k != ?|root|1|1|the cache is turned off");
  }

  @Test
  void showsUserOnlyOwnTablesAndStatements() {
    first.executeSql(
        "CREATE USER $db IDENTIFIED BY 'secret'",
        "GRANT SELECT_PRIV ON idle TO $db",
        "INSERT INTO scans VALUES (1, 1)",
        "SELECT * FROM scans");
    IssueDatabase user = first.withOwnUser("secret");

    assertBecomes(
        () ->
            user.executeSql(
                "SELECT * FROM idle",
                "SELECT DISTINCT user_name FROM information_schema.statement_activity"),
        first.name());
    assertThat(
            user.executeSql(
                "SELECT user_name FROM information_schema.statement_activity_history WHERE user_name != '$db'"))
        .isEmpty();
    for (String table : List.of("table_activity", "table_activity_history")) {
      assertRowsBecome(user, "SELECT DISTINCT table_name FROM information_schema." + table, "idle");
    }
    for (String table : List.of("slow_backends", "backend_latency")) {
      assertThat(user.trySql("SELECT * FROM information_schema." + table).toString())
          .contains("ERROR 1142");
    }
    assertThat(user.client().fetchText("/console/analysis", TIMEOUT)).contains("ADMIN_PRIV");
  }

  @Test
  void listsLatencyOfNode() {
    assertRowsBecome(
        first,
        "SELECT backend_id, mean_ms > 0 FROM information_schema.backend_latency WHERE phase = 'heartbeat'",
        "1|1");
  }

  @Test
  void exportsMetricsOfSelectedTablesOnly() {
    first.executeSql(
        "CREATE DATABASE IF NOT EXISTS exported",
        "CREATE TABLE exported.scans" + COLUMNS,
        "CREATE TABLE IF NOT EXISTS exported.unselected" + COLUMNS);
    String rowMetric = "yardmaster_table_loaded_rows_total{database=\"exported\",table=\"scans\"} ";
    Polling.requireWithin(TIMEOUT, rowMetric, () -> fetchMetrics().contains(rowMetric));

    first.executeSql("INSERT INTO exported.scans VALUES (1, 1), (2, 2)");
    assertThat(fetchMetrics())
        .contains(rowMetric + "2.0")
        .doesNotContain("unselected", first.name());

    first.executeSql("DROP TABLE exported.scans FORCE");
    Polling.requireWithin(TIMEOUT, "no " + rowMetric, () -> !fetchMetrics().contains(rowMetric));
  }

  @Test
  void listsAndKillsSessionOfAnotherCoordinator() throws SQLException {
    try (Connection connection = second.client().openConnection()) {
      connection.setCatalog(first.name());
      String listing =
          "SHOW PROCESSLIST WHERE Db = '$db' AND Command = 'Sleep' AND Coordinator = '%s'"
              .formatted(coordinators.get(1).name());
      Polling.requireWithin(
          TIMEOUT,
          "the session to be killed",
          () -> {
            first
                .executeSql(listing)
                .forEach(row -> first.trySql("KILL " + row.substring(0, row.indexOf('|'))));
            return !isValid(connection);
          });
    }
  }

  @Test
  @Order(Integer.MAX_VALUE) // No other test meets a coordinator that has just been paused.
  void listsSessionsWithoutCoordinatorThatDoesNotAnswer() throws SQLException {
    Member master = testCluster.getCluster().waitForMaster();
    Member paused = coordinators.get(coordinators.getFirst().equals(master) ? 1 : 0);
    try (Connection connection = master.client().openConnection();
        Statement statement = connection.createStatement()) {
      testCluster.getCluster().getProcess(paused).pause();

      assertThat(statement.executeQuery("SHOW PROCESSLIST").next()).isTrue();
      assertThat(statement.getWarnings().getMessage()).contains("omits coordinators");
    } finally {
      testCluster.getCluster().getProcess(paused).resume();
    }
  }

  private String fetchMetrics() {
    return first.client().fetchText("/metrics", TIMEOUT);
  }

  private static boolean isValid(Connection connection) {
    try {
      return connection.isValid(/* timeout= */ 0);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  /** A listing omits a coordinator that answers late. */
  private static void assertRowsBecome(IssueDatabase database, String sql, String... expectedRows) {
    assertBecomes(() -> database.executeSql(sql), expectedRows);
  }

  private static void assertBecomes(Supplier<List<String>> query, String... expectedRows) {
    if (!Polling.waitUntil(TIMEOUT, () -> query.get().equals(List.of(expectedRows)))) {
      assertThat(query.get()).containsExactly(expectedRows);
    }
  }
}
