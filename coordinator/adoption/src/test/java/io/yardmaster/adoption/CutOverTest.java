package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.TIMEOUT;
import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.yardmaster.adoption.legacy.LegacyCoordinator;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.adoption.legacy.LegacyTransaction;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One cut-over of a {@link LegacyTier}, step by step. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CutOverTest {
  private CutOverFixture fixture;
  private LegacyCoordinator legacy;
  private LegacyTier tier;

  @BeforeAll
  void writeTierWithLegacyCoordinator(@TempDir Path directory) throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), "the cluster secret");
    fixture =
        new CutOverFixture(
            TestCluster.builder()
                .setCoordinatorCount(1)
                .setNodeCount(4)
                .putCoordinatorSetting("cluster_secret_file", secretFile.toString())
                .putCoordinatorSetting("max_concurrent_moves", "0")
                .putNodeSetting("report_interval", "1s"));
    legacy = fixture.legacy;
    tier = new LegacyTier(fixture);
  }

  @AfterAll
  void stopProcesses() throws IOException {
    tier.close();
    fixture.close();
  }

  @Test
  @Order(0)
  void preloadsOnlyLabelsOfVisibleLoads() throws IOException {
    assertRefused(
        fixture.runCommand("adopt preload --manifest " + tier.manifestFile),
        "unfinished transactions");
    ManifestEditor editor = ManifestEditor.readFile(tier.manifestFile);
    ObjectNode label = editor.getLine("label", 0).put("label", "preloaded").put("txn_id", 1);
    Path labelFile =
        new ManifestEditor(
                List.of(
                    editor.getLine("header", 0),
                    editor.getLine("database", 0),
                    label,
                    editor.getLine("end", 0)))
            .writeFile(fixture.resolveFile("labels.jsonl"));

    assertThat(fixture.runCommand("adopt preload --manifest " + labelFile).exitCode()).isZero();
  }

  @Test
  @Order(1)
  void refusesToAdoptNodesThatAreNotFenced() {
    assertRefused(fixture.runCommand("adopt run --manifest " + tier.manifestFile), "3 NOT_FENCED");
  }

  @Test
  @Order(2)
  void fenceStopsTheLegacyCoordinatorAndCanBeRepeated() throws IOException {
    List<String> results = new ArrayList<>();
    for (int attempt = 0; attempt < 2; attempt++) {
      results.add(
          fixture
              .runCommand("adopt fence --manifest " + tier.manifestFile)
              .requireSuccess()
              .lines()
              .toList()
              .getLast());
    }
    legacy.exportManifest(tier.manifestFile);

    assertThat(results.getFirst()).startsWith("Fenced 3 nodes").isEqualTo(results.getLast());
    assertThat(legacy.dropReplicas(tier.events.partitions().getFirst())).isZero();
  }

  @ParameterizedTest
  @MethodSource("listWrongManifests")
  @Order(3)
  void refusesWrongManifestWithoutChange(String expectedMessage, Consumer<ManifestEditor> edit)
      throws IOException {
    ManifestEditor editor = ManifestEditor.readFile(tier.manifestFile);
    edit.accept(editor);
    List<Long> expectedSequences = tier.fetchChangeSequences();

    ProgramResult result =
        fixture.runCommand(
            "adopt run --manifest " + editor.writeFile(fixture.resolveFile("wrong.jsonl")));

    assertRefused(result, expectedMessage);
    assertThat(tier.fetchChangeSequences()).isEqualTo(expectedSequences);
    assertThat(fixture.getClient().fetchHealth().nodeCount()).isZero();
  }

  Stream<Arguments> listWrongManifests() {
    return Stream.of(
        describeEdit(
            "another cluster",
            "ERROR WRONG_NODE",
            editor -> editor.getLine("header", 0).put("cluster_id", 1)),
        describeEdit(
            "an old version",
            "ERROR UNEXPLAINED_VERSION",
            editor -> editor.getLine("partition", 3).put("visible_version", 2)),
        describeEdit(
            "a future version",
            "ERROR MISSING_VERSION",
            editor -> editor.getLine("partition", 3).put("visible_version", 9)),
        describeEdit(
            "another transaction",
            "ERROR UNEXPLAINED_VERSION",
            editor -> editor.getLine("transaction", 0).put("txn_id", tier.abandoned.id())),
        describeEdit(
            "a missing transaction",
            "listed as visible",
            editor -> editor.lines().remove(editor.getLine("transaction", 1))),
        describeEdit(
            "a part of a transaction",
            "which it does not list",
            editor -> editor.getLine("transaction", 1).withArrayProperty("partitions").remove(0)),
        describeEdit(
            "a missing partition",
            "RISK UNKNOWN_PARTITION",
            editor -> editor.lines().remove(editor.getLine("partition", 3))),
        describeEdit(
            "a missing tablet", "ERROR UNKNOWN_TABLET", editor -> getTablets(editor).remove(0)),
        describeEdit(
            "rotated buckets",
            "ERROR WRONG_ROUTING",
            editor -> getTablets(editor).add(getTablets(editor).remove(0))),
        describeEdit(
            "one pair of swapped buckets",
            "2 WRONG_ROUTING",
            editor -> getTablets(editor).add(getTablets(editor).remove(2))),
        describeEdit(
            "a missing password",
            "RISK EMPTY_PASSWORD",
            editor -> editor.getLine("user", 0).remove("password_hash")),
        describeEdit(
            "other bounds",
            "ERROR WRONG_ROUTING",
            editor -> editor.getLine("partition", 0).put("values", "LESS THAN ('0')")),
        describeEdit(
            "another distribution column",
            "ERROR WRONG_ROUTING",
            editor -> replaceInDdl(editor, "HASH(parcel)", "HASH(amount)")),
        describeEdit(
            "another column type",
            "ERROR WRONG_SCHEMA",
            editor -> replaceInDdl(editor, "amount BIGINT", "amount INT")),
        describeEdit(
            "other key columns",
            "ERROR WRONG_SCHEMA",
            editor -> replaceInDdl(editor, "KEY(shift, parcel)", "KEY(shift)")),
        describeEdit("a truncated file", "truncated", editor -> editor.lines().removeLast()));
  }

  @Test
  @Order(4)
  void refusesToAdoptWhileAMajorityOfATabletIsDown() {
    Member node = fixture.cluster.getNodes().get(1);
    fixture.cluster.getProcess(node).kill();

    ProgramResult result = fixture.runCommand("adopt run --manifest " + tier.manifestFile);
    fixture.cluster.startMember(node);
    Polling.requireWithin(
        TIMEOUT,
        "the node to return",
        () -> fixture.runCommand("adopt fence --node " + node.address()).exitCode() == 0);

    assertRefused(result, "RISK TOO_FEW_REPLICAS");
  }

  @Test
  @Order(5)
  void checkListsWhatNeedsAttention() {
    assertThat(fixture.runCommand("adopt check --manifest " + tier.manifestFile).requireSuccess())
        .contains(
            "NOTICE UNREACHED_NODE",
            "NOTICE NEEDS_REPAIR",
            "NOTICE UNLISTED_TRANSACTION: txn_id=" + tier.abandoned.id(),
            "Ready to adopt 4 nodes, 4 tables, 12 partitions, 48 tablets")
        .doesNotContain("UNSAMPLED_NODE");
  }

  @Test
  @Order(6)
  void interruptedAdoptionCanBeRunAgain() {
    String command = "adopt run --manifest " + tier.manifestFile;
    assertRefused(fixture.interruptCommand(command, "Importing the catalog"), "Interrupted");
    assertThatThrownBy(() -> fixture.getClient().executeSql("CREATE DATABASE early"))
        .hasMessageContaining("awaits its adoption");

    assertThat(fixture.runCommand(command).requireSuccess()).contains("Adopted 4 nodes");

    assertThat(fixture.runCommand(command).requireSuccess()).contains("already adopted");
    assertRefused(
        fixture.runCommand("adopt fence --manifest " + tier.manifestFile), "newly bootstrapped");
  }

  @Test
  @Order(7)
  void queriesReturnTheVisibleAndTheCommittedRows() {
    tier.verifyRows();
    for (long parcel = 0; parcel < 8; parcel++) {
      long key = parcel;
      assertThat(fixture.queryRows("parcels WHERE parcel = " + key))
          .containsExactlyInAnyOrderElementsOf(
              Iterables.filter(tier.expectedRows.get("parcels"), row -> row.parcel() == key));
    }
  }

  @Test
  @Order(8)
  void oldLabelsStillDeduplicate() {
    for (String label : List.of("preloaded", "events-first", "half-published", "unpublished")) {
      JsonNode reply = fixture.loadRows("events", label, fixture.createRows(tier.events, 2));

      assertStatus(reply, "Label Already Exists");
      assertThat(reply.path("ExistingJobStatus").asText()).isEqualTo("FINISHED");
      assertThat(fixture.getClient().fetchLoadState("freight", label)).isEqualTo("VISIBLE");
    }
  }

  @Test
  @Order(9)
  void usersKeepTheirPasswordsAndGrants() {
    CoordinatorClient root = fixture.getClient();
    CoordinatorClient analyst =
        new CoordinatorClient(root.mysqlAddress(), root.httpAddress(), "analyst", "password");

    assertThat(analyst.executeSql("SELECT * FROM freight.totals"))
        .hasSameSizeAs(tier.expectedRows.get("totals"));
    assertThatThrownBy(() -> analyst.executeSql("DROP TABLE freight.totals"))
        .hasMessageContaining("denied");
    assertThat(exportManifest("users.jsonl"))
        .contains("mysql_native_password.aes_gcm")
        .doesNotContain("\"mysql_native_password\"");
  }

  @Test
  @Order(10)
  void newAndPrecommittedLoadsTakeEffect() {
    LegacyRow replaced = tier.expectedRows.get("parcels").removeFirst();
    LegacyRow replacement = new LegacyRow(replaced.shift(), replaced.parcel(), -1);
    tier.expectedRows.get("parcels").add(replacement);
    tier.expectedRows.get("events").addAll(tier.precommittedRows);

    assertStatus(fixture.loadRows("parcels", "new", List.of(replacement)), "Success");
    assertThat(
            fixture
                .getClient()
                .finishTwoPhaseLoad("freight", tier.precommitted.id(), "commit")
                .path("status")
                .asText())
        .isEqualTo("Success");

    tier.verifyRows();
  }

  @Test
  @Order(11)
  void replacesWhatTheLegacyCoordinatorPublishedOnTheUnreachedNode() {
    MemberProcess coordinator =
        fixture.cluster.getProcess(fixture.cluster.getCoordinators().getFirst());
    coordinator.pause();
    fixture.cluster.startMember(fixture.cluster.getNodes().get(LegacyTier.DOWN_NODE_INDEX));
    Polling.requireWithin(
        TIMEOUT, "the node to obey the legacy coordinator", () -> legacy.sendHeartbeats() == 1);
    // This takes the version that Yardmaster has given to the load "new".
    List<LegacyRow> rows = fixture.createRows(tier.parcels, 20);
    LegacyTransaction late = legacy.beginTransaction(tier.parcels, "late", rows);
    legacy.stageRows(late, rows, tier.isDownNode);
    legacy.commitTransaction(late);
    legacy.publishVersions(late, late.partitions(), tier.isDownNode);

    List<Long> divergedIds = listParcelReplicasOfDownNode();
    assertThat(divergedIds).isNotEmpty();

    coordinator.resume();

    // All replicas also vote before the master has checked the node.
    Polling.requireWithin(
        TIMEOUT,
        "the diverged replicas to be dropped",
        () -> Collections.disjoint(divergedIds, listParcelReplicasOfDownNode()));
    Polling.requireWithin(
        TIMEOUT,
        "all replicas to vote",
        () -> !exportManifest("repair.jsonl").contains("\"state\""));
    fixture.verifyRepair();
    tier.verifyRows();
    assertThat(tier.legacyCommands).isNotDone();
    assertThat(legacy.getStaleEpochCount()).isPositive();
  }

  @Test
  @Order(12)
  void keepsUnlistedTransactionUntilAnOperatorAbortsIt() {
    assertThat(tier.isStaged(tier.abandoned)).isTrue();

    fixture.runCommand("adopt abort " + tier.abandoned.id()).requireSuccess();

    Polling.requireWithin(
        TIMEOUT, "the rowsets to be discarded", () -> !tier.isStaged(tier.abandoned));
  }

  @Test
  @Order(13)
  void exportNeedsTheClusterSecret() throws IOException {
    Path configFile =
        Files.write(
            fixture.resolveFile("no-secret.properties"),
            Files.readAllLines(fixture.getConfigFile()).stream()
                .filter(line -> !line.startsWith("cluster_secret_file"))
                .toList());
    Path outputFile = fixture.resolveFile("refused.jsonl");

    assertRefused(
        fixture.runCommandWithConfig(configFile, "export --allow-outdated --output " + outputFile),
        "secret");

    assertThat(outputFile).doesNotExist();
  }

  @Test
  @Order(14)
  void exportAndSecondAdoptionRoundTrip() {
    createObjectsOfEveryKind();
    String query = "SELECT * FROM depot.named ORDER BY day";
    List<Map<String, String>> expectedAnswer = fixture.getClient().executeSql(query);
    String firstExport = exportManifest("first.jsonl");
    fixture.testCluster.replaceCoordinators();

    fixture
        .runCommand("adopt fence --manifest " + fixture.resolveFile("first.jsonl"))
        .requireSuccess();
    fixture
        .runCommand("adopt run --manifest " + fixture.resolveFile("first.jsonl"))
        .requireSuccess();

    // Only the header differs, in the next ids.
    assertThat(exportManifest("second.jsonl").lines().skip(1))
        .containsExactlyElementsOf(firstExport.lines().skip(1).toList());
    tier.verifyRows();
    CoordinatorClient root = fixture.getClient();
    assertThat(
            new CoordinatorClient(root.mysqlAddress(), root.httpAddress(), "clerk", "secret")
                .executeSql(query))
        .hasSize(2)
        .isEqualTo(expectedAnswer);
    root.executeSql("RECOVER TABLE depot.listed");
    assertThat(root.executeSql("SELECT * FROM depot.listed")).hasSize(3);
  }

  private void createObjectsOfEveryKind() {
    """
    CREATE DATABASE depot
    CREATE TABLE depot.ranged (day DATE, name VARCHAR(9), price DECIMAL(9, 2) DEFAULT '1.50', seen DATETIME(3) DEFAULT CURRENT_TIMESTAMP) UNIQUE KEY(day, name) \
    PARTITION BY RANGE(day) (PARTITION early VALUES LESS THAN ('2027-01-01'), PARTITION late VALUES LESS THAN MAXVALUE) DISTRIBUTED BY HASH(name) BUCKETS 2 PROPERTIES ('function_column.sequence_col' = 'seen')
    INSERT INTO depot.ranged VALUES ('2026-05-01', 'a', 2, '2026-05-01 10:00:00')
    ALTER TABLE depot.ranged ADD COLUMN note STRING DEFAULT 'it''s'
    INSERT INTO depot.ranged (day, name, seen) VALUES ('2027-05-01', 'b', '2027-05-01 10:00:00')
    CREATE VIEW depot.named AS SELECT day, name, price, note FROM depot.ranged
    CREATE TABLE depot.listed (city VARCHAR(20), weight DOUBLE) DUPLICATE KEY(city) AUTO PARTITION BY LIST(city) () DISTRIBUTED BY RANDOM BUCKETS 2
    INSERT INTO depot.listed VALUES ('Köln', 1), ('"a" b', 2), (NULL, 3)
    DROP TABLE depot.listed
    CREATE USER clerk IDENTIFIED BY 'secret'
    GRANT SELECT_PRIV ON depot.* TO clerk
    """
        .lines()
        .forEach(fixture.getClient()::executeSql);
  }

  private String exportManifest(String fileName) {
    fixture.runCommand("export --output " + fixture.resolveFile(fileName)).requireSuccess();
    return contentOf(fixture.resolveFile(fileName).toFile(), UTF_8);
  }

  private static Arguments describeEdit(
      String name, String expectedMessage, Consumer<ManifestEditor> edit) {
    return argumentSet(name, expectedMessage, edit);
  }

  private static ArrayNode getTablets(ManifestEditor editor) {
    return editor.getLine("partition", 0).withArrayProperty("tablets");
  }

  private static void replaceInDdl(ManifestEditor editor, String target, String replacement) {
    ObjectNode table = editor.getLine("table", 0);
    table.put("ddl", table.get("ddl").asText().replace(target, replacement));
  }

  private List<Long> listParcelReplicasOfDownNode() {
    return fixture
        .fetchReplicas(LegacyTier.DOWN_NODE_INDEX)
        .getGetReplicas()
        .getReplicasList()
        .stream()
        .filter(replica -> replica.getTableId() == tier.parcels.id())
        .map(ReplicaInfo::getReplicaId)
        .toList();
  }
}
