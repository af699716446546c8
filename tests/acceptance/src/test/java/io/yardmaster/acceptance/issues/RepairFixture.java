package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;

import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;

/** A cluster of its own for each test, whose nodes the test stops and replaces. */
abstract class RepairFixture {
  static final String CREATE_TABLE =
      "CREATE TABLE t (k INT, v STRING) DUPLICATE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS %d PROPERTIES ('replication_num' = '%d')";

  /** Without the bugs, each of these repairs takes a few seconds. */
  static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(30);

  final TestCluster.Builder builder =
      TestCluster.builder()
          .setCoordinatorCount(1)
          .putCoordinatorSetting("max_logged_load_bytes", "0");
  @AutoClose TestCluster testCluster;
  LocalCluster cluster;
  IssueDatabase database;

  void startCluster(int nodeCount, String... statements) {
    testCluster = builder.setNodeCount(nodeCount).start();
    cluster = testCluster.getCluster();
    database = IssueDatabase.create(cluster.waitForMaster().client(), statements);
  }

  List<Member> listReplicaNodes() {
    return database.listReplicaNodes(cluster, "t");
  }

  /** The rows exceed max_journaled_load_bytes and max_logged_load_bytes, so they are staged. */
  long stagePrecommit() {
    return database.loadRows(
        "t", joinRange(40_000, "\n", key -> key + "," + key * 7919), "two_phase_commit:true");
  }

  void decommissionNode(Member node) {
    database.executeSql("ALTER SYSTEM DECOMMISSION BACKEND '%s'".formatted(node.address()));
  }

  void replaceDisk(Member node) {
    testCluster.destroyDisk(node);
    restartNode(node);
  }

  /** Starts the killed {@code node} once the master has noticed its absence. */
  void restartNode(Member node) {
    int nodeCount = cluster.getNodes().size();
    Polling.requireWithin(
        TIMEOUT,
        "a dead node",
        () -> database.client().fetchHealth().onlineNodeCount() < nodeCount);
    cluster.startMember(node);
    Polling.requireWithin(
        TIMEOUT, "all nodes", () -> database.client().fetchHealth().onlineNodeCount() == nodeCount);
  }
}
