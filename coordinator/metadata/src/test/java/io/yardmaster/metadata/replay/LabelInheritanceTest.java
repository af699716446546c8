package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.LabelLineageResolver;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.ReplicasCreated;
import io.yardmaster.metadata.proto.Staging;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.pcollections.PSortedMap;

/** Which table answers for a label after replacements (S7). */
class LabelInheritanceTest extends ReplayTestBase {
  @Override
  int getInitialFeatureLevel() {
    return 2;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keepsLabelAfterPredecessorReplacesThirdTable(int levelOfSwaps) {
    assertLabelSurvivesRelease(levelOfSwaps, /* levelOfRelease= */ 3);
  }

  @Test
  @ExpectedToFail(
      value = "JOURNAL-6: at level 2, CLEAN LABEL releases an inherited label whose rows are live",
      withExceptions = AssertionError.class)
  void keepsInheritedLabelAfterReleaseAtLevelTwo() {
    assertLabelSurvivesRelease(/* levelOfSwaps= */ 2, /* levelOfRelease= */ 2);
  }

  private void assertLabelSurvivesRelease(int levelOfSwaps, int levelOfRelease) {
    raiseFeatureLevel(levelOfSwaps);
    rebuildTable("first");
    TransactionStatus load = loadTable("events");
    rebuildTable("second");
    createTable("archive");
    swapTables("archive", "second");
    assertThat(getPresence(load, "events")).isEqualTo("PRESENT");

    raiseFeatureLevel(levelOfRelease);
    for (String name : List.of("first", "second", "archive")) {
      dropTable(name, /* force= */ true);
    }
    execute(
        Command.newBuilder()
            .setReleaseLabels(Command.ReleaseLabels.newBuilder().setDatabase("freight")));

    assertExportedTable("events");
  }

  @Test
  void sharedStagingTableCarriesNoLabelToSecondTable() {
    raiseFeatureLevel(3);
    assertSharedStagingTableCarriesNoLabel();
  }

  @Test
  @ExpectedToFail(
      value = "LEADS-2: at level 2, a shared staging table carries a label to a second table",
      withExceptions = AssertionError.class)
  void sharedStagingTableCarriesNoLabelToSecondTableAtLevelTwo() {
    raiseFeatureLevel(2);
    assertSharedStagingTableCarriesNoLabel();
  }

  private void assertSharedStagingTableCarriesNoLabel() {
    TransactionStatus load = loadTable("events");
    rebuildTable("staging");
    createTable("west");
    swapTables("west", "staging");

    assertThat(getPresence(load, "events")).isEqualTo("PRESENT");
    assertThat(getPresence(load, "west")).isEqualTo("OTHER_TABLE");
    assertThat(getPresence(load, "staging")).isEqualTo("OTHER_TABLE");
    assertExportedTable("events");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void loadIntoStagingTableFollowsItsRows(int level) {
    raiseFeatureLevel(level);
    createTable("staging");
    TransactionStatus load = loadTable("staging");
    truncateTable("events");
    swapTables("events", "staging");
    assertThat(getPresence(load, "events")).isEqualTo("PRESENT");

    rebuildTable("next");

    assertThat(getPresence(load, "events")).isEqualTo("PRESENT");
  }

  @Test
  void labelSurvivesAlternatingTables() {
    raiseFeatureLevel(3);
    TransactionStatus load = loadTable("events");
    createTable("staging");
    for (int i = 0; i < 4; i++) {
      Partition copy = image.getPartition(getTable("staging").getPartition("p10").id());
      commit(newCommit(copy, "copy", 1, 2, 3).clearLabels());
      swapTables("events", "staging");
      truncateTable("staging");

      assertThat(getPresence(load, "events")).isEqualTo("PRESENT");
      assertExportedTable("events");
    }
  }

  @Test
  void reportsRemovalAfterTruncatedTableIsSwappedBack() {
    raiseFeatureLevel(3);
    TransactionStatus load = loadTable("events");
    createTable("staging");
    swapTables("staging", "events");
    truncateTable("staging");

    swapTables("events", "staging");

    assertThat(getPresence(load, "events")).isEqualTo("POSSIBLY_REMOVED");
  }

  @Test
  void exportReadsTruncatedPartitionOnceForAllLabels() {
    raiseFeatureLevel(3);
    for (int index = 0; index < 20; index++) {
      markVisible(commit(newCommit("batch" + index, 1, 2, 3)).getTxnId(), image.journalIndex());
    }
    createTable("staging");
    swapTables("staging", "events");
    truncateTable("staging");
    swapTables("events", "staging");
    Long partitionId = getTable("events").getPartition("p10").id();
    AtomicInteger readCount = new AtomicInteger();
    @SuppressWarnings("unchecked")
    PSortedMap<Long, Partition> partitions =
        Reflection.newProxy(
            PSortedMap.class,
            (_, method, arguments) -> {
              if (method.getName().equals("get") && partitionId.equals(arguments[0])) {
                readCount.incrementAndGet();
              }
              return method.invoke(image.partitions(), arguments);
            });
    MetadataImage countingImage =
        new MetadataImage(
            image.journalIndex(),
            image.cluster(),
            image.nodes(),
            image.catalog(),
            image.accounts(),
            partitions,
            image.unfinishedTransactions(),
            image.idBlocks());

    assertThat(getTransactionStore(countingImage).streamLabelsAfter(databaseId, "")).hasSize(20);
    assertThat(readCount).hasValue(1);
  }

  @Test
  void exportsRemovalOfLoadTruncatedBeforeSwap() {
    raiseFeatureLevel(3);
    createTable("staging");
    var _ = loadTable("staging");
    truncateTable("staging");
    swapTables("events", "staging");

    assertThat(getTransactionStore(image).streamLabelsAfter(databaseId, ""))
        .map(ExportedLabel::getPossiblyRemoved)
        .containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void exportsRemovalOfPartition(int levelOfRemoval) {
    raiseFeatureLevel(levelOfRemoval);
    var _ = loadTable("events");
    truncateTable("events", "p10");
    raiseFeatureLevel(3);

    assertThat(isExportedAsRemoved()).isTrue();
  }

  @Test
  void exportsRemovalOfLoadThatIsNotYetVisible() {
    raiseFeatureLevel(3);
    Partition partition = image.getPartition(getTable("events").getPartition("p10").id());
    var _ = commit(newCommit(partition, "batch", 1, 2, 3));
    assertThat(isExportedAsRemoved()).isFalse();

    truncateTable("events");

    assertThat(isExportedAsRemoved()).isTrue();
  }

  @Test
  void importedLoadMayBeInAnyRemovedPartition() {
    raiseFeatureLevel(3);
    TransactionStatus imported =
        TransactionStatus.newBuilder().setTxnId(1).setTableId(getTable("events").id()).build();
    TransactionStatus empty = imported.toBuilder().setJournalIndex(image.journalIndex()).build();
    assertThat(getPresence(imported, "events")).isEqualTo("PRESENT");

    truncateTable("events", "p10");

    assertThat(getPresence(imported, "events")).isEqualTo("POSSIBLY_REMOVED");
    assertThat(getPresence(empty, "events")).isEqualTo("PRESENT");
  }

  private boolean isExportedAsRemoved() {
    return getTransactionStore(image)
        .streamLabelsAfter(databaseId, "")
        .toList()
        .getFirst()
        .getPossiblyRemoved();
  }

  @Test
  void truncationSurvivesReplacement() {
    raiseFeatureLevel(3);
    TransactionStatus load = loadTable("events");
    truncateTable("events");
    rebuildTable("staging");

    assertThat(getPresence(load, "events")).isEqualTo("REMOVED");
  }

  @Test
  void reportsTruncatedPartitionAfterReplacement() {
    raiseFeatureLevel(3);
    TransactionStatus load = loadTable("events");
    rebuildTable("staging");
    truncateTable("events", "p10");

    assertThat(getPresence(load, "events")).isEqualTo("POSSIBLY_REMOVED");
  }

  @Test
  void overwrittenPartitionKeepsItsLabelsUntilTruncation() {
    raiseFeatureLevel(3);
    assertOverwrittenPartitionKeepsItsLabels();
  }

  @Test
  @ExpectedToFail(
      value = "LEADS-5: at level 2, the labels of an overwritten partition count as removed",
      withExceptions = AssertionError.class)
  void overwrittenPartitionKeepsItsLabelsUntilTruncationAtLevelTwo() {
    raiseFeatureLevel(2);
    assertOverwrittenPartitionKeepsItsLabels();
  }

  private void assertOverwrittenPartitionKeepsItsLabels() {
    TransactionStatus load = loadTable("events");
    overwritePartition("events");

    assertThat(getPresence(load, "events")).isEqualTo("PRESENT");

    truncateTable("events");

    assertThat(getPresence(load, "events")).isEqualTo("REMOVED");
  }

  @Test
  void labelOfSharedTransactionFollowsItsOwnPartitions() {
    raiseFeatureLevel(3);
    assertLabelsFollowTheirOwnPartitions();
  }

  @Test
  @ExpectedToFail(
      value = "HISTORY-7: at level 2, a label has the partitions of its whole transaction",
      withExceptions = AssertionError.class)
  void labelOfSharedTransactionFollowsItsOwnPartitionsAtLevelTwo() {
    raiseFeatureLevel(2);
    assertLabelsFollowTheirOwnPartitions();
  }

  private void assertLabelsFollowTheirOwnPartitions() {
    Command.Builder addition = Command.newBuilder();
    addition.getAddPartitionsBuilder().setTableId(tableId).addPartitions(defineLessThan(90));
    long partitionId = execute(addition, 1).getPartitionIds(0);
    apply(
        JournalRecord.newBuilder()
            .setReplicasCreated(ReplicasCreated.newBuilder().addPartitionIds(partitionId)));
    Commit.Builder group = newCommit("wide", 1, 2, 3);
    group.addPartitionsBuilder().setPartitionId(partitionId);
    group.addLabelsBuilder().setLabel("kept").addPartitionIds(partitionId);
    group.addLabelsBuilder().setLabel("removed").addPartitionIds(getPartition("p10").id());
    TransactionStatus transaction = commit(group);
    truncateTable("events", "p10");

    assertThat(getTransactionStore(image).streamLabels(databaseId, ""))
        .map(
            label ->
                getPresence(LabelLineageResolver.restrictToLabel(transaction, label), "events"))
        .containsExactly("PRESENT", "REMOVED", "PARTLY_REMOVED");
  }

  @Test
  void truncationOfReplacedTableKeepsOverwrittenLoadOfStagingTable() {
    raiseFeatureLevel(3);
    createTable("staging");
    TransactionStatus load = loadTable("staging");
    overwritePartition("staging");
    truncateTable("events");
    swapTables("events", "staging");

    assertThat(getPresence(load, "events")).isEqualTo("PRESENT");
  }

  @Test
  void recoveryOfAllPartitionsUndoesTruncation() {
    raiseFeatureLevel(3);
    TransactionStatus load = loadTable("events");
    truncateTable("events");

    recoverPartition("p10");
    rebuildTable("staging");

    assertThat(getPresence(load, "events")).isEqualTo("PRESENT");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partialRecoveryEndsTheCertaintyOfTruncation(boolean purgesOtherPartition) {
    raiseFeatureLevel(3);
    Command.Builder addition = Command.newBuilder();
    addition.getAddPartitionsBuilder().setTableId(tableId).addPartitions(defineLessThan(90));
    long recoveredId = execute(addition, 1).getPartitionIds(0);
    apply(
        JournalRecord.newBuilder()
            .setReplicasCreated(ReplicasCreated.newBuilder().addPartitionIds(recoveredId)));
    commit(newCommit(image.getPartition(recoveredId), "other", 1, 2, 3));
    TransactionStatus load = loadTable("events");
    truncateTable("events");
    if (purgesOtherPartition) {
      long partitionId = load.getPartitions(0).getPartitionId();
      apply(JournalRecord.newBuilder().setPurge(image.catalog().recycleBin().get(partitionId)));
    }

    recoverPartition("p90");
    rebuildTable("staging");

    assertThat(getPresence(load, "events")).isEqualTo("POSSIBLY_REMOVED");
  }

  @Test
  void recoveryKeepsTruncationOfPredecessor() {
    raiseFeatureLevel(3);
    TransactionStatus load = loadTable("events");
    truncateTable("events");
    rebuildTable("staging");
    commit(
        newCommit(
            image.getPartition(getTable("events").getPartition("p10").id()), "other", 1, 2, 3));
    truncateTable("events");

    recoverPartition("p10");

    assertThat(getPresence(load, "events")).isEqualTo("POSSIBLY_REMOVED");
  }

  @Test
  void labelOfDroppedLineageStaysReleasedAfterLevelIsRaised() {
    createTable("archive");
    createTable("first");
    swapTables("archive", "first");
    createTable("second");
    swapTables("archive", "second");
    swapTables("events", "second");
    loadTable("events");
    for (String name : List.of("events", "first", "second")) {
      dropTable(name, /* force= */ true);
    }
    execute(
        Command.newBuilder()
            .setReleaseLabels(Command.ReleaseLabels.newBuilder().setDatabase("freight")));
    assertThat(getTransactionStore(image).findLabel(databaseId, "batch")).isEmpty();

    raiseFeatureLevel(3);

    assertThat(getTransactionStore(image).findLabel(databaseId, "batch")).isEmpty();
  }

  @Test
  void truncatedLoadOfStagingTableStaysRemovedAcrossSwaps() {
    raiseFeatureLevel(3);
    createTable("staging");
    TransactionStatus load = loadTable("staging");

    for (int i = 0; i < 3; i++) {
      truncateTable("staging");
      swapTables("events", "staging");

      assertThat(getPresence(load, "events")).isEqualTo("REMOVED");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "events, events, staging",
    "events, staging, events",
    "staging, events, staging",
    "staging, staging, events"
  })
  void undoneSwapRestoresLoadAfterTruncationOfOtherTable(
      String loadedName, String firstOperand, String secondOperand) {
    raiseFeatureLevel(3);
    createTable("staging");
    TransactionStatus load = loadTable(loadedName);
    swapTables("events", "staging");
    truncateTable(loadedName);

    swapTables(firstOperand, secondOperand);

    assertThat(getPresence(load, loadedName)).isEqualTo("PRESENT");
  }

  @Test
  void undoneSwapMayRestoreCopyOfLoad() {
    raiseFeatureLevel(3);
    TransactionStatus load = loadTable("events");
    rebuildTable("first");
    rebuildTable("second");
    truncateTable("events");

    swapTables("events", "second");

    assertThat(getPresence(load, "events")).isEqualTo("POSSIBLY_REMOVED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportsLabelForBothNamesOfSwap(boolean isReplacedAgain) {
    raiseFeatureLevel(3);
    TransactionStatus load = loadTable("events");
    createTable("rebuilt");
    swapTables("rebuilt", "events");
    if (isReplacedAgain) {
      createTable("next");
      swapTables("rebuilt", "next");
    }

    ExportedLabel label =
        getTransactionStore(image).streamLabelsAfter(databaseId, "").toList().getFirst();

    assertThat(label.getTableId()).isEqualTo(getTable("rebuilt").id());
    assertThat(label.getReplacedTableIdsList())
        .isEqualTo(
            isReplacedAgain
                ? List.of(getTable("events").id(), load.getTableId())
                : List.of(getTable("events").id()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportsLabelForRecycledSuccessor(boolean isLoadedTablePurged) {
    raiseFeatureLevel(3);
    TransactionStatus load = loadTable("events");
    rebuildTable("staging");
    long successorId = getTable("events").id();
    dropTable("events", /* force= */ false);
    if (isLoadedTablePurged) {
      dropTable("staging", /* force= */ true);
    }

    assertThat(listExportedTableIds())
        .isEqualTo(
            isLoadedTablePurged ? List.of(successorId) : List.of(load.getTableId(), successorId));
  }

  @Test
  void exportsNoLabelForTableReplacedBeforeLoad() {
    raiseFeatureLevel(3);
    rebuildTable("first");
    replaceAndRecycleTable();
    TransactionStatus load = loadTable("events");
    assertThat(listExportedTableIds()).containsExactly(load.getTableId());

    dropTable("events", /* force= */ true);

    assertThat(listExportedTableIds()).containsExactly(load.getTableId());
  }

  @Test
  void exportsBoundedNumberOfRecycledSuccessors() {
    raiseFeatureLevel(3);
    TransactionStatus load = loadTable("events");
    for (int i = 0; i < 20; i++) {
      replaceAndRecycleTable();
    }
    long previousId = getTable("events").id();
    replaceAndRecycleTable();

    assertThat(listExportedTableIds())
        .hasSize(10)
        .startsWith(getTable("events").id(), previousId)
        .endsWith(load.getTableId());
  }

  @Test
  @ExpectedToFail(
      value = "OPERATOR-32: an export omits the labels of older recycled copies of a table",
      withExceptions = AssertionError.class)
  void exportsLabelForEveryRecycledSuccessor() {
    raiseFeatureLevel(3);
    var _ = loadTable("events");
    replaceAndRecycleTable();
    long firstCopyId = getTable("events").id();
    for (int i = 0; i < 9; i++) {
      replaceAndRecycleTable();
    }

    assertThat(listExportedTableIds()).contains(firstCopyId);
  }

  private void replaceAndRecycleTable() {
    createTable("second");
    execute(
        Command.newBuilder()
            .setSwapTables(
                Command.SwapTables.newBuilder()
                    .setTableId(getTable("events").id())
                    .setOtherTableId(getTable("second").id())
                    .setDropTable(true)));
  }

  private List<Long> listExportedTableIds() {
    ExportedLabel label =
        getTransactionStore(image).streamLabelsAfter(databaseId, "").toList().getFirst();
    return Stream.concat(Stream.of(label.getTableId()), label.getReplacedTableIdsList().stream())
        .toList();
  }

  private void dropTable(String name, boolean force) {
    execute(
        Command.newBuilder()
            .setDropTable(
                Command.DropTable.newBuilder().setTableId(getTable(name).id()).setForce(force)));
  }

  private void recoverPartition(String name) {
    Command.Recover.Builder recovery =
        Command.Recover.newBuilder()
            .setKind(RecycledObject.Kind.PARTITION)
            .setParentId(getTable("events").id())
            .setName(name);
    assertThat(execute(Command.newBuilder().setRecover(recovery)).getErrorMessage()).isEmpty();
  }

  private void overwritePartition(String tableName) {
    Table table = getTable(tableName);
    Command.Builder addition = Command.newBuilder();
    addition
        .getAddPartitionsBuilder()
        .setTableId(table.id())
        .addPartitions(defineLessThan(10).setName("copy").setStaging(Staging.getDefaultInstance()));
    Command.ReplacePartitions.Builder replacement =
        Command.ReplacePartitions.newBuilder().setTableId(table.id());
    replacement.addRemovalsBuilder().setPartitionId(table.getPartition("p10").id());
    replacement
        .addAdditionsBuilder()
        .setPartitionId(execute(addition, 1).getPartitionIds(0))
        .setNewName("p10");
    assertThat(execute(Command.newBuilder().setReplacePartitions(replacement)).getErrorCode())
        .isEmpty();
  }

  private TransactionStatus loadTable(String name) {
    Partition partition = image.getPartition(getTable(name).getPartition("p10").id());
    TransactionStatus load = commit(newCommit(partition, "batch", 1, 2, 3));
    markVisible(load.getTxnId(), image.journalIndex());
    return load;
  }

  private void rebuildTable(String stagingName) {
    createTable(stagingName);
    swapTables("events", stagingName);
  }

  private void swapTables(String name, String otherName) {
    execute(
        Command.newBuilder()
            .setSwapTables(
                Command.SwapTables.newBuilder()
                    .setTableId(getTable(name).id())
                    .setOtherTableId(getTable(otherName).id())));
  }

  private void truncateTable(String name, String... partitionNames) {
    Command.Truncate.Builder truncate =
        Command.Truncate.newBuilder()
            .setTableId(getTable(name).id())
            .addAllPartitionNames(List.of(partitionNames));
    execute(
        Command.newBuilder().setTruncate(truncate),
        getTable(name).selectPartitions(List.of(partitionNames)).size());
  }

  private void assertExportedTable(String name) {
    assertThat(getTransactionStore(image).streamLabelsAfter(databaseId, ""))
        .map(ExportedLabel::getTableId)
        .containsExactly(getTable(name).id());
  }

  private String getPresence(TransactionStatus load, String name) {
    return getTransactionStore(image).getLabelRowState(load, getTable(name)).name();
  }

  private Table getTable(String name) {
    return image.catalog().getTable("freight", name);
  }
}
