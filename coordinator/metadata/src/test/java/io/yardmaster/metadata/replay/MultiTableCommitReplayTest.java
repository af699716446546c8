package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.metadata.history.LabelLineageResolver;
import io.yardmaster.metadata.history.LabelRowState;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.PartitionWrite;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One transaction that writes to the tables {@code events} and {@code lines}. */
class MultiTableCommitReplayTest extends ReplayTestBase {
  private long linesId;

  @BeforeEach
  void createSecondTable() {
    linesId = createTable("lines").getObjectId();
  }

  @Test
  void makesAllTablesVisibleInOneRecord() {
    long txnId = commit(newCommitOfBothTables("order")).getTxnId();
    assertThat(List.of(getPartition("p10"), getLinesPartition()))
        .allMatch(
            partition -> partition.committedVersion() == 2 && partition.visibleVersion() == 1);
    assertThat(UnfinishedWrite.streamInPartition(image, getLinesPartition())).hasSize(1);

    JournalEntry.Builder entry = JournalEntry.newBuilder().setFormatVersion(FeatureLevel.HIGHEST);
    entry
        .addRecordsBuilder()
        .getVisibleBuilder()
        .setTxnId(txnId)
        .setObservedJournalIndex(image.journalIndex());
    AppliedEntry applied =
        JournalReplay.applyEntry(image, store, image.journalIndex() + 1, 1, entry.build());

    assertThat(applied.versionChanges())
        .extracting(change -> change.after().tableId())
        .containsExactly(tableId, linesId);
    assertThat(applied.versionChanges()).allMatch(change -> change.version() == 2);
  }

  @Test
  void commitsNothingIfOneTableWasDropped() {
    Commit.Builder commit = newCommitOfBothTables("order");
    dropTable(linesId, /* force= */ false);

    assertThat(commit(commit).getAbortCause()).isEqualTo(AbortCause.TARGET_DROPPED);
    assertThat(getPartition("p10").committedVersion()).isEqualTo(1);
  }

  @Test
  void refusesUnlistedTableRepeatedTableAndPrecommit() {
    assertThat(commit(newCommitOfBothTables("a").clearOtherTableIds()).getAbortCause())
        .isEqualTo(AbortCause.TARGET_DROPPED);
    assertThat(commit(newCommitOfBothTables("b").addOtherTableIds(tableId)).getAbortReason())
        .contains("not distinct");
    assertThat(commit(newCommitOfBothTables("c").setPrecommitTimeoutMillis(1)).getAbortReason())
        .contains("two-phase");
  }

  @Test
  void deletionInSecondTableConflictsWithPrecommittedUpdate() {
    Commit.Builder update =
        newCommit(getLinesPartition(), "update", 1, 2, 3).setPrecommitTimeoutMillis(1);
    update.getPartitionsBuilder(0).setKeysReadIndex(image.journalIndex());
    commit(update);
    Commit.Builder deletion = newCommitOfBothTables("deletion");
    deletion.getPartitionsBuilder(1).setDeletesKeys(true);

    assertThat(commit(deletion).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
  }

  @Test
  void updateConflictsWithUnpublishedDeletionInSecondTable() {
    Commit.Builder deletion = newCommitOfBothTables("deletion");
    deletion.getPartitionsBuilder(1).setDeletesKeys(true);
    commit(deletion);
    Commit.Builder update = newCommit(getLinesPartition(), "update", 1, 2, 3);
    update.getPartitionsBuilder(0).setKeysReadIndex(image.journalIndex());

    assertThat(commit(update).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
  }

  @Test
  void labelAnswersForEachTableByItsOwnPartitions() {
    markVisible(commit(newCommitOfBothTables("order")).getTxnId(), image.journalIndex());
    long otherId = createTable("other").getObjectId();
    assertThat(getRowState("order", linesId)).isEqualTo(LabelRowState.PRESENT);
    assertThat(getRowState("order", otherId)).isEqualTo(LabelRowState.OTHER_TABLE);

    execute(
        Command.newBuilder()
            .setTruncate(Command.Truncate.newBuilder().setTableId(linesId).setForce(true)),
        2);

    assertThat(getRowState("order", linesId)).isEqualTo(LabelRowState.REMOVED);
    assertThat(getRowState("order", tableId)).isEqualTo(LabelRowState.PRESENT);
  }

  @Test
  void tableThatReplacesATruncatedOneReportsTheRemoval() {
    markVisible(commit(newCommitOfBothTables("order")).getTxnId(), image.journalIndex());
    execute(Command.newBuilder().setTruncate(Command.Truncate.newBuilder().setTableId(linesId)), 2);

    execute(
        Command.newBuilder()
            .setSwapTables(
                Command.SwapTables.newBuilder().setTableId(linesId).setOtherTableId(tableId)));

    assertThat(getRowState("order", tableId)).isEqualTo(LabelRowState.POSSIBLY_REMOVED);
    assertThat(getRowState("order", linesId)).isEqualTo(LabelRowState.REMOVED);
  }

  @Test
  void labelOfGroupAnswersOnlyForTablesOfItsLoad() {
    Commit.Builder commit = newCommitOfBothTables("line");
    commit.getLabelsBuilder(0).addPartitionIds(getLinesPartition().id());
    commit(commit);

    assertThat(getRowState("line", linesId)).isEqualTo(LabelRowState.PRESENT);
    assertThat(getRowState("line", tableId)).isEqualTo(LabelRowState.OTHER_TABLE);
  }

  @Test
  void keepsAndExportsLabelUntilItsLastTableIsPurged() {
    markVisible(commit(newCommitOfBothTables("order")).getTxnId(), image.journalIndex());
    ExportedLabel exported = exportLabels().getFirst();
    assertThat(exported.getTableId()).isEqualTo(tableId);
    assertThat(exported.getReplacedTableIdsList()).containsExactly(linesId);
    Command.Builder release =
        Command.newBuilder()
            .setReleaseLabels(Command.ReleaseLabels.newBuilder().setDatabase("freight"));

    dropTable(tableId, /* force= */ true);
    execute(release);
    assertThat(exportLabels()).extracting(ExportedLabel::getTableId).containsExactly(linesId);

    dropTable(linesId, /* force= */ true);
    execute(release);
    assertThat(exportLabels()).isEmpty();
  }

  private List<ExportedLabel> exportLabels() {
    return getTransactionStore(image).streamLabelsAfter(databaseId, "").toList();
  }

  private void dropTable(long droppedId, boolean force) {
    execute(
        Command.newBuilder()
            .setDropTable(Command.DropTable.newBuilder().setTableId(droppedId).setForce(force)));
  }

  private LabelRowState getRowState(String label, long loadedId) {
    TransactionStore transactions = getTransactionStore(image);
    LabelStatus status = transactions.findLabel(databaseId, label).orElseThrow();
    return transactions.getLabelRowState(
        LabelLineageResolver.restrictToLabel(
            transactions.getTransaction(status.getTxnId()), status),
        image.catalog().getTable(loadedId));
  }

  private Partition getLinesPartition() {
    return image.getPartition(image.catalog().getTable(linesId).getPartition("p10").id());
  }

  private Commit.Builder newCommitOfBothTables(String label) {
    return newCommit(label, 1, 2, 3)
        .addOtherTableIds(linesId)
        .addPartitions(
            PartitionWrite.newBuilder().setPartitionId(getLinesPartition().id()).setRowCount(7));
  }
}
