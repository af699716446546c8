package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.ResolvedName;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The preconditions of a commit, on a cluster that starts at feature level 3. */
class CommitPreconditionReplayTest extends ReplayTestBase {
  @Override
  int getInitialFeatureLevel() {
    return 3;
  }

  @Test
  void refusesNewFieldsAndIgnoresNamesAtLevelThree() {
    for (Commit.Builder commit :
        List.of(
            newCommit("a", 1, 2).setPredecessorTxnId(1),
            newCommit("b", 1, 2).addOtherTableIds(tableId + 1),
            newCommit("c", 1, 2).addResolvedNames(ResolvedName.getDefaultInstance()),
            newCommit("d", 1, 2).addJobUpdates(JobUpdate.getDefaultInstance()))) {
      assertThat(apply(JournalRecord.newBuilder().setCommit(commit)).getErrorMessage())
          .contains("needs feature level 4");
    }
    Commit.Builder precommit = newCommit("e", 1, 2).setPrecommitTimeoutMillis(1);
    resolveName(precommit.getLabelsBuilder(0), "unknown");
    assertThat(commit(precommit).getState()).isEqualTo(TransactionState.PRECOMMITTED);
  }

  @Test
  void commitsOnlyAfterItsPredecessor() {
    raiseFeatureLevel(4);
    Commit.Builder first = newCommit("first", 1, 2);
    long abortedId = commit(newCommit("aborted", 1)).getTxnId();
    long precommittedId = commit(newCommit("open", 1, 2).setPrecommitTimeoutMillis(1)).getTxnId();
    for (long txnId : List.of(first.getTxnId(), abortedId, precommittedId)) {
      assertThat(commit(newCommit("second", 1, 2).setPredecessorTxnId(txnId)).getAbortCause())
          .isEqualTo(AbortCause.PREDECESSOR_NOT_COMMITTED);
    }

    commit(first);

    assertThat(commit(newCommit("second", 1, 2).setPredecessorTxnId(first.getTxnId())).getState())
        .isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void namesOnlyTheLoadWhoseTableNameWasTaken() {
    raiseFeatureLevel(4);
    Commit.Builder group = newCommit("early", 1, 2);
    resolveName(group.getLabelsBuilder(0), "events");
    renameTable(tableId, "old");
    createTable("events");
    resolveName(group.addLabelsBuilder().setLabel("late"), "old");

    TransactionStatus status = commit(group);

    assertThat(status.getAbortCause()).isEqualTo(AbortCause.TABLE_NAME_CHANGED);
    assertThat(status.getRefusedLabelsList()).containsExactly("early");
    assertThat(commit(group)).as("the outcome of a retry").isEqualTo(status);
  }

  @Test
  void checksNameOfWriteWithoutLabel() {
    raiseFeatureLevel(4);
    Commit.Builder commit = newCommit("", 1, 2).clearLabels();
    commit
        .addResolvedNamesBuilder()
        .setTableId(tableId)
        .setDatabaseName("freight")
        .setTableName("events")
        .setResolutionIndex(image.journalIndex());
    renameTable(tableId, "old");
    createTable("events");

    assertThat(commit(commit).getAbortCause()).isEqualTo(AbortCause.TABLE_NAME_CHANGED);
  }

  @Test
  void assumesLostNameOnlyForRenamesThatTheImageLacks() {
    Commit.Builder beforeRaise = newNamedCommit("a");
    raiseFeatureLevel(4);
    Commit.Builder recent = newNamedCommit("b");
    Commit.Builder forgotten = newNamedCommit("c");
    renameTable(tableId, "old");
    assertThat(commit(beforeRaise).getAbortCause()).isEqualTo(AbortCause.TABLE_NAME_CHANGED);
    assertThat(commit(recent).getState()).isEqualTo(TransactionState.COMMITTED);

    long otherId = createTable("other").getObjectId();
    IntStream.range(0, 1_000).forEach(number -> renameTable(otherId, "other" + number));

    assertThat(commit(forgotten).getAbortCause()).isEqualTo(AbortCause.TABLE_NAME_CHANGED);
    assertThat(image.cluster().getFormerNames().getEntriesCount()).isEqualTo(1_000);
  }

  private Commit.Builder newNamedCommit(String label) {
    Commit.Builder commit = newCommit(label, 1, 2);
    resolveName(commit.getLabelsBuilder(0), "events");
    return commit;
  }

  private void resolveName(LoadLabel.Builder label, String tableName) {
    label
        .setDatabaseName("freight")
        .setTableName(tableName)
        .setResolutionIndex(image.journalIndex());
  }

  private void renameTable(long renamedId, String newName) {
    execute(
        Command.newBuilder()
            .setRenameTable(
                Command.RenameTable.newBuilder().setTableId(renamedId).setNewName(newName)));
  }
}
