package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Loads that the coordinator sorts, with less spill space than they have rows. */
@Tag("long")
class SortedLoadTest {
  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder()
          .setCoordinatorCount(1)
          .setNodeCount(1)
          .putCoordinatorSetting("query_max_spill_bytes", "16MiB")
          .start();

  @Test
  void sortsTwoPhasePartialUpdateByPartition() {
    IssueDatabase database =
        IssueDatabase.create(
            cluster.getClient(0),
            "CREATE TABLE scans (day INT, k BIGINT, v BIGINT, hub INT NOT NULL) UNIQUE KEY(day, k) PARTITION BY RANGE(day) (FROM (0) TO (50) INTERVAL 1) DISTRIBUTED BY HASH(k) BUCKETS 128 PROPERTIES ('replication_num' = '1')",
            "INSERT INTO scans SELECT number % 50, number, 0, 7 FROM numbers('number' = '500')");

    database.commitLoad(
        database.loadRows(
            "scans",
            joinRange(2_500_000, "\n", row -> row % 50 + "," + row % 500 + "," + row),
            "two_phase_commit:true",
            "partial_columns:true",
            "columns:day,k,v"));

    assertThat(database.executeSql("SELECT count(*), sum(v = k + 2499500 AND hub = 7) FROM scans"))
        .containsExactly("500|500");
    assertSpillSpaceWasReused();
  }

  @Test
  void sortsLoadOfOnePartitionByBucket() {
    IssueDatabase database =
        IssueDatabase.create(
            cluster.getClient(0),
            "CREATE TABLE scans (k BIGINT, v BIGINT, note STRING) UNIQUE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1024 PROPERTIES ('replication_num' = '1')");

    database.loadRows(
        "scans",
        joinRange(400_000, "\n", row -> row % 5000 + "," + row),
        "columns:k,v,note=repeat('x',500)");

    assertThat(database.executeSql("SELECT count(*), sum(v = k + 395000) FROM scans"))
        .containsExactly("5000|5000");
    assertSpillSpaceWasReused();
  }

  private void assertSpillSpaceWasReused() {
    assertThat(
            MetricsPage.fetch(cluster.getClient(0), IssueDatabase.TIMEOUT)
                .orElseThrow()
                .sumValues("yardmaster_query_spilled_bytes_total", ""))
        .isGreaterThan(16 << 20);
  }
}
