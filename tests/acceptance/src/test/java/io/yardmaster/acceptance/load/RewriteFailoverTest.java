package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import io.yardmaster.testing.fault.FaultInjector;
import java.time.Duration;
import java.util.Base64;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RewriteFailoverTest {
  @Test
  void partitionIsCopiedAgainIfItsLogDiesWithTheMaster() {
    try (TestCluster testCluster = TestCluster.builder().setNodeCount(3).start()) {
      LocalCluster cluster = testCluster.getCluster();
      Member master = cluster.waitForMaster();
      Member survivor =
          cluster.getCoordinators().stream()
              .filter(member -> !member.equals(master))
              .findFirst()
              .orElseThrow();
      LoadDatabase database = new LoadDatabase(master.client(), survivor.client());
      RewrittenTable table = new RewrittenTable(database);
      database.executeSql(
          "CREATE TABLE $db.t (id INT, day INT NOT NULL, code VARCHAR(9)) DUPLICATE KEY (id) PARTITION BY LIST (day) (PARTITION p0 VALUES IN (0)) DISTRIBUTED BY HASH (id) BUCKETS 3");
      database.loadRows("t", "0,0,1");
      table.startWithoutSwitch("MODIFY COLUMN code INT");
      String jobId =
          survivor.client().executeSql("SHOW JOBS WHERE Kind = 'REWRITE'").getFirst().get("JobId");
      database.executeSql("PAUSE JOB " + jobId);
      // A streamed load is never forwarded, so only the master logs it.
      database.loadRows("t", "1,0,01\n".repeat(LoadDatabase.STREAMED_ROW_COUNT));
      table.allowSwitch();

      cluster.getProcess(master).kill();
      cluster.waitForMaster();
      database.executeSql("RESUME JOB " + jobId);

      int rowCount = LoadDatabase.STREAMED_ROW_COUNT + 1;
      // The first row is copied twice.
      assertThat(table.waitForEnd()).contains("FINISHED", (rowCount + 1) + " rows copied");
      assertThat(database.executeSql("SELECT code, count(*) FROM $db.t GROUP BY code"))
          .containsExactly("[1, " + rowCount + "]");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionIsCopiedAgainIfItsCopyIsLost(boolean isLoaded) {
    try (TestCluster testCluster =
        TestCluster.builder().setCoordinatorCount(1).setNodeCount(2).start()) {
      LocalCluster cluster = testCluster.getCluster();
      CoordinatorClient client = testCluster.getClient(0);
      LoadDatabase database = new LoadDatabase(client, client);
      RewrittenTable table = new RewrittenTable(database);
      database.executeSql(
          "CREATE TABLE $db.t (id INT, day INT NOT NULL) DUPLICATE KEY (id) PARTITION BY LIST (day) (PARTITION p0 VALUES IN (0)) DISTRIBUTED BY HASH (id) BUCKETS 1 PROPERTIES ('replication_num' = '1')");
      String lines =
          IntStream.range(0, 100).mapToObj(id -> id + ",0\n").collect(Collectors.joining());
      database.loadRows("t", lines);
      String sourceNodeId =
          client
              .executeSql("SHOW TABLETS FROM " + database.getName() + ".t")
              .getFirst()
              .get("BackendId");
      // Nodes get their ids in the order of the cluster's members.
      boolean isSourceFirst =
          client.executeSql("SHOW BACKENDS").getFirst().get("BackendId").equals(sourceNodeId);
      Member otherNode = cluster.getNodes().get(isSourceFirst ? 1 : 0);
      table.startWithoutSwitch("DISTRIBUTED BY HASH (id) BUCKETS 16");

      new FaultInjector(cluster).wipeDisk(otherNode);
      cluster.startMember(otherNode);
      if (isLoaded) {
        database.loadRows("t", lines);
      }
      table.allowSwitch();

      String job = table.waitForEnd();
      assertThat(database.executeSql("SELECT sum(id) FROM $db.t"))
          .containsExactly(isLoaded ? "[9900]" : "[4950]");
      assertThat(job).contains("FINISHED", isLoaded ? "300 rows copied" : "200 rows copied");
    }
  }

  @Test
  void rewriteIsRefusedWithoutDiskSpace() {
    try (TestCluster testCluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(3)
            .putNodeSetting("disk_quota_bytes", "100000000")
            .putNodeSetting("min_free_bytes", "1000000")
            .putNodeSetting("report_interval", "1s")
            .start()) {
      LoadDatabase database = new LoadDatabase(testCluster.getClient(0), testCluster.getClient(0));
      database.executeSql(
          "CREATE TABLE $db.t (id INT, code STRING) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 8");
      Random random = new Random(1);
      byte[] noise = new byte[750];
      for (int load = 0; load < 12; load++) {
        database.loadRows(
            "t",
            IntStream.range(0, 3_000)
                .mapToObj(
                    id -> {
                      random.nextBytes(noise);
                      return id + "," + Base64.getEncoder().encodeToString(noise);
                    })
                .collect(Collectors.joining("\n")));
      }
      Polling.requireWithin(
          Duration.ofMinutes(2),
          "the table's size",
          () ->
              Long.parseLong(
                      testCluster
                          .getClient(0)
                          .executeSql(
                              "SELECT DATA_LENGTH AS size FROM information_schema.tables WHERE TABLE_NAME = 't'")
                          .getFirst()
                          .get("size"))
                  > 30_000_000);
      // The table's size comes with the nodes' reports, and their disk usage with the heartbeats.
      // Each node stores 36 MB, so its usage stays above this value at any stage of compaction.
      Polling.requireWithin(
          Duration.ofMinutes(2),
          "the disk usage of every node",
          () ->
              testCluster.getClient(0).executeSql("SHOW BACKENDS").stream()
                  .map(backend -> backend.get("UsedPct").replace("%", "").strip())
                  .allMatch(usedPercent -> Double.parseDouble(usedPercent) > 33));

      assertThatThrownBy(
              () -> database.executeSql("ALTER TABLE $db.t DISTRIBUTED BY HASH (id) BUCKETS 9"))
          .hasMessageContaining("bytes of disk space");
    }
  }
}
