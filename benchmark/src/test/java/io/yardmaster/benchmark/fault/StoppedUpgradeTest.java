package io.yardmaster.benchmark.fault;

import static io.yardmaster.benchmark.fault.LoadedCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Upgrades a cluster of release 0.1.0 or 0.2.0, which is below the lowest level that this release
 * serves. docs/fault-testing.md has the commands that build those releases and run this test.
 */
@Tag("long")
@EnabledIfSystemProperty(named = StoppedUpgradeTest.LIBRARY_PROPERTY, matches = ".+")
class StoppedUpgradeTest {
  static final String LIBRARY_PROPERTY = "yardmaster.older.lib";

  @Test
  void changesNothingInMixedClusterAndRaisesLevelOnceAllMembersAreUpgraded() {
    try (TestCluster testCluster =
        // A smaller heap would add settings that release 0.1.0 does not know.
        TestCluster.builder().setNodeCount(3).addNodeJvmOption("-Xmx1g").build()) {
      LocalCluster cluster = testCluster.getCluster();
      EarlierRelease release = new EarlierRelease(cluster, System.getProperty(LIBRARY_PROPERTY));
      release.createCluster();
      List<Member> voters = cluster.getCoordinators();
      CoordinatorClient client = voters.getFirst().client();
      CoordinatorClient earlierClient = voters.getLast().client();
      ProbeTable table = ProbeTable.create(client, "kept");
      table.sendLoad(client, "visible", 1);
      long smallTransactionId = table.preCommitLoad(client, "small", 2);
      long largeTransactionId = table.preCommitLargeLoad(client, "large", 3);
      client.executeSql(
          "CREATE TABLE probe.sums (id INT, total BIGINT SUM) AGGREGATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1");
      client.executeSql("INSERT INTO probe.sums VALUES (1, %d)".formatted(Long.MAX_VALUE));

      for (Member voter : voters.subList(0, 2)) {
        MemberProcess.terminateAll(List.of(cluster.getProcess(voter)));
        cluster.startMember(voter);
        Polling.requireWithin(
            TIMEOUT, voter + " to start", () -> voter.client().fetchHealth().isAvailable());
      }
      Polling.requireWithin(
          TIMEOUT,
          "a load on the earlier release",
          () -> ProbeTable.isVisible(table.sendLoad(earlierClient, "mixed", 4)));
      assertRefusesClients(client, table);

      MemberProcess.terminateAll(List.of(cluster.getProcess(voters.getLast())));
      Polling.requireWithin(
          TIMEOUT,
          "a leader of this release",
          () -> voters.stream().anyMatch(voter -> voter.client().fetchHealth().isMaster()));
      assertRefusesClients(client, table);
      client.executeSql("ALTER SYSTEM DROP FOLLOWER '%s'".formatted(voters.getLast().address()));
      Polling.requireWithin(
          TIMEOUT,
          "feature level 3",
          () -> client.executeSql("SHOW FRONTENDS").getFirst().get("FeatureLevel").equals("3"));

      assertThat(table.selectIds(client)).containsExactly(1L, 4L);
      assertThat(ProbeTable.commitLoad(client, smallTransactionId)).contains("commit successfully");
      assertThat(ProbeTable.commitLoad(client, largeTransactionId)).contains("commit successfully");
      assertThat(table.sendLoad(client, "visible", 1).path("ExistingJobStatus").asText())
          .isEqualTo("FINISHED");
      assertThat(table.selectIds(client))
          .hasSize(ProbeTable.PADDING_ROW_COUNT + 4)
          .endsWith(1L, 2L, 3L, 4L);
      assertThatThrownBy(() -> client.executeSql("INSERT INTO probe.sums VALUES (1, 1)"))
          .hasStackTraceContaining("range");
      client.executeSql("INSERT INTO probe.sums VALUES (1, -1)");
      assertThat(client.executeSql("SELECT total FROM probe.sums"))
          .containsExactly(Map.of("total", String.valueOf(Long.MAX_VALUE - 1)));
    }
  }

  private static void assertRefusesClients(CoordinatorClient client, ProbeTable table) {
    assertThatThrownBy(() -> table.selectIds(client))
        .hasStackTraceContaining("serves from level 3");
    assertThat(ProbeTable.isVisible(table.sendLoad(client, "refused", 5))).isFalse();
    assertThat(client.executeSql("SHOW FRONTENDS").getFirst().get("FeatureLevel")).isIn("1", "2");
  }
}
