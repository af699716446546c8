package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.PartitionVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionReplayTest extends ReplayTestBase {
  @Test
  void refusesUpdateOfKeysThatWereReadBeforeDeletionBecameVisible() {
    Commit.Builder deletion = newCommit("deletion", 1, 2, 3);
    deletion.getPartitionsBuilder(0).setDeletesKeys(true);
    long txnId = commit(deletion).getTxnId();
    Commit.Builder early = newCommit("early", 1, 2, 3);
    early.getPartitionsBuilder(0).setKeysReadIndex(image.journalIndex());
    markVisible(txnId, image.journalIndex());
    Commit.Builder late = newCommit("late", 1, 2, 3);
    late.getPartitionsBuilder(0).setKeysReadIndex(image.journalIndex());
    loadVisibly("upsert");

    assertThat(commit(early).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
    assertThat(commit(late).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void commitsLabelOnceWithinOneEntry() {
    List<Outcome> outcomes =
        applyAll(
            List.of(
                JournalRecord.newBuilder().setCommit(newCommit("a", 1, 2)).build(),
                JournalRecord.newBuilder().setCommit(newCommit("a", 1, 2)).build()));

    assertThat(outcomes.getFirst().getTransaction().getState())
        .isEqualTo(TransactionState.COMMITTED);
    assertThat(outcomes.getLast().getTransaction().getAbortCause())
        .isEqualTo(AbortCause.LABEL_TAKEN);
    assertThat(outcomes.getLast().getTakenLabels(0).getTxnId())
        .isEqualTo(outcomes.getFirst().getTransaction().getTxnId());
    assertThat(getPartition("p10").committedVersion()).isEqualTo(2);
  }

  @Test
  void keepsFirstOutcomeOfTransaction() {
    Commit.Builder committed = newCommit("a", 1, 2);
    Commit.Builder aborted = newCommit("b", 1, 2);
    TransactionStatus first = commit(committed);
    abort(aborted.getTxnId());

    assertThat(commit(committed)).isEqualTo(first);
    assertThat(abort(committed.getTxnId())).isEqualTo(first);
    assertThat(commit(aborted).getState()).isEqualTo(TransactionState.ABORTED);
    assertThat(getTransactionStore(image).findLabel(databaseId, "b")).isEmpty();
  }

  @Test
  void ignoresStagedAcknowledgmentsOfRestartedNode() {
    Commit.Builder commit = newCommit("a", 1, 2);
    registerNode(2, "store2", "second");

    assertThat(commit(commit).getAbortCause()).isEqualTo(AbortCause.NO_REPLICA_MAJORITY);
  }

  @Test
  void refusesCommitFromClosedIdBlock() {
    Commit.Builder commit = newCommit("a", 1, 2);
    openIdBlock();

    assertThat(image.isIdBlockClosed(commit.getTxnId())).isTrue();
    assertThat(commit(commit).getAbortCause()).isEqualTo(AbortCause.ID_BLOCK_CLOSED);
  }

  @Test
  void refusesUpdateAfterConcurrentCommit() {
    Commit.Builder update =
        newCommit("update", 1, 2)
            .addReadVersions(
                PartitionVersion.newBuilder()
                    .setPartitionId(getPartition("p10").id())
                    .setVersion(1));
    commit(newCommit("a", 1, 2));

    assertThat(commit(update).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
  }

  @Test
  void makesVersionsVisibleInOrderAndOnCurrentObservation() {
    long firstTxnId = commit(newCommit("a", 1, 2)).getTxnId();
    long secondTxnId = commit(newCommit("b", 1, 2)).getTxnId();
    long oldIndex = image.journalIndex();
    registerNode(1, "store1", "second");

    assertThat(markVisible(secondTxnId, image.journalIndex()).getErrorCode()).isEqualTo("CONFLICT");
    assertThat(markVisible(firstTxnId, oldIndex).getErrorCode()).isEqualTo("CONFLICT");
    assertThat(markVisible(firstTxnId, image.journalIndex()).getErrorCode()).isEmpty();
    assertThat(getPartition("p10").visibleVersion()).isEqualTo(2);
  }

  @Test
  void reportsLabelStateAsOfReadersImage() {
    MetadataImage beforeCommit = image;
    long txnId = commit(newCommit("a", 1, 2)).getTxnId();
    MetadataImage afterCommit = image;
    markVisible(txnId, image.journalIndex());

    assertThat(getTransactionStore(beforeCommit).findLabel(databaseId, "a")).isEmpty();
    assertThat(getTransactionStore(afterCommit).findLabel(databaseId, "a"))
        .map(LabelStatus::getState)
        .contains(TransactionState.COMMITTED);
    assertThat(getTransactionStore(image).streamLabels(databaseId, ""))
        .extracting(LabelStatus::getState)
        .containsExactly(TransactionState.VISIBLE);
  }

  @Test
  void reservesLabelFromPrecommitUntilAbort() {
    long txnId = commit(newCommit("a", 1, 2).setPrecommitTimeoutMillis(1)).getTxnId();

    assertThat(commit(newCommit("a", 1, 2)).getAbortCause()).isEqualTo(AbortCause.LABEL_TAKEN);
    abort(txnId);
    assertThat(commit(newCommit("a", 1, 2)).getState()).isEqualTo(TransactionState.COMMITTED);
    assertThat(commitPrecommitted(txnId).getState()).isEqualTo(TransactionState.ABORTED);
  }

  @Test
  void truncatesPartitionOfPrecommitOnlyByForce() {
    long txnId = commit(newCommit("a", 1, 2).setPrecommitTimeoutMillis(1)).getTxnId();

    assertThat(truncatePartition("p10", /* force= */ false).getErrorMessage())
        .contains("txnId=" + txnId);
    assertThat(truncatePartition("p20", /* force= */ false).getErrorCode()).isEmpty();
    assertThat(truncatePartition("p10", /* force= */ true).getErrorCode()).isEmpty();
  }

  @Test
  void keepsPrecommitAfterItsIdBlockCloses() {
    long txnId = commit(newCommit("a", 1, 2).setPrecommitTimeoutMillis(1)).getTxnId();
    openIdBlock();

    assertThat(commitPrecommitted(txnId).getPartitions(0).getVersion()).isEqualTo(2);
  }

  private Outcome truncatePartition(String name, boolean force) {
    Command.Builder command = Command.newBuilder();
    command.getTruncateBuilder().setTableId(tableId).addPartitionNames(name).setForce(force);
    return execute(command, 1);
  }
}
