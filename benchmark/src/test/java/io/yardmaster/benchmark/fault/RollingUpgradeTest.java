package io.yardmaster.benchmark.fault;

import static io.yardmaster.benchmark.fault.LoadedCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.yardmaster.benchmark.driver.TrafficResult;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberKind;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Follows docs/upgrading.md under checked traffic, on a cluster that the previous release created.
 * docs/fault-testing.md has the commands that build that release and run this test.
 */
@Tag("long")
@EnabledIfSystemProperty(named = RollingUpgradeTest.LIBRARY_PROPERTY, matches = ".+")
class RollingUpgradeTest {
  /** Names the directory with the jars of release 0.3.0. */
  static final String LIBRARY_PROPERTY = "yardmaster.previous.lib";

  /** Small, so that each release reads the other's snapshots, from its disk and from the master. */
  private static final int SNAPSHOT_ENTRY_COUNT = 30;

  private static final String RAISE_LEVEL = "ALTER SYSTEM SET FEATURE LEVEL 4";

  private LoadedCluster loaded;
  private LocalCluster cluster;
  private EarlierRelease previousRelease;
  private int tableCount;

  @BeforeEach
  void startPreviousRelease() {
    TestCluster testCluster =
        TestCluster.builder()
            .setNodeCount(3)
            .addNodeJvmOption("-Xmx1g")
            .putCoordinatorSetting("snapshot_entry_count", String.valueOf(SNAPSHOT_ENTRY_COUNT))
            .putNodeSetting("report_interval", "2s")
            .enableNetworkFaults()
            .build();
    cluster = testCluster.getCluster();
    previousRelease = new EarlierRelease(cluster, System.getProperty(LIBRARY_PROPERTY));
    previousRelease.createCluster();
    loaded =
        LoadedCluster.startTraffic(
            testCluster, LoadedCluster.SMALL_WAREHOUSE, LoadedCluster.LIGHT_TRAFFIC);
  }

  @AfterEach
  void stopCluster() {
    loaded.close();
  }

  @Test
  void losesNothingThroughUpgradeRollbackAndRaisedLevel() {
    List<Member> voters = cluster.getCoordinators();
    CoordinatorClient client = voters.getFirst().client();
    ProbeTable table = ProbeTable.create(client, "kept");
    ProbeTable droppedTable = ProbeTable.create(client, "dropped");
    assertThat(ProbeTable.isVisible(table.sendLoad(client, "visible", 1, ProbeTable.HIGH_ID)))
        .isTrue();
    assertThat(ProbeTable.isVisible(droppedTable.sendLoad(client, "recycled", 7))).isTrue();
    client.executeSql("DROP TABLE " + droppedTable);
    client.executeSql("ALTER TABLE " + table + " DROP PARTITION high");
    long transactionId = table.preCommitLoad(client, "prepared", 2);
    ProbeTable stagedTable = ProbeTable.create(client, "staged");
    long stagedTransactionId = stagedTable.preCommitLargeLoad(client, "staged", 2);

    voters.subList(0, 2).forEach(voter -> restartVoter(voter, cluster::startMember));
    assertThatThrownBy(() -> client.executeSql(RAISE_LEVEL))
        .hasStackTraceContaining("supports only level 3");
    runStatementsUnderEachMaster();
    restartVoter(voters.get(1), previousRelease::startMember);
    runStatementsUnderEachMaster();
    voters.subList(1, 3).forEach(voter -> restartVoter(voter, cluster::startMember));
    assertThat(selectFrontendColumn("FeatureLevel")).containsOnly("3");
    client.executeSql(RAISE_LEVEL);
    assertThat(selectFrontendColumn("FeatureLevel")).containsOnly("4");

    assertThat(table.selectIds(client)).containsExactly(1L);
    assertThat(ProbeTable.commitLoad(client, transactionId)).contains("commit successfully");
    assertThat(ProbeTable.commitLoad(client, stagedTransactionId)).contains("commit successfully");
    assertThat(stagedTable.selectIds(client)).hasSize(ProbeTable.PADDING_ROW_COUNT + 1);
    client.executeSql("RECOVER PARTITION high FROM " + table);
    client.executeSql("RECOVER TABLE " + droppedTable);
    for (CoordinatorClient reader : loaded.getClients()) {
      assertThat(table.sendLoad(reader, "visible", 1).path("ExistingJobStatus").asText())
          .isEqualTo("FINISHED");
      assertThat(table.selectIds(reader)).containsExactly(1L, 2L, ProbeTable.HIGH_ID);
      assertThat(droppedTable.selectIds(reader)).containsExactly(7L);
    }
    assertPreviousReleaseStops(voters.getLast());
    Polling.requireWithin(
        TIMEOUT,
        "equal metadata digests",
        () -> {
          List<String> digests = selectFrontendColumn("MetadataDigest");
          return digests.stream()
              .allMatch(digest -> digest != null && digest.equals(digests.getFirst()));
        });
    TrafficResult result = loaded.verifyPromises();
    assertThat(result.loads().getErrorKinds()).isEmpty();
    assertThat(result.queries().getErrorKinds()).isEmpty();
    assertPreviousReleaseCannotJoin(client);
  }

  /** Sends DDL and loads, accepted and refused ones, between every pair of releases. */
  private void runStatementsUnderEachMaster() {
    for (Member master : cluster.getCoordinators()) {
      master
          .client()
          .executeSql("ALTER SYSTEM TRANSFER MASTER TO '%s'".formatted(master.address()));
      loaded.getClients().forEach(client -> runStatements(client));
    }
  }

  private void runStatements(CoordinatorClient client) {
    ProbeTable table = ProbeTable.create(client, "mixed" + tableCount++);
    client.executeSql("TRUNCATE TABLE " + table);
    long transactionId = table.preCommitLoad(client, table.name(), 1, ProbeTable.HIGH_ID);
    assertThatThrownBy(() -> client.executeSql("TRUNCATE TABLE " + table))
        .hasStackTraceContaining("pre-commit");
    assertThat(ProbeTable.commitLoad(client, transactionId)).contains("commit successfully");
    client.executeSql("ALTER TABLE " + table + " DROP PARTITION high");
    assertThat(loaded.getClients())
        .allSatisfy(reader -> assertThat(table.selectIds(reader)).containsExactly(1L));
    client.executeSql("TRUNCATE TABLE " + table);
    client.executeSql("INSERT INTO " + table + " VALUES (2)");
    assertThat(loaded.getClients())
        .allSatisfy(reader -> assertThat(table.selectIds(reader)).containsExactly(2L));
    assertEqualOnAllCoordinators("SHOW PARTITIONS FROM " + table);
    table.preCommitLoad(client, table.name() + "-dropped", 3);

    assertThatThrownBy(() -> client.executeSql("DROP TABLE " + table))
        .hasStackTraceContaining("pre-commit");
    client.executeSql("DROP TABLE " + table + " FORCE");

    assertEqualOnAllCoordinators("SHOW CATALOG RECYCLE BIN");
  }

  /** Digests are compared only within one release. The previous release does not list heat. */
  private void assertEqualOnAllCoordinators(String listing) {
    Set<String> heatColumns = Set.of("BackendCount", "Load", "Traffic", "LastMoveReason");
    assertThat(
            loaded.getClients().stream()
                .map(
                    client ->
                        client.executeSql(listing).stream()
                            .map(
                                row ->
                                    Maps.filterKeys(row, column -> !heatColumns.contains(column)))
                            .toList())
                .distinct())
        .hasSize(1);
  }

  private void assertPreviousReleaseStops(Member voter) {
    stopVoter(voter);
    previousRelease.startMember(voter);
    Polling.requireWithin(
        TIMEOUT, voter + " to exit", () -> !cluster.getProcess(voter).isRunning());
    assertThat(voter.logFile()).content(UTF_8).contains("formatVersion=4");
    restartVoter(voter, cluster::startMember);
  }

  private void assertPreviousReleaseCannotJoin(CoordinatorClient client) {
    Member outdated = cluster.getDirectory().addMember(MemberKind.COORDINATOR, Map.of());
    loaded.network.addMember(outdated);
    previousRelease.startMember(outdated);
    Polling.requireWithin(
        TIMEOUT, outdated + " to start", () -> outdated.client().fetchHealth().isAvailable());
    assertThatThrownBy(
            () -> client.executeSql("ALTER SYSTEM ADD FOLLOWER '%s'".formatted(outdated.address())))
        .hasStackTraceContaining("upgrade it");
  }

  private void restartVoter(Member voter, Consumer<Member> starter) {
    stopVoter(voter);
    loaded.waitForLoads(SNAPSHOT_ENTRY_COUNT);
    starter.accept(voter);
    cluster.start();
    loaded.waitForLoads(SNAPSHOT_ENTRY_COUNT);
  }

  private void stopVoter(Member voter) {
    if (voter.equals(cluster.waitForMaster())) {
      voter.client().executeSql("ALTER SYSTEM TRANSFER MASTER");
    }
    MemberProcess.terminateAll(List.of(cluster.getProcess(voter)));
  }

  private List<String> selectFrontendColumn(String columnName) {
    return loaded.getClients().getFirst().executeSql("SHOW FRONTENDS").stream()
        .map(row -> row.get(columnName))
        .toList();
  }
}
