package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.MetricsPage;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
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

  @Test
  void boundsMemoryOfConvertedValues() {
    startCluster(
        "CREATE TABLE manifests (k INT, document JSON) DUPLICATE KEY(k)",
        "CREATE TABLE items LIKE manifests",
        "INSERT INTO manifests VALUES (1, '[%s]')"
            .formatted(joinRange(2100, ",", "\"%0282d\""::formatted)));

    assertMembersSurvive(
        1,
        () ->
            database.trySql(
                "SET insert_timeout = 45",
                "INSERT INTO items SELECT length(item), document FROM manifests LATERAL VIEW explode_json_array_string(document) e AS item"));
  }

  @Test
  void boundsWidthOfResultRow() {
    startCluster(CREATE_TABLE, "INSERT INTO t VALUES (1, repeat('x', 1000000))");

    assertMembersSurvive(
        1, () -> database.trySql("SELECT v%s FROM t".formatted(", v".repeat(999))));
  }

  @Test
  void keepsNodeAvailableDuringUnsortedLoad() {
    builder.setNodeCount(1);
    startClusterWithSmallNodes(
        "CREATE TABLE scans (day INT, k BIGINT, %s) DUPLICATE KEY(day) PARTITION BY RANGE(day) (FROM (0) TO (365) INTERVAL 1) DISTRIBUTED BY HASH(k) BUCKETS 128 PROPERTIES ('replication_num' = '1')"
            .formatted(joinRange(8, ",", "v%d INT"::formatted)));
    String outcome =
        database
            .trySql(
                "SET insert_timeout = 110",
                "INSERT INTO scans (day, k) SELECT number % 365, number FROM numbers('number' = '3000000')")
            .toString();

    assertThat(outcome).doesNotContain("Cannot write to a majority");
  }

  @Test
  void endsStringSearchWithItsQuery() {
    startCluster(
        "CREATE TABLE documents (k INT, body STRING, pattern STRING) DUPLICATE KEY(k)"
            + ONE_BUCKET);
    database.loadRows(
        "documents", "1,%s,%%%sb%%".formatted("a".repeat(1_000_000), "a".repeat(500_000)));
    database.trySql(
        "SET query_timeout = 3", "SELECT count(*) FROM documents WHERE body LIKE pattern");
    Polling.sleep(Duration.ofSeconds(5));
    Duration startCpuTime = sumNodeCpuTime();
    Polling.sleep(Duration.ofSeconds(10));

    assertThat(sumNodeCpuTime().minus(startCpuTime)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void boundsMemoryOfGzipHeader() {
    startCluster(CREATE_TABLE);

    assertMembersSurvive(
        1,
        () -> {
          try (ChunkedRequest load = database.openLoad("t", "compress_type:gz")) {
            load.sendChunk("\037\213\010\010\0\0\0\0\0\3");
            Collections.nCopies(800, "a".repeat(1 << 20)).forEach(load::sendChunk);
          }
        });
  }

  @Test
  void keepsTheOrderOfRowsThatItSortsByPartition() {
    builder.setNodeCount(1);
    startCluster(
        "CREATE TABLE scans (day INT, k BIGINT, v BIGINT) UNIQUE KEY(day, k) PARTITION BY RANGE(day) (FROM (0) TO (50) INTERVAL 1) DISTRIBUTED BY HASH(k) BUCKETS 128 PROPERTIES ('replication_num' = '1')");
    // Every key is written 20 times, before and after the load starts to sort.
    String rows = joinRange(2_000_000, "\n", row -> row % 50 + "," + row % 100_000 + "," + row);

    database.loadRows("scans", rows);

    assertThat(database.executeSql("SELECT count(*), sum(v = k + 1900000) FROM scans"))
        .containsExactly("100000|100000");
    assertThat(
            MetricsPage.fetch(database.client(), IssueDatabase.TIMEOUT)
                .orElseThrow()
                .sumValues("yardmaster_query_spilled_bytes_total", ""))
        .isPositive();
  }

  @Test
  void boundsMemoryOfJsonKeys() {
    builder.addCoordinatorJvmOption("-Xmx256m");
    startCluster(CREATE_TABLE);

    assertMembersSurvive(
        1,
        () -> {
          try (ChunkedRequest load = database.openLoad("t", "format:json")) {
            for (int row = 0; row < 4_000; row++) {
              load.sendChunk("{\"k\":1,\"x\":{\"%d%s\":1}}".formatted(row, "y".repeat(49_000)));
            }
            var _ = load.finishBody();
          }
        });
    assertThat(database.executeSql("SELECT count(*) FROM t")).containsExactly("4000");
  }

  @Test
  void boundsMemoryOfQuotedFields() {
    startCluster(CREATE_TABLE);
    String line = "\"a\"" + ",".repeat(4_000_000);

    assertMembersSurvive(4, () -> database.sendLoad("t", line, "enclose:\""));
  }
}
