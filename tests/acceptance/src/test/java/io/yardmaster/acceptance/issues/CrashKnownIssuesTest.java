package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs by which requests exhaust a heap or block other clients. */
@Tag("long")
class CrashKnownIssuesTest {
  private static final String CREATE_TABLE =
      "CREATE TABLE t (k INT, v STRING) DUPLICATE KEY(k)" + ONE_BUCKET;

  private final TestCluster.Builder builder =
      TestCluster.builder().setCoordinatorCount(1).setNodeCount(3);
  @AutoClose private TestCluster testCluster;
  private LocalCluster cluster;
  private IssueDatabase database;

  @Test
  @ExpectedToFail(
      value = "REVIEW-4: concurrent statements on /api/query exhaust the coordinator's heap",
      withExceptions = KnownIssueError.class)
  void boundsMemoryOfHttpStatements() {
    startCluster(CREATE_TABLE);
    String statement = "INSERT INTO t VALUES " + joinRange(25_000, ",", _ -> "(1,'a')");

    assertMembersSurvive(400, () -> database.sendHttpQuery(statement));
  }

  @Test
  @ExpectedToFail(
      value = "REVIEW-6: a long query whose client does not read blocks statements above 16 KiB",
      withExceptions = KnownIssueError.class)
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

      assertCorrectBehavior(() -> assertThat(rows).containsExactly("0"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "STRESS-2: results of many short rows on /api/query exhaust the coordinator's heap",
      withExceptions = KnownIssueError.class)
  void boundsMemoryOfHttpResults() {
    startCluster();

    assertMembersSurvive(
        24,
        () ->
            database.sendHttpQuery(
                "SELECT CAST(number % 100 AS TINYINT) FROM numbers('number' = '1000000')"));
  }

  @Test
  @ExpectedToFail(
      value = "STRESS-3: an INSERT SELECT that repeats a JSON document exhausts the heap",
      withExceptions = KnownIssueError.class)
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
  @ExpectedToFail(
      value = "STRESS-4: a result row of 1,000 long values exhausts the nodes' heaps",
      withExceptions = KnownIssueError.class)
  void boundsWidthOfResultRow() {
    startCluster(CREATE_TABLE, "INSERT INTO t VALUES (1, repeat('x', 1000000))");

    assertMembersSurvive(
        1, () -> database.trySql("SELECT v%s FROM t".formatted(", v".repeat(999))));
  }

  @Test
  @ExpectedToFail(
      value = "STRESS-5: a load that is not sorted by partition exhausts a node's heap",
      withExceptions = KnownIssueError.class)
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

    assertCorrectBehavior(() -> assertThat(outcome).doesNotContain("Cannot write to a majority"));
  }

  @Test
  @ExpectedToFail(
      value = "CACHE-3: superseded states of cache entries exhaust the coordinator's heap",
      withExceptions = KnownIssueError.class)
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
  @ExpectedToFail(
      value = "CACHE-5: an upsert of keys with NULL under a cached query exhausts the nodes' heaps",
      withExceptions = KnownIssueError.class)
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
  @ExpectedToFail(
      value = "RC1, RE1: a GROUP BY with wide string keys exhausts small heaps of nodes",
      withExceptions = KnownIssueError.class)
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
  @ExpectedToFail(
      value = "RC2: a search in a long string keeps nodes busy after its query has ended",
      withExceptions = KnownIssueError.class)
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

    assertCorrectBehavior(
        () -> assertThat(sumNodeCpuTime().minus(startCpuTime)).isLessThan(Duration.ofSeconds(2)));
  }

  @Test
  @ExpectedToFail(
      value = "REVIEW-5: a gzip header with an endless file name exhausts the coordinator's heap",
      withExceptions = KnownIssueError.class)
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

  private void startCluster(String... statements) {
    testCluster = builder.start();
    cluster = testCluster.getCluster();
    database = IssueDatabase.create(cluster.waitForMaster().client(), statements);
  }

  /** Gives the nodes the heap that {@code cluster start} chooses from 16 nodes on. */
  private void startClusterWithSmallNodes(String... statements) {
    testCluster = builder.build();
    cluster = testCluster.getCluster();
    cluster
        .getNodes()
        .forEach(node -> cluster.startMember(node, Map.of("_JAVA_OPTIONS", "-Xmx128m")));
    cluster.start();
    database = IssueDatabase.create(testCluster.getClient(0), statements);
  }

  /** {@code request} may be refused, and loses its connection if the coordinator exits. */
  private void assertMembersSurvive(int clientCount, Runnable request) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Collections.nCopies(clientCount, request).forEach(executor::submit);
    }
    assertNoHeapExhaustion(Duration.ofSeconds(10));
  }

  private void assertNoHeapExhaustion(Duration duration) {
    Polling.waitUntil(duration, () -> !listExhaustedMembers().isEmpty());
    assertCorrectBehavior(
        () -> assertThat(listExhaustedMembers()).as("members with an OutOfMemoryError").isEmpty());
  }

  private List<Member> listExhaustedMembers() {
    return cluster.getMembers().stream()
        .filter(
            member ->
                contentOf(member.logFile().toFile(), ISO_8859_1)
                    .contains("java.lang.OutOfMemoryError"))
        .toList();
  }

  private Duration sumNodeCpuTime() {
    return cluster.getNodes().stream()
        .map(
            node ->
                cluster
                    .getProcess(node)
                    .findHandle()
                    .orElseThrow()
                    .info()
                    .totalCpuDuration()
                    .orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }
}
