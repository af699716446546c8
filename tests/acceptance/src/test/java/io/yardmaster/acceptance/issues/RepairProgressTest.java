package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.MetricsPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A slow, full, dead or cut-off member blocks neither repair nor the other members. */
@Tag("long")
class RepairProgressTest extends RepairFixture {
  @Test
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

    assertThat(isOverfilled).as("UsedPct of at least 96").isFalse();
  }

  @Test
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
  void recreatesEmptyTabletOfDeadNode() {
    startCluster(3, CREATE_TABLE.formatted(1, 1));
    Member node = listReplicaNodes().getFirst();
    testCluster.destroyDisk(node);
    decommissionNode(node);
    database.executeSql("TRUNCATE TABLE t FORCE");

    assertLoadsResume();
  }

  @Test
  void readsRestoredDiskOfCorruptReplica(@TempDir Path directory) throws IOException {
    startCluster(1, CREATE_TABLE.formatted(1, 1), "INSERT INTO t VALUES (1, 'acknowledged')");
    Member node = cluster.getNodes().getFirst();
    Path backup = directory.resolve("backup");
    cluster.getProcess(node).kill();
    Directories.copyTree(node.dataDirectory(), backup);
    restartWithDamagedRow(node);
    Polling.requireWithin(
        TIMEOUT,
        "a corrupt replica",
        () -> {
          database.trySql("SELECT v FROM t");
          return database
              .executeSql("ADMIN REPAIR TABLE t", "SHOW REPLICA STATUS FROM t")
              .toString()
              .contains("BAD");
        });
    Polling.requireWithin(
        TIMEOUT, "an alert", () -> fetchMetrics().sumValues("yardmaster_cluster_alerts") > 0);
    testCluster.destroyDisk(node);
    Directories.copyTree(backup, node.dataDirectory());
    restartNode(node);
    Polling.waitUntil(REPAIR_TIMEOUT, () -> database.isAccepted("SELECT v FROM t"));

    assertThat(database.trySql("SELECT v FROM t")).containsExactly("acknowledged");
  }

  @Test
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

        assertThat(message).isEqualTo("OK");
      }
      assertThat(
              Polling.waitUntil(
                  REPAIR_TIMEOUT,
                  () ->
                      followers
                          .getFirst()
                          .client()
                          .fetchText("/api/ready", TIMEOUT)
                          .contains("cannot reach")))
          .as("the cut-off follower is not ready")
          .isTrue();
    }
  }

  @Test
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
      assertThat(database.trySql("SET query_timeout = 50, enable_result_cache = false", query))
          .containsExactly("400000");
    }
  }

  @Test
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

    assertThat(database.executeSql("ADMIN CHECK TABLE t").toString()).contains("INCOMPLETE");
  }

  @Test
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
      assertThat(database.executeSql(query)).isEmpty();
    }
  }

  @Test
  void countsEachFailedLoadOnce() {
    startCluster(1);
    assertThat(database.sendLoad("missing", "1").path("Status").asText()).isEqualTo("Fail");
    database.withOwnUser("wrong").sendLoad("missing", "1");
    database.executeSql(CREATE_TABLE.formatted(1, 1));
    database.sendLoad("t", "text,a");

    assertThat(
            Polling.waitUntil(
                Duration.ofSeconds(5),
                () ->
                    fetchMetrics()
                            .sumValues("yardmaster_load_duration_seconds_count", "status=\"fail\"")
                        == 3))
        .isTrue();
  }

  @Test
  void joinsUnreplicatedTableBesideBrokenLinkBetweenNodes() {
    builder.enableNetworkFaults();
    startCluster(
        3,
        CREATE_TABLE.formatted(24, 1),
        "INSERT INTO t SELECT number, number FROM numbers('number' = '400000')");
    List<Member> nodes = cluster.getNodes();
    try (var _ = testCluster.getNetwork().blockBothWays(nodes.subList(0, 1), nodes.subList(1, 2))) {
      assertThat(
              database.trySql(
                  "SET query_timeout = 50", "SELECT count(*) FROM t a JOIN t b USING (v)"))
          .containsExactly("400000");
    }
  }

  @Test
  void replacesDamagedReplicaThatNoQueryReads() throws IOException {
    builder
        .putCoordinatorSetting("replica_check_interval", "2s")
        .putNodeSetting("report_interval", "1s");
    startCluster(3, CREATE_TABLE.formatted(1, 3), "INSERT INTO t VALUES (1, 'acknowledged')");
    String query = "SHOW REPLICA STATUS FROM t WHERE Version = 2 AND State = 'VOTING'";
    Polling.requireWithin(TIMEOUT, "three replicas", () -> database.executeSql(query).size() == 3);
    List<String> originalReplicas = database.executeSql(query);
    Member node = cluster.getNodes().getFirst();
    cluster.getProcess(node).kill();

    restartWithDamagedRow(node);

    Polling.requireWithin(
        REPAIR_TIMEOUT,
        "a new replica",
        () -> {
          List<String> replicas = database.executeSql(query + " AND Status = 'OK'");
          return replicas.size() == 3
              && !listReplicaIds(replicas).equals(listReplicaIds(originalReplicas));
        });
  }

  private static List<String> listReplicaIds(List<String> rows) {
    return rows.stream().map(row -> row.split("\\|", -1)[1]).toList();
  }

  private MetricsPage fetchMetrics() {
    return MetricsPage.fetch(database.client(), TIMEOUT).orElseThrow();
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
    assertThat(listReplicaNodes()).doesNotContain(node);
  }

  private void assertLoadsResume() {
    Optional<String> refusal =
        Polling.waitUntilAbsent(
            REPAIR_TIMEOUT,
            () ->
                Optional.of(database.sendLoad("t", "2,b", "timeout:5").path("Message").asText())
                    .filter(message -> !message.equals("OK")));
    assertThat(refusal).isEmpty();
  }
}
