package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs by which requests exhaust a heap or block other clients. */
@Tag("long")
class CrashKnownIssuesTest extends HeapExhaustionFixture {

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
}
