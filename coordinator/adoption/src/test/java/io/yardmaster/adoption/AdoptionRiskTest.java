package io.yardmaster.adoption;

import static io.yardmaster.adoption.legacy.LegacyCoordinator.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.adoption.legacy.LegacyTable;
import io.yardmaster.adoption.legacy.LegacyTransaction;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test adds a table that an adoption would damage, and expects a RISK that names it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AdoptionRiskTest {
  private CutOverFixture fixture;

  @BeforeAll
  void startProcesses() throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3));
  }

  @AfterAll
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void reportsReplicasAboveTheReplicationFactor() throws IOException {
    LegacyTable table = createTable("surplus", 1);
    ManifestEditor editor = exportManifest();
    setSingleReplica(editor, table);

    assertFinding(editor, "RISK SURPLUS_REPLICAS.*'surplus'");
  }

  @Test
  void reportsATabletThatMayHaveMovedToAnUnreachedNode() throws IOException {
    LegacyTable table = createTable("moved", 1);
    ManifestEditor editor = exportManifest();
    setSingleReplica(editor, table);
    table.partitions().forEach(fixture.legacy::dropReplicas);
    try (Socket socket = new Socket()) {
      socket.bind(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)); // It refuses connections.
      editor
          .lines()
          .add(
              1,
              editor
                  .getLine("node", 0)
                  .deepCopy()
                  .put("id", 999_999)
                  .put("address", "127.0.0.1:" + socket.getLocalPort()));

      assertFinding(editor, "RISK TOO_FEW_REPLICAS.*'moved'");
    }
  }

  @Test
  void reportsAnUnknownPartitionWithAPartOfACommittedLoad() throws IOException {
    LegacyTable table = createTable("partial", 2);
    ManifestEditor editor = exportManifest();
    editor.lines().remove(findLastLine(editor, "partition", "table_id", table));
    LegacyTransaction load = fixture.stageRows(table, "partial", fixture.createRows(table, 5));
    fixture.legacy.commitTransaction(load);
    fixture.legacy.publishVersions(load, table.partitions().subList(0, 1), ALL_NODES);

    assertFinding(editor, "RISK UNKNOWN_PARTITION.*table_id=" + table.id());
  }

  @Test
  void reportsAPrecommitIntoATemporaryPartition() throws IOException {
    LegacyTable table = createTable("staging", 1);
    fixture.legacy.precommitTransaction(
        fixture.stageRows(table, "fix", fixture.createRows(table, 5)));
    ManifestEditor editor = exportManifest();
    findLastLine(editor, "partition", "table_id", table).put("drop_time_millis", 1);

    assertFinding(editor, "RISK RESTORED_PARTITION.*'staging'.*label=fix");
  }

  @Test
  void reportsAnUnusualBucketOrderOfTabletsWithOnlyStagedRows() throws IOException {
    LegacyTable table = createTable("reversed", 1);
    fixture.legacy.precommitTransaction(
        fixture.stageRows(table, "first", fixture.createRows(table, 5)));
    ManifestEditor editor = exportManifest();
    ArrayNode tablets = findLastLine(editor, "partition", "table_id", table).withArray("tablets");
    // The legacy coordinator's own order is random.
    if (tablets.get(0).get("id").asLong() < tablets.get(1).get("id").asLong()) {
      tablets.add(tablets.remove(0));
    }

    assertFinding(editor, "RISK UNSAMPLED_ROWS.*'reversed'");
  }

  @Test
  void reportsUncheckedValuesOfAPartitionWithOnlyPrecommittedRows() throws IOException {
    LegacyTable table = createTable("prepared", 1);
    fixture.legacy.precommitTransaction(
        fixture.stageRows(table, "prepared", fixture.createRows(table, 5)));
    Path file = exportManifest().writeFile(fixture.resolveFile("final.jsonl"));

    assertThat(fixture.runCommand("adopt check --manifest " + file).output())
        .containsPattern("RISK UNSAMPLED_VALUES.*'prepared'");
  }

  @Test
  @ExpectedToFail(
      value =
          "RUNBOOK-5: nodes cannot scan pre-committed rows, so a wrong bucket order passes if it ascends",
      withExceptions = AssertionError.class)
  void reportsAWrongAscendingBucketOrderOfPrecommittedRows() throws IOException {
    LegacyTable table =
        IntStream.range(0, 100)
            .mapToObj(index -> createTable("ascending" + index, 1))
            .filter(
                candidate -> {
                  List<LegacyTable.Tablet> tablets = candidate.partitions().getFirst().tablets();
                  return tablets.getFirst().id() > tablets.getLast().id();
                })
            .findFirst()
            .orElseThrow();
    fixture.legacy.precommitTransaction(
        fixture.stageRows(table, "ascending", fixture.createRows(table, 5)));
    ManifestEditor editor = exportManifest();

    ArrayNode tablets = findLastLine(editor, "partition", "table_id", table).withArray("tablets");
    tablets.add(tablets.remove(0));

    assertFinding(editor, "(ERROR|RISK) .*'" + table.name() + "'");
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "RB2: nodes cannot scan pre-committed rows, so an adopted pre-commit can wrap a sum",
      withExceptions = AssertionError.class)
  void adoptedPrecommitWrapsNoSum() throws IOException {
    try (CutOverFixture adopted =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3))) {
      LegacyTable table = adopted.legacy.createTable("sums", KeyModel.AGGREGATE, 1, 1);
      List<LegacyRow> rows = List.of(new LegacyRow(0, 1, Long.MAX_VALUE / 3 * 2));
      LegacyTransaction load = adopted.stageRows(table, "visible", rows);
      adopted.legacy.commitTransaction(load);
      adopted.legacy.publishVersions(load, table.partitions(), ALL_NODES);
      LegacyTransaction precommit = adopted.stageRows(table, "prepared", rows);
      adopted.legacy.precommitTransaction(precommit);
      adopted.adoptTier();

      Polling.requireWithin(
          CutOverFixture.TIMEOUT,
          "the pre-commit to end",
          () ->
              adopted
                  .getClient()
                  .finishTwoPhaseLoad("freight", precommit.id(), "commit")
                  .path("state")
                  .asText()
                  .matches("VISIBLE|ABORTED"));

      assertThat(adopted.queryRows("sums").getFirst().amount()).isPositive();
    }
  }

  @Test
  void reportsAStagedLoadIntoAnUnknownPartition() throws IOException {
    ManifestEditor editor = exportManifest();
    LegacyTable table = createTable("later", 1);
    LegacyTransaction load = fixture.stageRows(table, "later", fixture.createRows(table, 5));
    fixture.legacy.precommitTransaction(load);

    assertFinding(editor, "UNLISTED_TRANSACTION: txn_id=" + load.id());
  }

  private LegacyTable createTable(String name, int partitionCount) {
    return fixture.legacy.createTable(name, KeyModel.DUPLICATE, partitionCount, 2);
  }

  private ManifestEditor exportManifest() throws IOException {
    Path file = fixture.resolveFile("backup.jsonl");
    fixture.legacy.exportManifest(file);
    return ManifestEditor.readFile(file);
  }

  private static void setSingleReplica(ManifestEditor editor, LegacyTable table) {
    ObjectNode line = findLastLine(editor, "table", "id", table);
    line.put(
        "ddl",
        line.get("ddl").asText().replaceFirst("(?s)PROPERTIES.*", "")
            + " PROPERTIES ('replication_num' = '1')");
  }

  private static ObjectNode findLastLine(
      ManifestEditor editor, String type, String idField, LegacyTable table) {
    return editor.lines().reversed().stream()
        .filter(
            line ->
                line.get("type").asText().equals(type) && line.path(idField).asLong() == table.id())
        .findFirst()
        .orElseThrow();
  }

  private void assertFinding(ManifestEditor editor, String expectedPattern) throws IOException {
    Path file = editor.writeFile(fixture.resolveFile("edited.jsonl"));
    assertThat(fixture.runCommand("adopt check --recover --manifest " + file).output())
        .containsPattern(expectedPattern);
  }
}
