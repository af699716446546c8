package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberKind;
import io.yardmaster.cli.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The statements with which an operator drains, stops and moves storage nodes. */
class NodeMaintenanceTest extends RepairFixture {
  private static final String COUNT_ROWS =
      "SELECT /*+ SET_VAR(enable_result_cache = false) */ count(*) FROM t";

  private Member first;
  private Member second;
  private Member third;

  @BeforeEach
  void startNodes() {
    builder
        .putCoordinatorSetting("replica_check_interval", "0s")
        .putCoordinatorSetting("query_hedging_enabled", "false")
        .putCoordinatorSetting("node_heartbeat_timeout", "1m");
    startCluster(3, CREATE_TABLE.formatted(2, 3), "INSERT INTO t VALUES (1, 'a'), (2, 'b')");
    first = cluster.getNodes().get(0);
    second = cluster.getNodes().get(1);
    third = cluster.getNodes().get(2);
  }

  @Test
  void drainsRackAndNamesWhatIsUnsafe() throws SQLException {
    alterNode("ALTER SYSTEM MODIFY BACKEND '%s' SET ('tag.rack' = 'r1')", first);
    assertThat(database.trySql("ALTER SYSTEM DRAIN RACK 'r1', 'r2'").getFirst())
        .contains("No backend has tag.rack='r2'");
    assertThat(
            database.trySql("ALTER SYSTEM DRAIN RACK 'r1' POSTPONE REPAIR FOR 'soon'").getFirst())
        .contains("POSTPONE REPAIR FOR=soon: expected a duration");
    assertThat(database.executeSql("SHOW BACKENDS WHERE Drained = 'true'")).isEmpty();

    database.executeSql("ALTER SYSTEM DRAIN RACK 'r1' POSTPONE REPAIR FOR '1h'");

    assertThat(
            database.executeSql(
                "SHOW BACKENDS WHERE Drained = 'true' AND RepairPostponedUntil IS NOT NULL"))
        .hasSize(1);
    waitUntilSafe(first);
    assertThat(showSafety(second))
        .singleElement()
        .asString()
        .startsWith("false|PARTITION|%s|t|t|2|".formatted(database.name()))
        .contains(first.address() + " is drained", second.address() + " is to stop");

    cluster.getProcess(first).kill();
    long transactionId = stagePrecommit();
    database.executeSql("CANCEL DRAIN RACK 'r1'");

    assertThat(showSafety(second))
        .anyMatch(row -> row.startsWith("false|REDO_LOG|"))
        .anyMatch(
            row ->
                row.startsWith("false|PARTITION|") && row.contains(first.address() + " is DEAD"));

    // Once the answer is true, the returned node has the staged rows, and the commit needs them.
    cluster.startMember(first);
    waitUntilSafe(second);
    cluster.getProcess(second).kill();
    database.commitLoad(transactionId);
    Polling.requireWithin(
        TIMEOUT, "the rows", () -> database.trySql(COUNT_ROWS).equals(List.of("40002")));

    cluster.startMember(second);
    waitUntilSafe(third);
    assertUnreadExportIsUnsafe();
  }

  private void assertUnreadExportIsUnsafe() throws SQLException {
    for (Member node : List.of(first, second)) {
      alterNode("ALTER SYSTEM MODIFY BACKEND '%s' SET ('disable_query' = 'true')", node);
    }
    // 80 MB exceed all buffers between the node and this client.
    database.loadRows("t", joinRange(2_000, "\n", key -> key + "," + "x".repeat(40_000)));
    waitUntilCurrent();
    try (Connection connection = database.client().openConnection();
        Statement statement = connection.createStatement()) {
      statement.setFetchSize(Integer.MIN_VALUE);
      ResultSet rows = statement.executeQuery("SELECT * FROM %s.t".formatted(database.name()));
      assertThat(rows.next()).isTrue();
      for (Member node : List.of(first, second)) {
        alterNode("ALTER SYSTEM MODIFY BACKEND '%s' SET ('disable_query' = 'false')", node);
      }
      alterNode("ALTER SYSTEM DRAIN BACKEND '%s'", third);

      assertThat(showSafety(third)).anyMatch(row -> row.startsWith("false|SCAN|"));

      int rowCount = 1;
      while (rows.next()) {
        rowCount++;
      }
      assertThat(rowCount).isEqualTo(42_002);
    }
    waitUntilSafe(third);
  }

  @Test
  void keepsReplicasAtAnotherAddressAndRefusesCopyBesideItsOriginal() throws IOException {
    waitUntilCurrent();
    List<String> replicas = listReplicaIds();
    Member copy = cluster.getDirectory().addMember(MemberKind.STORAGE_NODE, Map.of());
    assertThat(moveFirstNode(copy)).singleElement().asString().contains("no storage node answers");
    assertThat(moveFirstNode(second)).singleElement().asString().contains("another data directory");
    cluster.getProcess(first).kill();
    Files.delete(copy.dataDirectory());
    Directories.copyTree(first.dataDirectory(), copy.dataDirectory());
    cluster.startMember(first);
    database.executeSql("INSERT INTO t VALUES (3, 'c'), (4, 'd')");
    waitUntilCurrent();
    cluster.startMember(copy);

    Polling.requireWithin(
        TIMEOUT,
        "the refusal of the copy",
        () -> {
          List<String> reply = moveFirstNode(copy);
          assertThat(reply).isNotEmpty();
          return reply.getFirst().contains("the original still runs");
        });
    cluster.getProcess(first).kill();
    assertThat(moveFirstNode(copy)).isEmpty();

    // The copy lacks the second load until repair has cloned it.
    waitUntilSafe(second);
    assertThat(listReplicaIds()).isEqualTo(replicas);
    cluster.getProcess(second).kill();
    database.executeSql("INSERT INTO t VALUES (5, 'e')");
    cluster.getProcess(third).kill();
    assertThat(database.executeSql(COUNT_ROWS)).containsExactly("5");
  }

  private List<String> moveFirstNode(Member destination) {
    return database.trySql(
        "ALTER SYSTEM MODIFY BACKEND '%s' HOSTNAME '%s'"
            .formatted(first.address(), destination.address()));
  }

  /** Returns each replica's tablet, id and node. */
  private List<String> listReplicaIds() {
    return database.executeSql("SHOW TABLETS FROM t").stream()
        .map(row -> row.substring(0, row.indexOf("|t|")))
        .toList();
  }

  private void alterNode(String statementFormat, Member node) {
    database.executeSql(statementFormat.formatted(node.address()));
  }

  private List<String> showSafety(Member node) {
    return database.executeSql("SHOW STOP SAFETY FOR BACKEND '%s'".formatted(node.address()));
  }

  private void waitUntilSafe(Member node) {
    Polling.requireWithin(
        TIMEOUT, "a safe stop of " + node, () -> showSafety(node).getFirst().startsWith("true|"));
  }

  private void waitUntilCurrent() {
    Polling.requireWithin(
        TIMEOUT,
        "current replicas",
        () -> database.executeSql("SHOW REPLICA STATUS FROM t WHERE Status <> 'OK'").isEmpty());
  }
}
