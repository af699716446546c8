package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.TIMEOUT;
import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static io.yardmaster.adoption.CutOverFixture.sortRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.TransactionVersions;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Recovers partitions with a version counter for each tablet from an outdated export. Only a txn_id
 * connects the tablets of a load there. The test pre-commits loads, and then publishes them as a
 * master would have before its crash.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TabletCounterRecoveryTest {
  private static final List<String> TABLES =
      List.of("one_tablet", "gap", "unpublished", "merged", "merged_before", "two_phase");
  private static final int BUCKET_COUNT = 16;
  private static final int ROWS_PER_LOAD = 4;
  private static final int MERGED_LOAD_COUNT = 6;

  private final ListMultimap<String, LegacyRow> expectedRows = ArrayListMultimap.create();
  private CutOverFixture fixture;
  private List<Member> nodes;
  private Path manifestFile;
  private long preparedTxnId;
  private long loadCount;

  /** A pre-committed load, with the {@code partition_id} of each of its tablets. */
  private record StagedLoad(long txnId, List<Long> storagePartitionIds) {
    StagedLoad selectTablets(Predicate<Long> filter) {
      return new StagedLoad(txnId, storagePartitionIds.stream().filter(filter).toList());
    }

    StagedLoad selectFirstTablet() {
      return selectTablets(storagePartitionIds.getFirst()::equals);
    }
  }

  @BeforeAll
  void crashAndRecover() throws IOException {
    fixture =
        new CutOverFixture(
            TestCluster.builder()
                .setCoordinatorCount(1)
                .setNodeCount(3)
                .putCoordinatorSetting("tablet_version_counters", "true")
                .putCoordinatorSetting("max_journaled_load_bytes", "1")
                .putCoordinatorSetting("max_logged_load_bytes", "0"));
    nodes = fixture.cluster.getNodes();
    manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.adoptTier();
    createTable("shared");
    assertThat(exportManifest()).contains("\"format_version\":1");
    fixture.getClient().executeSql("ALTER SYSTEM FINALIZE CUTOVER");
    TABLES.forEach(this::createTable);
    preparedTxnId = stageLoad("two_phase", ROWS_PER_LOAD, /* isExpected= */ true).txnId();
    assertThat(exportManifest()).contains("\"format_version\":4");
    fixture
        .getClient()
        .executeSql("ALTER TABLE freight.shared ADD PARTITION late VALUES [('1'), ('2'))");
    loadRows("shared", /* shift= */ 1);

    crashDuringPublishes();

    fixture.testCluster.replaceCoordinators();
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    String command = "adopt run --recover --manifest " + manifestFile;
    ProgramResult refusal = fixture.runCommand(command);
    assertRefused(refusal, "Found 1 UNKNOWN_PARTITION;");
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    editor.addUnknownPartition(refusal.output(), "[('1'), ('2'))");
    editor.writeFile(manifestFile);
    assertRefused(fixture.interruptCommand(command, "Completing transactions"), "Interrupted");
    assertRefused(fixture.interruptCommand(command, "Importing the catalog"), "Interrupted");
    fixture.runCommand(command).requireSuccess();
  }

  @AfterAll
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void everyLoadIsWhollyPresentOrWhollyAbsent() {
    assertThat(
            fixture.getClient().finishTwoPhaseLoad("freight", preparedTxnId, "commit").toString())
        .contains("commit successfully");
    for (String table : List.copyOf(expectedRows.keySet())) {
      assertThat(fixture.queryRows(table)).as(table).isEqualTo(sortRows(expectedRows.get(table)));
      loadRows(table, /* shift= */ 0);
      assertThat(fixture.queryRows(table)).as(table).isEqualTo(sortRows(expectedRows.get(table)));
    }
    fixture.verifyRepair();
  }

  @Test
  void partitionsKeepTheirLayouts() {
    Map<String, Set<String>> versionsByPartition =
        fixture.getClient().executeSql("SHOW TABLETS FROM freight.shared").stream()
            .collect(
                Collectors.groupingBy(
                    row -> row.get("PartitionName"),
                    Collectors.mapping(row -> row.get("VisibleVersion"), Collectors.toSet())));

    assertThat(versionsByPartition.get("early")).hasSize(1);
    assertThat(versionsByPartition.get("late")).containsOnly("1", "2");
  }

  @Test
  void replacesTabletsThatDivergedOnANodeThatTheAdoptionDidNotReach() throws IOException {
    createTable("diverged");
    exportManifest();
    StagedLoad unlisted = stageLoad("diverged", ROWS_PER_LOAD, /* isExpected= */ false);
    fixture.testCluster.replaceCoordinators();
    publishLoad(unlisted, 3, List.of(nodes.getLast()));
    fixture.cluster.getProcess(nodes.getLast()).kill();
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    fixture.runCommand("adopt run --manifest " + manifestFile).requireSuccess();
    loadRows("diverged", /* shift= */ 0);

    fixture.cluster.startMember(nodes.getLast());

    fixture.verifyRepair();
    assertThat(fixture.queryRows("diverged")).isEqualTo(sortRows(expectedRows.get("diverged")));
  }

  private void crashDuringPublishes() throws IOException {
    StagedLoad inOneTablet = stageLoad("one_tablet", ROWS_PER_LOAD, /* isExpected= */ true);
    stageLoad("unpublished", ROWS_PER_LOAD, /* isExpected= */ false);
    stageLoad("gap", ROWS_PER_LOAD, /* isExpected= */ false);
    StagedLoad afterGap = stageLoad("gap", ROWS_PER_LOAD, /* isExpected= */ true);
    StagedLoad merged = stageLoad("merged", ROWS_PER_LOAD, /* isExpected= */ true);
    StagedLoad afterMerge = stageLoad("merged_before", ROWS_PER_LOAD, /* isExpected= */ true);
    List<StagedLoad> successors = stageSingleRowLoads("merged");
    List<StagedLoad> predecessors = stageSingleRowLoads("merged_before");
    fixture.cluster.getCoordinators().forEach(fixture.testCluster::destroyDisk);

    publishLoad(inOneTablet.selectFirstTablet(), 3, nodes.subList(0, 1));
    publishLoad(afterGap.selectFirstTablet(), 4, nodes.subList(0, 1));
    // One tablet merges the load and keeps a staged copy, while the others still show its txn_id.
    publishLoad(merged, 3, nodes.subList(1, 3));
    publishAndMerge(successors, 4);
    // One tablet has merged other loads, and must still get this one.
    long mergedId = publishAndMerge(predecessors, 3);
    publishLoad(afterMerge.selectTablets(id -> id != mergedId), 3, nodes);
  }

  private List<StagedLoad> stageSingleRowLoads(String table) {
    return Stream.generate(() -> stageLoad(table, 1, /* isExpected= */ true))
        .limit(MERGED_LOAD_COUNT)
        .toList();
  }

  /** Returns the {@code partition_id} of the one tablet of {@code loads}. */
  private long publishAndMerge(List<StagedLoad> loads, long firstVersion) throws IOException {
    for (int index = 0; index < loads.size(); index++) {
      publishLoad(loads.get(index), firstVersion + index, nodes);
    }
    long id = Iterables.getOnlyElement(loads.getFirst().storagePartitionIds());
    Request.Builder request = Request.newBuilder();
    request
        .getSetCompactionLimitsBuilder()
        .addLimitsBuilder()
        .setPartitionId(id)
        .setVersion(firstVersion + loads.size() - 1);
    sendRequest(request, nodes);
    Polling.requireWithin(
        TIMEOUT,
        "the merge",
        () ->
            fetchReplicas()
                .filter(
                    replica ->
                        replica.getPartitionId() == id
                            && replica.getContiguousVersion() > firstVersion)
                .allMatch(replica -> replica.getRowsetCount() < 5));
    return id;
  }

  private void publishLoad(StagedLoad load, long version, List<Member> receivers)
      throws IOException {
    Request.Builder request = Request.newBuilder();
    TransactionVersions.Builder versions =
        request.getPublishVersionsBuilder().addTransactionsBuilder().setTxnId(load.txnId());
    load.storagePartitionIds()
        .forEach(id -> versions.addPartitionsBuilder().setPartitionId(id).setVersion(version));
    sendRequest(request, receivers);
  }

  private static void sendRequest(Request.Builder request, List<Member> receivers)
      throws IOException {
    for (Member node : receivers) {
      try (NodeProbe probe = new NodeProbe(node)) {
        probe.sendRead(request.setEpoch(probe.fetchNodeInfo().getEpoch()));
      }
    }
  }

  /** Returns once all replicas have staged the rows, each of which has a bucket of its own. */
  private StagedLoad stageLoad(String table, int rowCount, boolean isExpected) {
    List<LegacyRow> rows = createRows(/* shift= */ 0, rowCount);
    if (isExpected) {
      expectedRows.putAll(table, rows);
    }
    JsonNode reply = fixture.loadRows(table, Map.of("two_phase_commit", "true"), rows);
    assertStatus(reply, "Success");
    long txnId = reply.path("TxnId").asLong();
    Predicate<ReplicaInfo> hasStaged = replica -> replica.getStagedTxnIdsList().contains(txnId);
    Polling.requireWithin(
        TIMEOUT,
        "the writes",
        () -> fetchReplicas().filter(hasStaged).count() == (long) rowCount * nodes.size());
    return new StagedLoad(
        txnId,
        fetchReplicas().filter(hasStaged).map(ReplicaInfo::getPartitionId).distinct().toList());
  }

  private Stream<ReplicaInfo> fetchReplicas() {
    return IntStream.range(0, nodes.size())
        .boxed()
        .flatMap(index -> fixture.fetchReplicas(index).getGetReplicas().getReplicasList().stream());
  }

  private void createTable(String name) {
    fixture
        .getClient()
        .executeSql(
            """
        CREATE TABLE freight.%s (shift INT, parcel BIGINT, amount BIGINT) DUPLICATE KEY(shift)
        PARTITION BY RANGE(shift) (PARTITION early VALUES LESS THAN ('1'))
        DISTRIBUTED BY HASH(parcel) BUCKETS %d
        """
                .formatted(name, BUCKET_COUNT));
    loadRows(name, /* shift= */ 0);
  }

  private void loadRows(String table, int shift) {
    List<LegacyRow> rows = createRows(shift, ROWS_PER_LOAD);
    expectedRows.putAll(table, rows);
    assertStatus(fixture.loadRows(table, "load-" + loadCount, rows), "Success");
  }

  private List<LegacyRow> createRows(int shift, int rowCount) {
    long amount = ++loadCount;
    return LongStream.range(0, rowCount)
        .mapToObj(parcel -> new LegacyRow(shift, parcel, amount))
        .toList();
  }

  private String exportManifest() throws IOException {
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    return Files.readString(manifestFile);
  }
}
