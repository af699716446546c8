package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import org.junit.jupiter.api.Test;

class JournaledPrecommitReplayTest extends ReplayTestBase {
  @Test
  void precommitsShareOneVersionAndBecomeVisibleWithIt() {
    TransactionStatus first = commit(newPrecommit("first"));
    TransactionStatus second = commit(newPrecommit("second"));

    long sharedTxnId = commit(newSecondPhase(first, second)).getTxnId();

    assertThat(getPartition("p10").committedVersion()).isEqualTo(2);
    assertState(TransactionState.COMMITTED, first, second);
    assertThat(abort(first.getTxnId()).getState()).isEqualTo(TransactionState.COMMITTED);
    markVisible(sharedTxnId, image.journalIndex());
    assertState(TransactionState.VISIBLE, first, second);
    assertThat(image.unfinishedTransactions()).isEmpty();
    assertThat(image.cluster().getJournaledPrecommitBytes()).isZero();
  }

  @Test
  void refusesWholeSecondPhaseIfOnePrecommitIsDecided() {
    TransactionStatus committed = commit(newPrecommit("committed"));
    TransactionStatus aborted = commit(newPrecommit("reused"));
    TransactionStatus pending = commit(newPrecommit("pending"));
    commit(newSecondPhase(committed));
    abort(aborted.getTxnId());
    TransactionStatus successor = commit(newPrecommit("reused"));

    Outcome outcome =
        apply(JournalRecord.newBuilder().setCommit(newSecondPhase(committed, aborted, pending)));

    assertThat(outcome.getTransaction().getAbortCause()).isEqualTo(AbortCause.LABEL_TAKEN);
    assertThat(outcome.getTakenLabelsList())
        .extracting(LabelStatus::getState)
        .containsExactly(TransactionState.COMMITTED, TransactionState.ABORTED);
    assertState(TransactionState.PRECOMMITTED, pending, successor);
  }

  @Test
  void refusesCommitThatLacksJournaledRows() {
    TransactionStatus precommit = commit(newPrecommit("label"));
    Commit.Builder incomplete = newSecondPhase(precommit);
    incomplete.getPartitionsBuilder(0).setRowCount(4);

    assertThat(commit(incomplete).getState()).isEqualTo(TransactionState.ABORTED);
    commitPrecommitted(precommit.getTxnId());

    assertState(TransactionState.PRECOMMITTED, precommit);
  }

  @Test
  void refusesSecondPhaseThatLeavesOutCommitLog() {
    Command.Builder command = Command.newBuilder();
    command.getCreateCommitLogBuilder().setPartitionId(getPartition("p10").id());
    long logId = execute(command).getObjectId();
    TransactionStatus precommit = commit(newPrecommit("label"));

    assertThat(commit(newSecondPhase(precommit)).getAbortReason()).contains("no commit log");

    assertState(TransactionState.PRECOMMITTED, precommit);
    assertThat(execute(command).getObjectId()).isEqualTo(logId);
  }

  @Test
  void commitsWithoutWriteOnceItsPartitionsArePurged() {
    TransactionStatus precommit = commit(newPrecommit("label"));
    Command.DropTable.Builder drop = Command.DropTable.newBuilder().setTableId(tableId);

    assertThat(execute(Command.newBuilder().setDropTable(drop)).getErrorMessage())
        .contains("is pre-committed");
    execute(Command.newBuilder().setDropTable(drop.setForce(true)));

    assertThat(commitPrecommitted(precommit.getTxnId()).getState())
        .isEqualTo(TransactionState.COMMITTED);
    assertThat(image.cluster().getJournaledPrecommitBytes()).isZero();
  }

  @Test
  void refusesRowsBeyondTotalLimitUntilOthersAreRemoved() {
    ByteString rows = ByteString.copyFrom(new byte[(int) JournaledPrecommits.MAX_TOTAL_BYTES / 2]);
    TransactionStatus first = commit(newPrecommit("first").setRows(rows));
    image = ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image));

    assertThat(commit(newPrecommit("second").setRows(rows)).getAbortCause())
        .isEqualTo(AbortCause.JOURNALED_ROWS_LIMIT);
    abort(first.getTxnId());

    assertState(TransactionState.PRECOMMITTED, commit(newPrecommit("second").setRows(rows)));
  }

  @Test
  void countsSumBoundAtPrecommitOnly() {
    Commit.Builder firstPhase = newPrecommit("label");
    firstPhase.getPartitionsBuilder(0).setSumBound(0.6);
    TransactionStatus precommit = commit(firstPhase);
    Commit.Builder other = newCommit("other", 1, 2, 3);
    other.getPartitionsBuilder(0).setSumBound(0.6);
    Commit.Builder secondPhase = newSecondPhase(precommit);
    secondPhase.getPartitionsBuilder(0).setSumBound(0.6);

    assertThat(commit(other).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
    assertThat(commit(secondPhase).getState()).isEqualTo(TransactionState.COMMITTED);
    assertThat(getPartition("p10").writes().sumBound()).isBetween(0.6, 0.61);
  }

  @Test
  void keepsLabelWhileSharedTransactionIsUnfinished() {
    TransactionStatus precommit = commit(newPrecommit("label"));
    long sharedTxnId = commit(newSecondPhase(precommit)).getTxnId();
    Command.ReleaseLabels.Builder release =
        Command.ReleaseLabels.newBuilder().setDatabase("freight").setForce(true);

    execute(Command.newBuilder().setReleaseLabels(release));
    execute(Command.newBuilder().setReleaseLabels(release.setLabel("label")));
    markVisible(sharedTxnId, image.journalIndex());

    assertState(TransactionState.VISIBLE, precommit);
  }

  private Commit.Builder newPrecommit(String label) {
    return newCommit(label)
        .clearStaged()
        .setPrecommitTimeoutMillis(1_000)
        .setRows(ByteString.copyFromUtf8("rows"));
  }

  private Commit.Builder newSecondPhase(TransactionStatus... precommits) {
    Commit.Builder commit = newCommit("", 1, 2, 3).clearLabels();
    long rowCount = 0;
    for (TransactionStatus precommit : precommits) {
      commit
          .addLabelsBuilder()
          .setLabel(precommit.getFirstLabel())
          .setPrecommitTxnId(precommit.getTxnId());
      rowCount += precommit.getPartitions(0).getRowCount();
    }
    commit.getPartitionsBuilder(0).setRowCount(rowCount);
    return commit;
  }

  private void assertState(TransactionState expectedState, TransactionStatus... precommits) {
    for (TransactionStatus precommit : precommits) {
      LabelStatus label =
          getTransactionStore(image).findLabel(databaseId, precommit.getFirstLabel()).orElseThrow();
      assertThat(label.getTxnId()).isEqualTo(precommit.getTxnId());
      assertThat(label.getState()).isEqualTo(expectedState);
    }
  }
}
