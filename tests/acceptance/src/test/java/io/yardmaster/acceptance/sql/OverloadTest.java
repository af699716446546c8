package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.assertFailsWith;
import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that could take the heap, the threads or the connections of one small coordinator. */
class OverloadTest {
  private static final int MAX_CONNECTIONS = 40;
  private static final int TABLE_COUNT = 100;
  private static final int COLUMN_COUNT = 1_000;
  private static final int OUT_OF_MEMORY_ERROR = 1037;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static TestCluster cluster;
  private static CoordinatorClient client;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .addCoordinatorJvmOption("-Xmx256m")
            .putCoordinatorSetting("max_connections", String.valueOf(MAX_CONNECTIONS))
            .putCoordinatorSetting("max_http_connections", String.valueOf(MAX_CONNECTIONS))
            .start();
    client = cluster.getClient(0);
    client.executeSql("CREATE DATABASE d");
    createTable("d.events", "id INT");
    createTable("d.documents", "id INT, document JSON");
    // The document's tree takes about 25 MB.
    client.executeSql(
        "INSERT INTO d.documents VALUES (1, concat('[', repeat('{},', 300000), '1]'))");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void streamsListingsThatDoNotFitTheHeap() {
    client.executeSql("CREATE DATABASE wide");
    createTable(
        "wide.t0",
        IntStream.range(0, COLUMN_COUNT).mapToObj("c%d INT"::formatted).collect(joining(",")));
    IntStream.range(1, TABLE_COUNT)
        .forEach(index -> client.executeSql("CREATE TABLE wide.t%d LIKE wide.t0".formatted(index)));
    String union =
        IntStream.range(0, 12)
            .mapToObj(
                "SELECT count(*) FROM information_schema.columns WHERE column_name = 'c%d'"
                    ::formatted)
            .collect(joining(" UNION ALL "));

    assertThat(runConcurrently(2, union))
        .containsOnly(Collections.nCopies(12, String.valueOf(TABLE_COUNT)));
    assertThat(runConcurrently(8, "SELECT * FROM information_schema.columns LIMIT 10"))
        .allMatch(rows -> rows.size() == 10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SHOW QUERY PROFILE", "SHOW STREAM LOAD FROM d", "SHOW TABLETS FROM d.bucketed"})
  void queuesListingsForMemory(String sql) throws Exception {
    client.executeSql(
        "CREATE TABLE IF NOT EXISTS d.bucketed (id INT) DISTRIBUTED BY HASH(id) BUCKETS 1024 PROPERTIES ('replication_num' = '1')");
    // Its tokens leave about 1 MiB of retained_parse_trees.
    String endlessInsert =
        "INSERT INTO d.bucketed SELECT 1 FROM numbers('number' = '1000000000000') WHERE -number IN (%s2)"
            .formatted("1,".repeat((int) readRetainedTreeGauge("limit") / 2_048 - 512));
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection connection = openConnection();
        Statement insert = connection.createStatement()) {
      var _ = executor.submit(() -> insert.execute(endlessInsert));
      Future<?> listing;
      try {
        assertThat(Polling.waitUntil(TIMEOUT, () -> readRetainedTreeGauge("used") > 0)).isTrue();

        listing = executor.submit(() -> client.executeSql(sql));

        var _ =
            Polling.waitUntil(
                TIMEOUT, () -> listing.isDone() || readRetainedTreeGauge("waiting") > 0);
        assertThat(readRetainedTreeGauge("waiting")).isOne();
      } finally {
        insert.cancel();
      }
      listing.get();
    }
  }

  @Test
  void leavesSessionMemoryBesideCursorsOfOneConnection() throws SQLException {
    String url =
        "jdbc:mysql://%s/d?user=root&useCursorFetch=true&defaultFetchSize=1&emulateUnsupportedPstmts=false"
            .formatted(client.mysqlAddress());
    try (Connection leakingConnection = DriverManager.getConnection(url);
        Connection otherConnection = DriverManager.getConnection(url)) {
      assertThatThrownBy(() -> openCursors(leakingConnection, 1_000))
          .hasMessageContaining("session_state");

      openCursors(otherConnection, 10);
    }
  }

  /** Each result exceeds one block of its cursor, and stays open as long as {@code connection}. */
  private static void openCursors(Connection connection, int cursorCount) throws SQLException {
    for (int index = 0; index < cursorCount; index++) {
      String sql = "SELECT repeat('x', 12000) FROM numbers('number' = '3')";
      assertThat(connection.prepareStatement(sql).executeQuery().next()).isTrue();
    }
  }

  @Test
  void plansOnlyAsManyLargeViewsAtOnceAsFitTheHeap() {
    client.executeSql(
        "CREATE VIEW d.listed AS SELECT id FROM d.events WHERE id IN (%s)"
            .formatted(
                IntStream.range(10, 20_000).mapToObj(String::valueOf).collect(joining(","))));

    // Equal texts would share one plan.
    assertThat(
            IntStream.range(0, 24)
                .mapToObj("SELECT count(*) AS c%d FROM d.listed"::formatted)
                .gather(Gatherers.mapConcurrent(24, OverloadTest::runOnNewConnection)))
        .containsOnly(List.of("0"));
    client.executeSql("DROP VIEW d.listed");
  }

  @Test
  void explodesLargeJsonArraysWithoutKeepingTheirTrees() {
    String sql =
        "SELECT count(*) FROM d.documents LATERAL VIEW explode_json_array_json(document) elements AS element";

    assertThat(runConcurrently(16, sql)).containsOnly(List.of("300001"));
  }

  @Test
  void refusesToParseManyLargeValuesIntoOneJsonDocument() {
    String assignments =
        IntStream.range(0, 15).mapToObj("'$.a%d', document"::formatted).collect(joining(","));
    String sql = "SELECT length(json_set('{}', %s)) FROM d.documents".formatted(assignments);

    assertThatThrownBy(() -> client.executeSql(sql))
        .hasMessageContaining("exceeds the limit of 1048576");
  }

  @Test
  void refusesToFoldASearchThatCouldTakeMinutes() {
    assertThatThrownBy(
            () -> client.executeSql("SELECT locate(repeat('a', 500000), repeat('a', 1000000))"))
        .hasMessageContaining("maxStepCount");
  }

  @Test
  void refusesSuchASearchForEachRow() {
    String sql =
        "SELECT repeat('a', 2 * n) LIKE repeat('a', n) FROM (SELECT 1 AS n UNION ALL SELECT 500000) t";

    assertThatThrownBy(() -> client.executeSql(sql))
        .hasMessageContaining("for one row, which exceeds the limit");
  }

  @Test
  void refusesSuchASearchInTheColumnsOfALoad() {
    Map<String, String> headers =
        Map.of("columns", "n, id = locate(repeat('a', n), repeat('a', 1000000))");

    assertThat(client.sendStreamLoad("d", "events", headers, "500000\n").path("Message").asText())
        .contains("for one row, which exceeds the limit");
  }

  @Test
  void endsDecompressionAtTheTimeout() throws Exception {
    ByteArrayOutputStream member = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(member)) {
      output.write(" ".repeat(10_000_000).getBytes(UTF_8));
    }
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://" + client.httpAddress() + "/api/d/events/_stream_load"))
            .header(
                "authorization",
                "Basic " + Base64.getEncoder().encodeToString("root:".getBytes(UTF_8)))
            .headers("format", "json", "compress_type", "gz", "timeout", "1")
            .PUT(
                HttpRequest.BodyPublishers.ofByteArrays(
                    Collections.nCopies(500, member.toByteArray())))
            .build();

    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("The request exceeded its timeout=1000ms");
    }
  }

  @Test
  void appliesTheMemoryLimitOfTheSession() throws SQLException {
    String sql =
        "SELECT * FROM information_schema.columns WHERE table_schema = 'information_schema' ORDER BY column_name";
    try (Connection connection = openConnection()) {
      assertThat(executeSql(connection, sql)).isNotEmpty();
      executeSql(connection, "SET exec_mem_limit = 1000");

      assertFailsWith(OUT_OF_MEMORY_ERROR, () -> executeSql(connection, sql));
    }
  }

  @Test
  void servesUsersBesideMoreIdleConnectionsThanTheLimit() throws IOException {
    try (Closer sockets = Closer.create()) {
      for (String address : List.of(client.httpAddress(), client.mysqlAddress())) {
        HostAndPort target = HostAndPort.fromString(address);
        for (int index = 0; index < 2 * MAX_CONNECTIONS; index++) {
          sockets.register(new Socket(target.getHost(), target.getPort()));
        }
      }

      assertThat(client.sendStreamLoad("d", "events", Map.of(), "1\n").path("Status").asText())
          .isEqualTo("Success");
      assertThat(runConcurrently(1, "SELECT id FROM d.events")).containsExactly(List.of("1"));
    }
  }

  private static double readRetainedTreeGauge(String name) {
    String prefix = "yardmaster_admission_%s{resource=\"retained_parse_trees\"}".formatted(name);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + client.httpAddress() + "/metrics")).build();
    // The shared client would keep this unauthenticated connection, which idle ones can replace.
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
          .join()
          .body()
          .lines()
          .filter(line -> line.startsWith(prefix))
          .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
          .findFirst()
          .orElseThrow();
    }
  }

  private static void createTable(String name, String columns) {
    client.executeSql(
        "CREATE TABLE %s (%s) DISTRIBUTED BY RANDOM BUCKETS 1 PROPERTIES ('replication_num' = '1')"
            .formatted(name, columns));
  }

  private static List<List<String>> runConcurrently(int connectionCount, String sql) {
    return Collections.nCopies(connectionCount, sql).stream()
        .gather(Gatherers.mapConcurrent(connectionCount, OverloadTest::runOnNewConnection))
        .toList();
  }

  private static List<String> runOnNewConnection(String sql) {
    try (Connection connection = openConnection()) {
      return executeSql(connection, sql);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private static Connection openConnection() throws SQLException {
    return DriverManager.getConnection("jdbc:mysql://" + client.mysqlAddress(), "root", "");
  }
}
