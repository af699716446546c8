package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.TIMEOUT;
import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static io.yardmaster.adoption.CutOverFixture.sortRows;
import static io.yardmaster.adoption.legacy.LegacyCoordinator.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.adoption.legacy.LegacyCoordinator;
import io.yardmaster.adoption.legacy.LegacyNode;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.adoption.legacy.LegacyTable;
import io.yardmaster.adoption.legacy.LegacyTransaction;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Recovers, from an outdated manifest, one table for each state that a crash can leave a load in.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RecoveryTest {
  private final Map<String, LegacyTable> tables = new TreeMap<>();
  private final Map<String, List<LegacyRow>> expectedRows = new TreeMap<>();
  private CutOverFixture fixture;
  private LegacyCoordinator legacy;
  private Predicate<LegacyNode> isFirstNode;
  private String manifestOption;

  @BeforeAll
  void crashAfterBackup() throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3));
    legacy = fixture.legacy;
    isFirstNode = legacy.getNode(0)::equals;
    Stream.of(
            "one_node",
            "one_partition",
            "gap",
            "unpublished",
            "merged",
            "two_phase",
            "dropped",
            "unordered")
        .forEach(this::createTable);
    LegacyTransaction committedLater =
        precommitRows("committed-later", createExpectedRows("two_phase"));
    precommitRows("still-prepared", fixture.createRows(tables.get("two_phase"), 5));
    // An aborted transaction leaves nothing on the nodes.
    legacy.precommitTransaction(
        legacy.beginTransaction(
            tables.get("two_phase"), "aborted-later", List.of(new LegacyRow(0, 1, 1))));
    LegacyTable upserts = legacy.createTable("upserts", KeyModel.UNIQUE, 2, 2);
    legacy.exportManifest(fixture.resolveFile("backup.jsonl"));
    manifestOption = " --manifest " + fixture.resolveFile("backup.jsonl");

    legacy.commitTransaction(committedLater);
    legacy.publishVersions(committedLater, committedLater.partitions(), ALL_NODES);
    LegacyTransaction onOneNode = commitRows("one_node", createExpectedRows("one_node"));
    legacy.publishVersions(onOneNode, onOneNode.partitions(), isFirstNode);
    LegacyTransaction inOnePartition =
        commitRows("one_partition", createExpectedRows("one_partition"));
    legacy.publishVersions(inOnePartition, inOnePartition.partitions().subList(0, 1), isFirstNode);
    commitRows("unpublished", fixture.createRows(tables.get("unpublished"), 5));
    commitRows("gap", fixture.createRows(tables.get("gap"), 5));
    LegacyTransaction afterGap = commitRows("gap", createExpectedRows("gap"));
    legacy.publishVersions(afterGap, afterGap.partitions(), isFirstNode);
    for (int amount = 1; amount <= 2; amount++) {
      LegacyTransaction upsert =
          fixture.stageRows(
              upserts,
              "upsert-" + amount,
              List.of(new LegacyRow(0, 1, amount), new LegacyRow(1, 1, amount)));
      legacy.commitTransaction(upsert);
      legacy.publishVersions(upsert, upsert.partitions().subList(0, amount), isFirstNode);
      LegacyTransaction unordered = commitRows("unordered", createExpectedRows("unordered"));
      legacy.publishVersions(unordered, unordered.partitions().subList(0, 1), isFirstNode);
    }

    leaveStagedCopyOfMergedTransaction();
    tables.get("dropped").partitions().forEach(legacy::dropReplicas);
    expectedRows.get("dropped").clear();
    fixture.runCommand("adopt fence" + manifestOption).requireSuccess();
  }

  @AfterAll
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  @Order(1)
  void refusesTheOutdatedManifestUnlessToldToRecover() {
    assertRefused(fixture.runCommand("adopt run" + manifestOption), "ERROR UNEXPLAINED_VERSION");
    assertRefused(
        fixture.runCommand("adopt run --recover" + manifestOption), "Found 2 DROPPED_PARTITION;");
  }

  @Test
  @Order(1)
  void reportsLostCommitsAndLoadsOfUnknownOrder() {
    assertThat(fixture.runCommand("adopt check --recover" + manifestOption).output())
        .containsPattern("NOTICE LOST_COMMIT.*'gap'")
        .containsPattern("NOTICE UNLISTED_TRANSACTION.*'unpublished'")
        .containsPattern("NOTICE REORDERED_LOADS.*'unordered'")
        .doesNotContainPattern("(LOST_COMMIT|REORDERED_LOADS).*'(upserts|one_partition|merged)'");
  }

  @Test
  @Order(4)
  void halfPublishedLoadTakesTheOnlyVersionThatItCanHaveHad() {
    assertThat(fixture.queryRows("upserts"))
        .containsExactly(new LegacyRow(0, 1, 2), new LegacyRow(1, 1, 2));
  }

  @Test
  @Order(2)
  void refusesToGuessWhatOnlyAnUnreachedNodeCanTell() {
    Member node = fixture.cluster.getNodes().getLast();
    fixture.cluster.getProcess(node).kill();

    ProgramResult result =
        fixture.runCommand("adopt run --recover --accept DROPPED_PARTITION" + manifestOption);
    fixture.cluster.startMember(node);
    Polling.requireWithin(
        TIMEOUT,
        "the node to return",
        () -> fixture.runCommand("adopt fence --node " + node.address()).exitCode() == 0);

    assertRefused(result, "Found 1 AMBIGUOUS_TRANSACTION;");
  }

  @Test
  @Order(3)
  void interruptedRecoveryCanBeRunAgain() {
    String command = "adopt run --recover --accept DROPPED_PARTITION" + manifestOption;
    assertRefused(fixture.interruptCommand(command, "Completing transactions"), "Interrupted");
    assertRefused(fixture.interruptCommand(command, "Importing the catalog"), "Interrupted");

    assertThat(fixture.runCommand(command).requireSuccess())
        .contains("label=aborted-later becomes free");
  }

  @Test
  @Order(4)
  void everyLoadIsWhollyPresentOrWhollyAbsent() {
    for (String table : tables.keySet()) {
      assertThat(fixture.queryRows(table)).as(table).isEqualTo(sortRows(expectedRows.get(table)));
      assertStatus(fixture.loadRows(table, table + "-after", createExpectedRows(table)), "Success");
      assertThat(fixture.queryRows(table)).as(table).isEqualTo(sortRows(expectedRows.get(table)));
    }
    fixture.verifyRepair();
  }

  @Test
  @Order(4)
  void retryLearnsThatRecoveryEmptiedAPartitionOfItsTable() {
    assertThat(retryLoad("dropped")).contains("may have removed its rows");
    assertThat(retryLoad("gap")).contains("gap-before").doesNotContain("removed");
  }

  private String retryLoad(String table) {
    return fixture
        .loadRows(table, table + "-before", List.of(new LegacyRow(0, 1, 1)))
        .path("Message")
        .asText();
  }

  @ParameterizedTest
  @CsvSource({"committed-later, VISIBLE", "still-prepared, PRECOMMITTED", "aborted-later, UNKNOWN"})
  @Order(5)
  void precommittedLabelsFollowTheNodes(String label, String expectedState) {
    assertThat(fixture.getClient().fetchLoadState("freight", label)).isEqualTo(expectedState);
  }

  /**
   * The first node misses the publish of a load that the others then merge in the first partition.
   * Its txn_id still shows in the second one, and publishing it again would duplicate its rows.
   */
  private void leaveStagedCopyOfMergedTransaction() {
    LegacyTable table = tables.get("merged");
    legacy.publishVersions(
        commitRows("merged", createExpectedRows("merged")),
        table.partitions(),
        isFirstNode.negate());
    for (int index = 0; index < 6; index++) {
      legacy.loadRows(table, "merged-" + index, createExpectedRows("merged"), ALL_NODES);
    }
    legacy.raiseCompactionLimits(table.partitions().subList(0, 1));
    Polling.requireWithin(
        TIMEOUT,
        "the merge",
        () ->
            Stream.of(1, 2)
                .flatMap(
                    index ->
                        fixture.fetchReplicas(index).getGetReplicas().getReplicasList().stream())
                .filter(replica -> replica.getPartitionId() == table.partitions().getFirst().id())
                .allMatch(replica -> replica.getRowsetCount() < 5));
  }

  private void createTable(String name) {
    tables.put(name, legacy.createTable(name, KeyModel.DUPLICATE, 2, 2));
    expectedRows.put(name, new ArrayList<>());
    legacy.loadRows(tables.get(name), name + "-before", createExpectedRows(name), ALL_NODES);
  }

  private List<LegacyRow> createExpectedRows(String table) {
    List<LegacyRow> rows = fixture.createRows(tables.get(table), 10);
    expectedRows.get(table).addAll(rows);
    return rows;
  }

  private LegacyTransaction precommitRows(String label, List<LegacyRow> rows) {
    LegacyTransaction transaction = fixture.stageRows(tables.get("two_phase"), label, rows);
    legacy.precommitTransaction(transaction);
    return transaction;
  }

  private LegacyTransaction commitRows(String table, List<LegacyRow> rows) {
    LegacyTransaction transaction =
        fixture.stageRows(tables.get(table), table + rows.hashCode(), rows);
    legacy.commitTransaction(transaction);
    return transaction;
  }
}
