package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Writes that meet a fault or another client's requests. */
@Tag("long")
class ConcurrentWriteTest {
  @AutoClose private TestCluster testCluster;
  private LocalCluster cluster;
  private IssueDatabase database;

  @Test
  void deletesAllRowsOfConcurrentLoadOrNone() {
    startCluster(1, 3);
    String deletion =
        "DELETE FROM scans WHERE load_id IN (%s)"
            .formatted(joinRange(60_000, ",", Integer::toString));
    List<String> splitLoads = new ArrayList<>();
    // The long list delays the DELETE after its snapshot, which each round tries to hit.
    for (int round = 0; round < 30 && splitLoads.isEmpty(); round++) {
      database.executeSql(
          "DROP TABLE IF EXISTS scans FORCE",
          "CREATE TABLE scans (k INT, load_id INT) PARTITION BY LIST(k) (PARTITION p0 VALUES IN (0))"
              + ONE_BUCKET,
          "INSERT INTO scans VALUES (0, 0)");
      CompletableFuture<List<String>> outcome =
          CompletableFuture.supplyAsync(() -> database.trySql(deletion));
      for (int loadId = 1; !outcome.isDone(); loadId++) {
        database.executeSql(
            "ALTER TABLE scans ADD PARTITION p%1$d VALUES IN (%1$d)".formatted(loadId),
            "INSERT INTO scans VALUES (0, %1$d), (%1$d, %1$d)".formatted(loadId));
      }
      assertThat(outcome.join()).isEmpty();
      assertThat(database.executeSql("SELECT * FROM scans WHERE load_id = 0")).isEmpty();
      splitLoads.addAll(
          database.executeSql("SELECT load_id FROM scans GROUP BY 1 HAVING count(*) = 1"));
    }

    assertThat(splitLoads).isEmpty();
  }

  @Test
  void storesForwardedLoadOnce() {
    startCluster(3, 3);
    // The paused follower owns about a third of the tables.
    List<String> tables = IntStream.range(0, 30).mapToObj(index -> "t" + index).toList();
    for (String table : tables) {
      database.executeSql("CREATE TABLE " + table + " (k INT)" + ONE_BUCKET);
      database.loadRows(table, "0");
    }
    MemberProcess follower = cluster.getProcess(findFollower());
    follower.pause();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      tables.forEach(table -> executor.execute(() -> database.loadRows(table, "1")));
    }
    String query =
        tables.stream().map(table -> "SELECT sum(k) FROM " + table).collect(joining(" UNION "));
    assertThat(database.executeSql(query)).containsExactly("1");
    database.executeSql("CLEAN LABEL FROM $db FORCE");
    follower.resume();
    Polling.waitUntil(Duration.ofSeconds(30), () -> database.trySql(query).contains("2"));

    assertThat(database.executeSql(query)).containsExactly("1");
  }

  @Test
  void fillsTableOfRepeatedCreateTableAsSelect() {
    startCluster(3, 3);
    Member follower = findFollower();
    String statement =
        "CREATE TABLE IF NOT EXISTS archive AS SELECT count(*) AS k FROM numbers('number' = '10000000') WHERE md5(md5(md5(number))) <> ''";
    CompletableFuture.runAsync(() -> database.withCoordinator(follower).trySql(statement));
    Polling.requireWithin(
        TIMEOUT, "the table", () -> !database.executeSql("SHOW TABLES").isEmpty());
    cluster.getProcess(follower).kill();
    // This exceeds silent_coordinator_timeout.
    Polling.waitUntil(Duration.ofSeconds(40), () -> database.executeSql("SHOW TABLES").isEmpty());

    assertThat(database.executeSql(statement, "SELECT * FROM archive")).hasSize(1);
  }

  @Test
  void fillsTableOfCreateTableAsSelectWhoseReplicasWereLate() {
    startCluster(1, 3);
    String statement = "CREATE TABLE IF NOT EXISTS archive AS SELECT 1 AS k";
    List<Member> pausedNodes = cluster.getNodes().subList(0, 2);
    pausedNodes.forEach(node -> cluster.getProcess(node).pause());
    assertThatThrownBy(() -> database.executeSql(statement))
        .hasStackTraceContaining("too few backends");
    pausedNodes.forEach(node -> cluster.getProcess(node).resume());
    Polling.requireWithin(
        TIMEOUT,
        "the nodes to return",
        () -> testCluster.getClient(0).fetchHealth().onlineNodeCount() == 3);

    assertThat(database.executeSql(statement, "SELECT * FROM archive")).hasSize(1);
  }

  @Test
  void reportsUnpublishedInsertOverHttp() {
    startCluster(1, 3);
    database.executeSql("CREATE TABLE scans (k INT)" + ONE_BUCKET);
    AtomicInteger successCount = new AtomicInteger();
    pauseBeforePublication(
        cluster.getNodes().subList(0, 2),
        () -> {
          String reply = database.sendHttpQuery("INSERT INTO scans VALUES (1)");
          if (reply.contains("\"success\"") && !reply.contains("COMMITTED")) {
            successCount.incrementAndGet();
          }
        });
    int rowCount = database.executeSql("SELECT * FROM scans").size();

    assertThat(rowCount).isGreaterThanOrEqualTo(successCount.get());
  }

  @Test
  void updatesHealthyPartitionBesideUnpublishedLoad() {
    startCluster(1, 6);
    database.executeSql(
        "CREATE TABLE scans (k INT, id INT, status INT) UNIQUE KEY(k, id) PARTITION BY LIST(k) (PARTITION p0 VALUES IN (0), PARTITION p1 VALUES IN (1))"
            + ONE_BUCKET,
        "INSERT INTO scans VALUES (0, 1, 0), (1, 1, 0)");
    List<Member> nodes = new ArrayList<>(listReplicaNodes("p0"));
    nodes.removeAll(listReplicaNodes("p1"));
    pauseBeforePublication(nodes.subList(0, 2), () -> database.sendLoad("scans", "0,2,0"));
    try (var _ =
        new RepeatedRequests(2, Duration.ofMillis(5), () -> database.sendLoad("scans", "1,2,0"))) {
      // Only an UPDATE that has conflicted with a load waits for the whole table.
      for (int attempt = 0; attempt < 50; attempt++) {
        assertThat(
                database.trySql(
                    "SET insert_timeout = 20",
                    "UPDATE scans SET status = status + 1 WHERE k = 1 AND id = 1"))
            .isEmpty();
      }
    }
  }

  private void startCluster(int coordinatorCount, int nodeCount) {
    testCluster =
        TestCluster.builder()
            .setCoordinatorCount(coordinatorCount)
            .setNodeCount(nodeCount)
            .putCoordinatorSetting("max_concurrent_moves", "0")
            .start();
    cluster = testCluster.getCluster();
    database = IssueDatabase.create(cluster.waitForMaster().client());
  }

  private Member findFollower() {
    return cluster.getCoordinators().stream()
        .filter(member -> !member.client().equals(database.client()))
        .findFirst()
        .orElseThrow();
  }

  private List<Member> listReplicaNodes(String partition) {
    return database.listReplicaNodes(cluster, "scans PARTITION (%s)".formatted(partition));
  }

  /** Leaves {@code nodes} paused between the commit and the publication of a write to scans. */
  private void pauseBeforePublication(List<Member> nodes, Runnable write) {
    List<MemberProcess> processes = Lists.transform(nodes, cluster::getProcess);
    try (var _ = new RepeatedRequests(4, Duration.ZERO, write)) {
      Polling.requireWithin(
          TIMEOUT,
          "an unpublished commit",
          () -> {
            processes.forEach(MemberProcess::resume);
            Polling.sleep(Duration.ofSeconds(1));
            processes.forEach(MemberProcess::pause);
            Polling.sleep(Duration.ofSeconds(1));
            return !database
                .executeSql("SHOW PARTITIONS FROM scans WHERE CommittedVersion > VisibleVersion")
                .isEmpty();
          });
    }
  }
}
