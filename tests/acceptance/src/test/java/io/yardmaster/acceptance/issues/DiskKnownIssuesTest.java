package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of the nodes' disk space. */
@Tag("long")
class DiskKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "RC13: compaction takes the space that min_free_bytes leaves for loads",
      withExceptions = KnownIssueError.class)
  void acceptsLoadsWhileLiveRowsFitTheDisk() {
    try (TestCluster cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .putNodeSetting("disk_quota_bytes", "376MiB")
            .putNodeSetting("min_free_bytes", "256MiB")
            .start()) {
      IssueDatabase database =
          IssueDatabase.create(
              cluster.getClient(0),
              "CREATE TABLE t (k INT, v STRING) DUPLICATE KEY(k)%s PROPERTIES ('replication_num' = '1')"
                  .formatted(ONE_BUCKET));
      // These 70 MB fit into the 120 MiB above min_free_bytes, but not beside their merged copy.
      String rows = joinRange(14_000, "\n", "%1$d,%1$01000d"::formatted);

      boolean isRefused =
          IntStream.range(0, 5)
                  .anyMatch(_ -> database.sendLoad("t", rows).toString().contains("DISK_FULL"))
              || Polling.waitUntil(
                  Duration.ofSeconds(90),
                  () -> database.sendLoad("t", "1,a").toString().contains("DISK_FULL"));

      assertCorrectBehavior(() -> assertThat(isRefused).as("a load got DISK_FULL").isFalse());
    }
  }
}
