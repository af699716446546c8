package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.TIMEOUT;
import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.adoption.legacy.LegacyTable;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Recovers from a backup that is older than an outage or a replacement of a node. */
@Tag("long")
class ChangedNodeRecoveryTest {
  private CutOverFixture fixture;
  private Path manifestFile;
  private List<LegacyRow> rows;
  private Member firstNode;

  @BeforeEach
  void exportBackup() throws IOException {
    fixture =
        new CutOverFixture(
            TestCluster.builder()
                .setCoordinatorCount(1)
                .setNodeCount(4)
                .putNodeSetting("report_interval", "1s"));
    LegacyTable table = fixture.legacy.createTable("scans", KeyModel.DUPLICATE, 1, 8);
    fixture.adoptTier();
    rows = CutOverFixture.sortRows(fixture.createRows(table, 50));
    waitForLoad("first");
    manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    firstNode = fixture.cluster.getNodes().getFirst();
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void acceptsANodeThatWasAddedAgainUnderItsAddress() {
    fixture.decommissionFirstNode();
    fixture.testCluster.destroyDisk(firstNode);
    fixture.cluster.startMember(firstNode);
    fixture.getClient().executeSql("ALTER SYSTEM ADD BACKEND '%s'".formatted(firstNode.address()));
    Polling.requireWithin(
        TIMEOUT,
        "the node to register",
        () ->
            fixture.getClient().executeSql("SHOW BACKENDS").stream()
                    .filter(row -> row.get("Alive").equals("true"))
                    .count()
                == 4);

    fixture.testCluster.replaceCoordinators();
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    assertRefused(fixture.runCommand("adopt run --manifest " + manifestFile), "WRONG_NODE");
    fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

    fixture.verifyRepair();
    assertThat(fixture.queryRows("scans")).isEqualTo(rows);
    assertThat(fixture.getClient().executeSql("SHOW BACKENDS")).hasSize(4);
  }

  @Test
  @ExpectedToFail(
      value = "OPERATOR-11: a recovery empties a partition on a node that nothing names",
      withExceptions = AssertionError.class)
  void refusesToEmptyAPartitionOnAnUnnamedNode() throws IOException {
    fixture
        .getClient()
        .executeSql(
            "CREATE TABLE freight.single (k INT) DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1')");
    fixture.getClient().executeSql("DROP TABLE freight.scans FORCE");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    fixture.getClient().executeSql("INSERT INTO freight.single VALUES (1)");
    String nodeId =
        fixture
            .getClient()
            .executeSql("SHOW TABLETS FROM freight.single")
            .getFirst()
            .get("BackendId");
    // The result equals a backup from before the node was added and received the tablet.
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    editor
        .lines()
        .removeIf(
            line ->
                line.get("type").asText().equals("node") && line.get("id").asText().equals(nodeId));
    String otherNodeId = editor.getLine("node", 0).get("id").asText();
    editor.writeFile(manifestFile);
    Files.writeString(
        manifestFile,
        Files.readString(manifestFile).replaceAll("\\b" + nodeId + "\\b", otherNodeId));
    fixture.testCluster.replaceCoordinators();
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();

    assertThat(fixture.runCommand("adopt check --recover --manifest " + manifestFile).output())
        .containsPattern("(ERROR|RISK) .*'single'");
  }

  @Test
  void restoresAnEmptyTableIfItWasPurgedWhileANodeWasDown() {
    fixture.cluster.getProcess(firstNode).kill();
    fixture.getClient().executeSql("DROP TABLE freight.scans FORCE");
    for (int index = 1; index < 4; index++) {
      int nodeIndex = index;
      Polling.requireWithin(
          TIMEOUT,
          "the replicas to be dropped",
          () -> fixture.fetchReplicas(nodeIndex).getGetReplicas().getReplicasCount() == 0);
    }

    fixture.testCluster.replaceCoordinators();
    fixture.cluster.startMember(firstNode);
    Polling.requireWithin(
        TIMEOUT,
        "all nodes to be fenced",
        () ->
            fixture
                .runCommand("adopt fence --manifest " + manifestFile)
                .output()
                .contains("Fenced 4"));
    String command = "adopt run --recover --manifest " + manifestFile;
    assertRefused(fixture.runCommand(command), "DROPPED_PARTITION");
    fixture.runCommand(command + " --accept DROPPED_PARTITION").requireSuccess();

    assertThat(fixture.getClient().executeSql("SELECT COUNT(*) AS n FROM freight.scans"))
        .containsExactly(Map.of("n", "0"));
    waitForLoad("second");
    fixture.verifyRepair();
    assertThat(fixture.queryRows("scans")).isEqualTo(rows);
  }

  private void waitForLoad(String label) {
    Polling.requireWithin(
        TIMEOUT,
        "label=" + label,
        () -> fixture.loadRows("scans", label, rows).path("Status").asText().equals("Success"));
  }
}
