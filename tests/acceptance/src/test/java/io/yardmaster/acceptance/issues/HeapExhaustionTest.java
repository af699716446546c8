package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Requests that once exhausted a heap or blocked other clients. */
@Tag("long")
class HeapExhaustionTest extends HeapExhaustionFixture {
  @Test
  void boundsMemoryOfHttpStatements() {
    startCluster(CREATE_TABLE);
    String statement = "INSERT INTO t VALUES " + joinRange(25_000, ",", _ -> "(1,'a')");

    assertMembersSurvive(400, () -> database.sendHttpQuery(statement));
  }

  @Test
  void boundsMemoryOfPreparedStatements() throws SQLException {
    startCluster(CREATE_TABLE);
    String sql = "INSERT INTO t VALUES " + joinRange(100_000, ",", _ -> "(1,'a')");
    String url =
        "jdbc:mysql://%s/%s?useServerPrepStmts=true"
            .formatted(database.client().mysqlAddress(), database.name());
    Queue<PreparedStatement> statements = new ConcurrentLinkedQueue<>();
    for (int index = 0; index < 26; index++) {
      statements.add(DriverManager.getConnection(url, "root", "").prepareStatement(sql));
    }

    assertMembersSurvive(
        statements.size(),
        () -> {
          PreparedStatement statement = statements.remove();
          try (var _ = statement.getConnection()) {
            statement.execute();
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        });
    assertThat(database.executeSql("SELECT count(*) > 0 FROM t")).containsExactly("1");
  }

  @Test
  void admitsStatementBesideUnreadLongQuery() throws SQLException {
    startCluster(
        CREATE_TABLE,
        "INSERT INTO t SELECT number, lpad(number, 400, 'v') FROM numbers('number' = '90000')");
    IntFunction<String> formatList = count -> joinRange(count, ",", "'%064x'"::formatted);
    try (Connection connection = database.client().openConnection();
        Statement reader = connection.createStatement()) {
      reader.setFetchSize(Integer.MIN_VALUE);
      reader.execute(
          "SELECT * FROM %s.t WHERE v NOT IN (%s)"
              .formatted(database.name(), formatList.apply(25_000)));
      List<String> rows =
          database.trySql(
              "SELECT count(*) FROM t WHERE v IN (%s)".formatted(formatList.apply(300)));

      assertThat(rows).containsExactly("0");
    }
  }

  @Test
  void boundsMemoryOfHttpResults() {
    startCluster();

    assertMembersSurvive(
        24,
        () ->
            database.sendHttpQuery(
                "SELECT CAST(number % 100 AS TINYINT) FROM numbers('number' = '1000000')"));
  }

  @Test
  void boundsScansForKeysWithNull() {
    builder
        .putCoordinatorSetting("query_max_fragment_memory_bytes", "20MiB")
        .addCoordinatorJvmOption("-Xmx2g");
    startClusterWithSmallNodes(
        "CREATE TABLE legs (k BIGINT, leg INT, %s) UNIQUE KEY(k, leg) DISTRIBUTED BY HASH(k, leg) BUCKETS 1"
            .formatted(joinRange(30, ",", "value_%d INT"::formatted)));
    IntConsumer loadValues =
        offset ->
            database.loadRows(
                "legs",
                joinRange(25_000, "\n", key -> key + ",\\N," + (key + offset)),
                "partial_columns:true",
                "columns:k,leg,value_0");
    String query = "SELECT * FROM legs ORDER BY value_0 DESC LIMIT 10";
    loadValues.accept(0);
    database.waitUntilCached(query, 1);
    loadValues.accept(25_000);

    assertMembersSurvive(1, () -> database.trySql(query));
  }

  @Test
  void boundsMemoryOfWideGroupKeys() {
    startClusterWithSmallNodes(
        CREATE_TABLE, "INSERT INTO t (k) SELECT number FROM numbers('number' = '200000')");

    assertMembersSurvive(
        3,
        () ->
            database.trySql(
                "SELECT rpad(k, 900, 'x'), count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 1"));
  }

  @Test
  void boundsMemoryOfSupersededCacheStates() {
    builder.addCoordinatorJvmOption("-Xmx128m");
    startCluster(
        "CREATE TABLE reports (depot INT, truck INT, k BIGINT, severity INT, report STRING) DUPLICATE KEY(depot) PARTITION BY RANGE(depot) (FROM (0) TO (13) INTERVAL 1)"
            + ONE_BUCKET);
    for (int depot = 0; depot < 13; depot++) {
      database.loadRows("reports", depot + ",0,0,9," + "x".repeat(530_000));
    }
    database.executeSql(
        "INSERT INTO reports SELECT number % 13, 1, 1, 0, 'ok' FROM numbers('number' = '650000')");
    String[] panels =
        Stream.of("max_by(report, severity)", "min_by(report, k)", "max(report)")
            .map("SELECT length(%s) FROM reports WHERE truck = 1"::formatted)
            .toArray(String[]::new);
    String rows = joinRange(13, "\n", depot -> depot + ",1,1,0,ok");
    try (var _ = new RepeatedRequests(3, Duration.ofMillis(50), () -> database.trySql(panels));
        var _ =
            new RepeatedRequests(
                1, Duration.ofMillis(50), () -> database.sendLoad("reports", rows))) {
      assertNoHeapExhaustion(Duration.ofMinutes(1));
    }
  }
}
