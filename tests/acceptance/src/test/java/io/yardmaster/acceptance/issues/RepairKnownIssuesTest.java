package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs by which one slow, full, dead or cut-off member blocks repair or other members. */
@Tag("long")
class RepairKnownIssuesTest {
  private static final String CREATE_TABLE =
      "CREATE TABLE t (k INT, v STRING) DUPLICATE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS %d PROPERTIES ('replication_num' = '%d')";

  /** Without the bugs, each of these repairs takes a few seconds. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(30);

  private final TestCluster.Builder builder = TestCluster.builder().setCoordinatorCount(1);
  @AutoClose private TestCluster testCluster;
  private LocalCluster cluster;
  private IssueDatabase database;

  @Test
  @ExpectedToFail(
      value = "CORE-2: a lagging replica on a full disk blocks every move of its tablet",
      withExceptions = KnownIssueError.class)
  void movesLaggingReplicaFromFullDisk() throws IOException {
    startCluster(4, CREATE_TABLE.formatted(1, 3), "INSERT INTO t VALUES (1, 'a')");
    Member node = listReplicaNodes().getFirst();
    cluster.getProcess(node).kill();
    database.loadRows("t", "2,b");
    appendDiskQuota(node, "2MiB");
    restartNode(node);
    decommissionNode(node);

    assertReplicasLeave(node);
  }

  @Test
  @ExpectedToFail(
      value = "CORE-5: under continuous loads, a slow node cannot be decommissioned",
      withExceptions = KnownIssueError.class)
  void decommissionsSlowNodeUnderLoads() {
    builder.enableNetworkFaults();
    startCluster(4, CREATE_TABLE.formatted(1, 3), "INSERT INTO t VALUES (1, 'a')");
    Member node = listReplicaNodes().getFirst();
    try (var _ =
            testCluster
                .getNetwork()
                .delayBothWays(List.of(node), cluster.getCoordinators(), Duration.ofMillis(300));
        var _ =
            new RepeatedRequests(2, Duration.ofMillis(20), () -> database.sendLoad("t", "1,a"))) {
      Polling.requireWithin(
          TIMEOUT, "20 loads", () -> database.executeSql("SELECT k FROM t").size() > 20);
      decommissionNode(node);

      assertReplicasLeave(node);
    }
  }

  @Test
  @ExpectedToFail(
      value = "CORE-7: rebalancing fills a node with a smaller disk beyond the watermark",
      withExceptions = KnownIssueError.class)
  void keepsSmallerDiskNearWatermark() throws IOException {
    builder.putNodeSetting("min_free_bytes", "1MiB");
    startCluster(4);
    Member node = cluster.getNodes().getLast();
    database.executeSql(
        "ALTER SYSTEM DROP BACKEND '%s'".formatted(node.address()), CREATE_TABLE.formatted(128, 3));
    database.loadRows("t", joinRange(20_000, "\n", key -> key + "," + "x".repeat(5000)));
    testCluster.destroyDisk(node);
    appendDiskQuota(node, "40MiB");
    cluster.startMember(node);
    database.executeSql("ALTER SYSTEM ADD BACKEND '%s'".formatted(node.address()));
    boolean isOverfilled =
        Polling.waitUntil(
            TIMEOUT,
            () ->
                database
                    .client()
                    .executeSql("SHOW BACKENDS")
                    .getLast()
                    .get("UsedPct")
                    .matches("(9[6-9]|1\\d\\d)\\..*"));

    assertCorrectBehavior(() -> assertThat(isOverfilled).as("UsedPct of at least 96").isFalse());
  }

  @Test
  @ExpectedToFail(
      value = "CORE-8: with replication_num 4, one surviving replica is never copied",
      withExceptions = KnownIssueError.class)
  void rebuildsFourReplicasFromOne() {
    startCluster(7, CREATE_TABLE.formatted(1, 4), "INSERT INTO t VALUES (1, 'a')");
    Polling.requireWithin(
        TIMEOUT,
        "four complete replicas",
        () -> database.executeSql("SHOW REPLICA STATUS FROM t WHERE Version = 2").size() == 4);
    List<Member> deadNodes = listReplicaNodes().subList(1, 4);
    deadNodes.forEach(testCluster::destroyDisk);
    deadNodes.forEach(this::decommissionNode);

    assertLoadsResume();
  }

  @Test
  @ExpectedToFail(
      value = "CORE-9: a partition without a load is never repaired once its nodes are dead",
      withExceptions = KnownIssueError.class)
  void recreatesEmptyTabletOfDeadNode() {
    startCluster(3, CREATE_TABLE.formatted(1, 1));
    Member node = listReplicaNodes().getFirst();
    testCluster.destroyDisk(node);
    decommissionNode(node);
    database.executeSql("TRUNCATE TABLE t FORCE");

    assertLoadsResume();
  }

  @Test
  @ExpectedToFail(
      value = "CORE-13: a quarantine outlasts the restoration of an intact disk",
      withExceptions = KnownIssueError.class)
  void readsRestoredDiskOfQuarantinedReplica(@TempDir Path directory) throws IOException {
    startCluster(1, CREATE_TABLE.formatted(1, 1), "INSERT INTO t VALUES (1, 'acknowledged')");
    Member node = cluster.getNodes().getFirst();
    Path backup = directory.resolve("backup");
    cluster.getProcess(node).kill();
    Directories.copyTree(node.dataDirectory(), backup);
    restartWithDamagedRow(node);
    Polling.requireWithin(
        TIMEOUT,
        "the quarantine",
        () -> {
          database.trySql("SELECT v FROM t");
          return database
              .executeSql("ADMIN REPAIR TABLE t", "SHOW REPLICA STATUS FROM t")
              .toString()
              .contains("QUARANTINED");
        });
    testCluster.destroyDisk(node);
    Directories.copyTree(backup, node.dataDirectory());
    restartNode(node);
    Polling.waitUntil(REPAIR_TIMEOUT, () -> database.isAccepted("SELECT v FROM t"));

    assertCorrectBehavior(
        () -> assertThat(database.trySql("SELECT v FROM t")).containsExactly("acknowledged"));
  }

  @Test
  @ExpectedToFail(
      value = "HISTORY-4: a follower that is cut off from the nodes stops the loads of its tables",
      withExceptions = KnownIssueError.class)
  void loadsBesideFollowerWithoutRouteToNodes() {
    builder.setCoordinatorCount(3).enableNetworkFaults();
    startCluster(3);
    List<Member> followers = new ArrayList<>(cluster.getCoordinators());
    followers.remove(cluster.waitForMaster());
    try (var _ =
        testCluster.getNetwork().blockBothWays(followers.subList(0, 1), cluster.getNodes())) {
      // That follower owns about a third of the tables.
      for (int index = 0; index < 40; index++) {
        database.executeSql("CREATE TABLE t" + index + " (k INT)" + ONE_BUCKET);
        String message = database.sendLoad("t" + index, "1").path("Message").asText();

        assertCorrectBehavior(() -> assertThat(message).isEqualTo("OK"));
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "HISTORY-5: one broken link between two nodes hangs shuffles",
      withExceptions = KnownIssueError.class)
  void joinsBesideBrokenLinkBetweenNodes() {
    builder.enableNetworkFaults();
    startCluster(
        3,
        CREATE_TABLE.formatted(4, 3),
        "INSERT INTO t SELECT number, number FROM numbers('number' = '400000')");
    String query = "SELECT count(*) FROM t a JOIN t b USING (v)";
    assertThat(database.executeSql(query)).containsExactly("400000");
    List<Member> nodes = cluster.getNodes();
    try (var _ = testCluster.getNetwork().blockBothWays(nodes.subList(0, 1), nodes.subList(1, 2))) {
      assertCorrectBehavior(
          () ->
              assertThat(
                      database.trySql("SET query_timeout = 50, enable_result_cache = false", query))
                  .containsExactly("400000"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "OPERATOR-14: ADMIN CHECK TABLE omits a tablet that has no voting replica",
      withExceptions = KnownIssueError.class)
  void reportsLostTabletInTableCheck() {
    startCluster(
        3,
        CREATE_TABLE.formatted(3, 1),
        "INSERT INTO t SELECT number, 'a' FROM numbers('number' = '100')");
    replaceDisk(listReplicaNodes().getFirst());
    Polling.requireWithin(
        TIMEOUT,
        "an emptied replica",
        () -> database.executeSql("SHOW REPLICA STATUS FROM t").toString().contains("CATCHING_UP"));

    assertCorrectBehavior(
        () ->
            assertThat(database.executeSql("ADMIN CHECK TABLE t").toString())
                .contains("INCOMPLETE"));
  }

  @Test
  @ExpectedToFail(
      value = "RUNBOOK-8: ADMIN DISCARD LOST ROWS unblocks nothing if an earlier version is lost",
      withExceptions = KnownIssueError.class)
  void unblocksPartitionsOrRefusesDiscard() {
    startCluster(3, CREATE_TABLE.formatted(1, 1), "INSERT INTO t VALUES (1, 'a')");
    long transactionId = stagePrecommit();
    Member node = listReplicaNodes().getFirst();
    cluster.getProcess(node).pause();
    assertThat(database.commitLoad(transactionId).path("state").asText()).isEqualTo("COMMITTED");
    replaceDisk(node);
    boolean isDiscarded =
        Polling.waitUntil(
            REPAIR_TIMEOUT,
            () -> database.isAccepted("ADMIN DISCARD LOST ROWS OF TRANSACTION " + transactionId));

    if (isDiscarded) {
      String query = "SHOW PARTITIONS FROM t WHERE CommittedVersion > VisibleVersion";
      Polling.waitUntil(REPAIR_TIMEOUT, () -> database.executeSql(query).isEmpty());
      assertCorrectBehavior(() -> assertThat(database.executeSql(query)).isEmpty());
    }
  }

  @Test
  @ExpectedToFail(
      value = "RUNBOOK-9: loads that fail for a missing table are not counted as failures",
      withExceptions = KnownIssueError.class)
  void countsLoadIntoMissingTable() {
    startCluster(1);
    assertThat(database.sendLoad("missing", "1").path("Status").asText()).isEqualTo("Fail");
    boolean isCounted =
        Polling.waitUntil(
            Duration.ofSeconds(5),
            () ->
                MetricsPage.fetch(database.client(), TIMEOUT)
                        .orElseThrow()
                        .sumValues("yardmaster_load_duration_seconds_count", "status=\"fail\"")
                    > 0);

    assertCorrectBehavior(() -> assertThat(isCounted).isTrue());
  }

  @Test
  @ExpectedToFail(
      value = "RA2, RA3, RE3: a staged pre-commit regains no lost copy",
      withExceptions = KnownIssueError.class)
  void keepsStagedPrecommitAcrossSuccessiveDiskLosses() {
    startCluster(3, CREATE_TABLE.formatted(1, 3));
    long transactionId = stagePrecommit();
    for (Member node : cluster.getNodes()) {
      replaceDisk(node);
      Polling.sleep(Duration.ofSeconds(10));
      Polling.waitUntil(
          REPAIR_TIMEOUT,
          () ->
              database.executeSql("SHOW REPLICA STATUS FROM t WHERE State <> 'VOTING'").isEmpty());
    }
    JsonNode reply = database.commitLoad(transactionId);

    assertCorrectBehavior(
        () ->
            assertThat(database.trySql("SELECT count(*) FROM t"))
                .as("%s", reply)
                .containsExactly("40000"));
  }

  private void startCluster(int nodeCount, String... statements) {
    testCluster = builder.setNodeCount(nodeCount).start();
    cluster = testCluster.getCluster();
    database = IssueDatabase.create(cluster.waitForMaster().client(), statements);
  }

  private List<Member> listReplicaNodes() {
    return database.listReplicaNodes(cluster, "t");
  }

  /** The rows exceed max_journaled_load_bytes, so only the nodes hold them. */
  private long stagePrecommit() {
    return database.loadRows(
        "t", joinRange(40_000, "\n", key -> key + "," + key * 7919), "two_phase_commit:true");
  }

  private void decommissionNode(Member node) {
    database.executeSql("ALTER SYSTEM DECOMMISSION BACKEND '%s'".formatted(node.address()));
  }

  private void replaceDisk(Member node) {
    testCluster.destroyDisk(node);
    restartNode(node);
  }

  /** Starts the killed {@code node} once the master has noticed its absence. */
  private void restartNode(Member node) {
    int nodeCount = cluster.getNodes().size();
    Polling.requireWithin(
        TIMEOUT,
        "a dead node",
        () -> database.client().fetchHealth().onlineNodeCount() < nodeCount);
    cluster.startMember(node);
    Polling.requireWithin(
        TIMEOUT, "all nodes", () -> database.client().fetchHealth().onlineNodeCount() == nodeCount);
  }

  private void restartWithDamagedRow(Member node) throws IOException {
    try (var segments = Files.newDirectoryStream(node.dataDirectory(), "segment-*.log")) {
      for (Path segment : segments) {
        Files.writeString(
            segment,
            Files.readString(segment, ISO_8859_1).replace("acknowledged", "Acknowledged"),
            ISO_8859_1);
      }
    }
    restartNode(node);
  }

  private static void appendDiskQuota(Member node, String quota) throws IOException {
    Files.writeString(node.configFile(), "\ndisk_quota_bytes=" + quota, StandardOpenOption.APPEND);
  }

  private void assertReplicasLeave(Member node) {
    Polling.waitUntil(REPAIR_TIMEOUT, () -> !listReplicaNodes().contains(node));
    assertCorrectBehavior(() -> assertThat(listReplicaNodes()).doesNotContain(node));
  }

  private void assertLoadsResume() {
    Optional<String> refusal =
        Polling.waitUntilAbsent(
            REPAIR_TIMEOUT,
            () ->
                Optional.of(database.sendLoad("t", "2,b", "timeout:5").path("Message").asText())
                    .filter(message -> !message.equals("OK")));
    assertCorrectBehavior(() -> assertThat(refusal).isEmpty());
  }
}
