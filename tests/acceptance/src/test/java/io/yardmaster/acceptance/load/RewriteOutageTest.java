package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RewriteOutageTest {
  @Test
  void rewriteWaitsForAnUnloggedCommitThatLacksAMajority() {
    try (TestCluster testCluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(5)
            .putCoordinatorSetting("max_logged_load_bytes", "0")
            .putCoordinatorSetting("load_publish_timeout", "1s")
            .start()) {
      LocalCluster cluster = testCluster.getCluster();
      CoordinatorClient client = testCluster.getClient(0);
      LoadDatabase database = new LoadDatabase(client, client);
      RewrittenTable table = new RewrittenTable(database);
      database.executeSql(
          "CREATE TABLE $db.t (id INT, code VARCHAR(9)) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1");
      database.loadRows("t", "0,1");
      // It is staged before the rewrite, so no log has its rows.
      database.loadRows("t", "1,01\n".repeat(50_000), "label:staged", "two_phase_commit:true");
      List<Member> stoppedNodes =
          client.executeSql("SHOW TABLETS FROM %s.t".formatted(database.getName())).stream()
              .limit(2)
              .map(row -> cluster.getNodes().get(Integer.parseInt(row.get("BackendId")) - 1))
              .toList();
      stoppedNodes.forEach(node -> cluster.getProcess(node).kill());
      Polling.requireWithin(
          Duration.ofMinutes(1),
          "two dead nodes",
          () ->
              client.executeSql("SHOW BACKENDS").stream()
                      .filter(row -> row.get("Alive").equals("false"))
                      .count()
                  == 2);
      assertThat(database.sendCommit("staged", "txn_operation").path("state").asText())
          .isEqualTo("COMMITTED");

      database.executeSql("ALTER TABLE $db.t MODIFY COLUMN code INT");

      table.waitForMessage("Waiting for a commit to become visible");
      stoppedNodes.forEach(cluster::startMember);
      // The first row is copied twice.
      assertThat(table.waitForEnd()).contains("FINISHED", "50002 rows copied");
      assertThat(database.executeSql("SELECT code, count(*) FROM $db.t GROUP BY code"))
          .containsExactly("[1, 50001]");
    }
  }
}
