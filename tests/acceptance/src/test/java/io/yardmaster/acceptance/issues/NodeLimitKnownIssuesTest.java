package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of the memory and time that a query takes on a node. */
@Tag("long")
class NodeLimitKnownIssuesTest extends HeapExhaustionFixture {
  @Test
  @ExpectedToFail(
      value = "RC1: the default limit of a fragment does not protect a small heap",
      withExceptions = KnownIssueError.class)
  void protectsSmallNodesWithTheDefaultLimit() {
    builder.putCoordinatorSetting("query_max_fragment_memory_bytes", "170MiB");
    startClusterWithSmallNodes(
        CREATE_TABLE, "INSERT INTO t (k) SELECT number FROM numbers('number' = '200000')");
    String sql = "SELECT rpad(k, 900, 'x'), count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 1";

    assertCorrectBehavior(() -> assertMembersSurvive(3, () -> database.trySql(sql)));
  }

  @Test
  @ExpectedToFail(
      value = "RC2: a node finishes the searches of its current batch after a timeout",
      withExceptions = KnownIssueError.class)
  void endsSearchesBelowTheLimitWithTheirQuery() {
    startCluster(CREATE_TABLE, "INSERT INTO t VALUES (1, repeat('a', 1000000))");
    String predicate =
        joinRange(50, " OR ", index -> "v LIKE '%" + "a".repeat(16_000) + index + "%'");
    database.trySql("SET query_timeout = 3", "SELECT count(*) FROM t WHERE " + predicate);
    Duration startCpuTime = sumNodeCpuTime();

    boolean isBusy =
        Polling.waitUntil(
            Duration.ofSeconds(60), () -> sumNodeCpuTime().minus(startCpuTime).toSeconds() >= 10);

    assertCorrectBehavior(
        () -> assertThat(isBusy).as("the nodes computed for 10 s after the timeout").isFalse());
  }
}
