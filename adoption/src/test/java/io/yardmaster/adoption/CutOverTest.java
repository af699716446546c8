package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.TIMEOUT;
import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static io.yardmaster.adoption.CutOverFixture.sortRows;
import static io.yardmaster.adoption.legacy.LegacyCoordinator.ALL_NODES;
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
import io.yardmaster.adoption.legacy.LegacyNode;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.adoption.legacy.LegacyTable;
import io.yardmaster.adoption.legacy.LegacyTransaction;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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

/**
 * One cut-over, step by step, from a legacy coordinator that keeps sending orders. One node is
 * down, another has lagging replicas, and transactions are in every state.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CutOverTest {
  private static final int LAGGING_NODE_INDEX = 0;
  private static final int DOWN_NODE_INDEX = 3;

  private final Map<String, List<LegacyRow>> expectedRows = new TreeMap<>();
  private final ScheduledExecutorService legacyTimer = Executors.newSingleThreadScheduledExecutor();
  private CutOverFixture fixture;
  private LegacyCoordinator legacy;
  private Predicate<LegacyNode> isDownNode;
  private LegacyTable events;
  private LegacyTable busy;
  private LegacyTable parcels;
  private LegacyTransaction precommitted;
  private LegacyTransaction abandoned;
  private List<LegacyRow> precommittedRows;
  private Future<?> legacyOrders;
  private Path manifestFile;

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
    manifestFile = fixture.resolveFile("legacy.jsonl");
    isDownNode = legacy.getNode(DOWN_NODE_INDEX)::equals;
    events = createLoadedTable("events", KeyModel.DUPLICATE);
    parcels = createLoadedTable("parcels", KeyModel.UNIQUE);
    createLoadedTable("totals", KeyModel.AGGREGATE);
    busy = createLoadedTable("busy", KeyModel.DUPLICATE);
    leaveUnfinishedTransactions();
    fixture.cluster.getProcess(fixture.cluster.getNodes().get(DOWN_NODE_INDEX)).kill();
    legacy.exportManifest(manifestFile);
    legacyOrders =
        legacyTimer.scheduleWithFixedDelay(this::sendLegacyOrders, 0, 100, TimeUnit.MILLISECONDS);
  }

  @AfterAll
  void stopProcesses() throws IOException {
    legacyTimer.close();
    fixture.close();
  }

  @Test
  @Order(0)
  void preloadsOnlyLabelsOfVisibleLoads() throws IOException {
    assertRefused(
        fixture.runCommand("adopt preload --manifest " + manifestFile), "unfinished transactions");
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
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
    assertRefused(fixture.runCommand("adopt run --manifest " + manifestFile), "3 NOT_FENCED");
  }

  @Test
  @Order(2)
  void fenceStopsTheLegacyCoordinatorAndCanBeRepeated() throws IOException {
    List<String> results = new ArrayList<>();
    for (int attempt = 0; attempt < 2; attempt++) {
      results.add(
          fixture
              .runCommand("adopt fence --manifest " + manifestFile)
              .requireSuccess()
              .lines()
              .toList()
              .getLast());
    }
    legacy.exportManifest(manifestFile);

    assertThat(results.getFirst()).startsWith("Fenced 3 nodes").isEqualTo(results.getLast());
    assertThat(legacy.dropReplicas(events.partitions().getFirst())).isZero();
  }

  @ParameterizedTest
  @MethodSource("listWrongManifests")
  @Order(3)
  void refusesWrongManifestWithoutChange(String expectedMessage, Consumer<ManifestEditor> edit)
      throws IOException {
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    edit.accept(editor);
    List<Long> expectedSequences = fetchChangeSequences();

    ProgramResult result =
        fixture.runCommand(
            "adopt run --manifest " + editor.writeFile(fixture.resolveFile("wrong.jsonl")));

    assertRefused(result, expectedMessage);
    assertThat(fetchChangeSequences()).isEqualTo(expectedSequences);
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
            editor -> editor.getLine("transaction", 0).put("txn_id", abandoned.id())),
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

    ProgramResult result = fixture.runCommand("adopt run --manifest " + manifestFile);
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
    assertThat(fixture.runCommand("adopt check --manifest " + manifestFile).requireSuccess())
        .contains(
            "NOTICE UNREACHED_NODE",
            "NOTICE NEEDS_REPAIR",
            "NOTICE UNLISTED_TRANSACTION: txn_id=" + abandoned.id(),
            "Ready to adopt 4 nodes, 4 tables, 12 partitions, 48 tablets")
        .doesNotContain("UNSAMPLED_NODE");
  }

  @Test
  @Order(6)
  void interruptedAdoptionCanBeRunAgain() {
    String command = "adopt run --manifest " + manifestFile;
    assertRefused(fixture.interruptCommand(command, "Importing the catalog"), "Interrupted");
    assertThatThrownBy(() -> fixture.getClient().executeSql("CREATE DATABASE early"))
        .hasMessageContaining("adoption is unfinished");

    assertThat(fixture.runCommand(command).requireSuccess()).contains("Adopted 4 nodes");

    assertThat(fixture.runCommand(command).requireSuccess()).contains("already adopted");
    assertRefused(
        fixture.runCommand("adopt fence --manifest " + manifestFile), "newly bootstrapped");
  }

  @Test
  @Order(7)
  void queriesReturnTheVisibleAndTheCommittedRows() {
    verifyRows();
    for (long parcel = 0; parcel < 8; parcel++) {
      long key = parcel;
      assertThat(fixture.queryRows("parcels WHERE parcel = " + key))
          .containsExactlyInAnyOrderElementsOf(
              Iterables.filter(expectedRows.get("parcels"), row -> row.parcel() == key));
    }
  }

  @Test
  @Order(8)
  void oldLabelsStillDeduplicate() {
    for (String label : List.of("preloaded", "events-first", "half-published", "unpublished")) {
      JsonNode reply = fixture.loadRows("events", label, fixture.createRows(events, 2));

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
        .hasSameSizeAs(expectedRows.get("totals"));
    assertThatThrownBy(() -> analyst.executeSql("DROP TABLE freight.totals"))
        .hasMessageContaining("denied");
  }

  @Test
  @Order(10)
  void newAndPrecommittedLoadsTakeEffect() {
    LegacyRow replaced = expectedRows.get("parcels").removeFirst();
    LegacyRow replacement = new LegacyRow(replaced.shift(), replaced.parcel(), -1);
    expectedRows.get("parcels").add(replacement);
    expectedRows.get("events").addAll(precommittedRows);

    assertStatus(fixture.loadRows("parcels", "new", List.of(replacement)), "Success");
    assertThat(
            fixture
                .getClient()
                .finishTwoPhaseLoad("freight", precommitted.id(), "commit")
                .path("status")
                .asText())
        .isEqualTo("Success");

    verifyRows();
  }

  @Test
  @Order(11)
  void replacesWhatTheLegacyCoordinatorPublishedOnTheUnreachedNode() {
    MemberProcess coordinator =
        fixture.cluster.getProcess(fixture.cluster.getCoordinators().getFirst());
    coordinator.pause();
    fixture.cluster.startMember(fixture.cluster.getNodes().get(DOWN_NODE_INDEX));
    Polling.requireWithin(
        TIMEOUT, "the node to obey the legacy coordinator", () -> legacy.sendHeartbeats() == 1);
    // This takes the version that Yardmaster has given to the load "new".
    List<LegacyRow> rows = fixture.createRows(parcels, 20);
    LegacyTransaction late = legacy.beginTransaction(parcels, "late", rows);
    legacy.stageRows(late, rows, isDownNode);
    legacy.commitTransaction(late);
    legacy.publishVersions(late, late.partitions(), isDownNode);

    coordinator.resume();

    Polling.requireWithin(
        TIMEOUT,
        "all replicas to vote",
        () -> !exportManifest("repair.jsonl").contains("\"state\""));
    fixture.verifyRepair();
    verifyRows();
    assertThat(legacyOrders).isNotDone();
    assertThat(legacy.getStaleEpochCount()).isPositive();
  }

  @Test
  @Order(12)
  void keepsUnlistedTransactionUntilAnOperatorAbortsIt() {
    assertThat(isStaged(abandoned)).isTrue();

    fixture.runCommand("adopt abort " + abandoned.id()).requireSuccess();

    Polling.requireWithin(TIMEOUT, "the rowsets to be discarded", () -> !isStaged(abandoned));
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
        fixture.runCommandWithConfig(configFile, "export --allow-stale --output " + outputFile),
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
    fixture.replaceCoordinators();

    fixture
        .runCommand("adopt fence --manifest " + fixture.resolveFile("first.jsonl"))
        .requireSuccess();
    fixture
        .runCommand("adopt run --manifest " + fixture.resolveFile("first.jsonl"))
        .requireSuccess();

    // Only the header differs, in the next ids.
    assertThat(exportManifest("second.jsonl").lines().skip(1))
        .containsExactlyElementsOf(firstExport.lines().skip(1).toList());
    verifyRows();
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

  private LegacyTable createLoadedTable(String name, KeyModel model) {
    LegacyTable table = legacy.createTable(name, model, 3, 4);
    assertThat(legacy.loadRows(table, name + "-first", fixture.createRows(table, 40), ALL_NODES))
        .isTrue();
    assertThat(
            legacy.loadRows(
                table,
                name + "-second",
                fixture.createRows(table, 40),
                Predicate.not(legacy.getNode(LAGGING_NODE_INDEX)::equals)))
        .isTrue();
    expectedRows.put(
        name, Collections.synchronizedList(new ArrayList<>(legacy.queryRows(table, ALL_NODES))));
    return table;
  }

  private void leaveUnfinishedTransactions() {
    for (String label : List.of("half-published", "unpublished")) {
      List<LegacyRow> rows = fixture.createRows(events, 10);
      LegacyTransaction transaction = fixture.stageRows(events, label, rows);
      legacy.commitTransaction(transaction);
      expectedRows.get("events").addAll(rows);
      if (label.equals("half-published")) {
        legacy.publishVersions(transaction, transaction.partitions(), legacy.getNode(1)::equals);
      }
    }
    precommittedRows = fixture.createRows(events, 10);
    precommitted = fixture.stageRows(events, "precommitted", precommittedRows);
    legacy.precommitTransaction(precommitted);
    abandoned = fixture.stageRows(events, "abandoned", fixture.createRows(events, 10));
  }

  private void sendLegacyOrders() {
    legacy.sendHeartbeats();
    List<LegacyRow> busyRows = expectedRows.get("busy");
    List<LegacyRow> rows =
        List.of(new LegacyRow(0, busyRows.size(), 1), new LegacyRow(1, busyRows.size(), 2));
    // The export must not fall between the staging and the commit.
    synchronized (fixture.legacy) {
      LegacyTransaction transaction =
          legacy.beginTransaction(busy, "busy-" + busyRows.size(), rows);
      if (legacy.stageRows(transaction, rows, ALL_NODES)) {
        legacy.commitTransaction(transaction);
        busyRows.addAll(rows);
        legacy.publishVersions(transaction, transaction.partitions(), ALL_NODES);
      }
    }
  }

  private void verifyRows() {
    expectedRows.forEach(
        (table, rows) -> assertThat(fixture.queryRows(table)).as(table).isEqualTo(sortRows(rows)));
  }

  private String exportManifest(String fileName) {
    fixture.runCommand("export --output " + fixture.resolveFile(fileName)).requireSuccess();
    return contentOf(fixture.resolveFile(fileName).toFile(), UTF_8);
  }

  private List<Long> fetchChangeSequences() {
    return IntStream.range(0, DOWN_NODE_INDEX)
        .mapToObj(index -> fixture.fetchReplicas(index).getChangeSequence())
        .toList();
  }

  private boolean isStaged(LegacyTransaction transaction) {
    return fixture.fetchReplicas(1).getGetReplicas().getReplicasList().stream()
        .anyMatch(replica -> replica.getStagedTxnIdsList().contains(transaction.id()));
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
}
