package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.LoadFenceLease;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the master checks before it journals a commit, and what a hold of commits waits for. */
@ParameterizedClass
@ValueSource(ints = {3, 4})
class CommitCheckTest extends ActiveMasterTestBase {
  @Parameter int featureLevel;

  @Override
  int getInitialFeatureLevel() {
    return featureLevel;
  }

  @Test
  void refusesDeletionOnlyAfterLoadIntoUnknownPartition() {

    recreateLiveTable(KeyModel.DUPLICATE, Column.newBuilder());
    long partitionId = addPartition("added", 1);
    assertThat(executeCommit(createDeletion()).getState()).isEqualTo(TransactionState.COMMITTED);

    Commit.Builder load = createCommit();
    load.addPartitionsBuilder().setPartitionId(partitionId);
    var _ = sendCommit(load);

    assertThat(executeCommit(createDeletion()).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCommittedAttemptAfterReleaseOfItsLabel(boolean namesLabel) {
    long txnId = executeCommit(createAttempt(7)).getTxnId();
    Command.Builder release = Command.newBuilder();
    release.getReleaseLabelsBuilder().setDatabase(DATABASE).setForce(true);
    if (namesLabel) {
      release.getReleaseLabelsBuilder().setLabel("batch");
    }
    assertThat(executeCommand(release).getErrorMessage()).isEmpty();

    Outcome outcome = awaitOutcome(sendCommit(createAttempt(7)));

    assertThat(outcome.getTransaction().getAbortCause()).isEqualTo(AbortCause.LABEL_TAKEN);
    assertThat(outcome.getTakenLabels(0).getTxnId()).isEqualTo(txnId);
    assertThat(executeCommit(createAttempt(8)).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void repeatedPrecommitInFlightIsNotAbortedByFence() {
    Commit.Builder precommit = createPrecommit();
    var _ = sendCommit(precommit);
    var _ =
        sendAdminRequest(
            AdminRequest.newBuilder()
                .setLoadFence(
                    LoadFenceLease.newBuilder()
                        .addPartitionIds(precommit.getPartitions(0).getPartitionId())
                        .setDurationMillis(10_000)));

    assertThat(executeCommit(precommit).getState()).isEqualTo(TransactionState.PRECOMMITTED);
  }

  @Test
  void refusedCommitFromClosedIdBlockIsReportedAsAborted() {
    Commit.Builder commit = createCommit();
    commit.getLabelsBuilder(0).setTableName("staging");
    executeCommand(
        Command.newBuilder()
            .setOpenIdBlock(Command.OpenIdBlock.newBuilder().setCoordinatorAddress("c:1")));

    TransactionStatus status = executeCommit(commit);

    assertThat(status.getState()).isEqualTo(TransactionState.ABORTED);
    assertThat(status.getAbortReason())
        .contains(featureLevel == 3 ? "replaced or renamed" : "is closed");
  }

  @Test
  void holdWaitsOnlyForAwaitedPartitions() {
    recreateLiveTable(KeyModel.DUPLICATE, Column.newBuilder());
    long healthyId = addPartition("healthy", 1);
    long emptyId = addPartition("empty", 2);
    executeCommit(createCommit());
    // The stub nodes confirm only the first partition's version, which is the lower one.
    Commit.Builder stuck = createCommit();
    stuck.addPartitions(0, PartitionWrite.newBuilder().setPartitionId(emptyId));
    executeCommit(stuck);
    AdminRequest hold = AdminRequest.newBuilder().setHoldCommitsTableId(liveId).build();

    CompletableFuture<?> tableHold = sendAdminRequest(hold.toBuilder());
    CompletableFuture<?> partitionHold =
        sendAdminRequest(hold.toBuilder().addAwaitedPartitionIds(healthyId));
    loop.runFor(Duration.ofMillis(100));

    assertThat(tableHold).isNotDone();
    assertThat(partitionHold).isCompleted();
  }

  @Test
  void secondPhaseWaitsForHold() {
    long txnId = executeCommit(createPrecommit()).getTxnId();
    var _ = sendAdminRequest(AdminRequest.newBuilder().setHoldCommitsTableId(liveId));
    loop.runFor(Duration.ofMillis(100));

    JournalRecord.Builder record = JournalRecord.newBuilder();
    record.getCommitPrecommittedBuilder().setTxnId(txnId);
    var secondPhase = sendRecord(record);
    loop.runFor(Duration.ofSeconds(1));
    assertThat(secondPhase).isNotDone();

    loop.runFor(Duration.ofSeconds(1));
    assertThat(awaitOutcome(secondPhase).getTransaction().getState())
        .isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void abortsCommitWhoseReplayWouldThrow() {
    Commit.Builder malformed = createCommit();
    // Replay throws when it reads the label of a transaction with an invalid state.
    TransactionStore transactionStore = masterContext.getTransactionStore();
    TransactionStatus invalid =
        TransactionStatus.newBuilder()
            .setTxnId(-1)
            .setStateValue(99)
            .setDatabaseId(masterContext.getImage().catalog().getDatabase(DATABASE).id())
            .build();
    transactionStore.putDecision(invalid);
    transactionStore.putLabel(malformed.getLabels(0), invalid);
    transactionStore.store().flush(masterContext.getImage().journalIndex());

    assertThat(executeCommit(malformed).getAbortReason()).contains("cannot be replayed");
    assertThat(executeCommit(createCommit()).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void journalsCommitOfSeveralTablesOnlyAtLevelFour() {
    Commit.Builder commit = createCommitOfBothTables();

    TransactionStatus status = executeCommit(commit);

    assertThat(status.getState())
        .isEqualTo(featureLevel == 3 ? TransactionState.ABORTED : TransactionState.COMMITTED);
    assertThat(status.getOtherTableIdsCount()).isEqualTo(featureLevel - 3);
  }

  @Test
  void commitWaitsForHoldOfItsSecondTable() {
    var _ = sendAdminRequest(AdminRequest.newBuilder().setHoldCommitsTableId(stagingId));
    var reply = sendCommit(createCommitOfBothTables());

    loop.runFor(Duration.ofSeconds(1));
    assertThat(reply).isNotDone();
    loop.runFor(Duration.ofSeconds(2));
    assertThat(reply).isDone();
  }

  private Commit.Builder createCommitOfBothTables() {
    Commit.Builder commit = createCommit().addOtherTableIds(stagingId);
    commit
        .addPartitionsBuilder()
        .setPartitionId(
            masterContext.getImage().catalog().getTable(stagingId).getPartition("p").id());
    return commit;
  }

  private Commit.Builder createDeletion() {
    Commit.Builder commit = createCommit();
    commit.getMasterChecksBuilder().addKnownPartitionIds(commit.getPartitions(0).getPartitionId());
    return commit;
  }

  private Commit.Builder createAttempt(long attemptId) {
    Commit.Builder commit = createCommit();
    commit.getLabelsBuilder(0).setLabel("batch").setAttemptId(attemptId);
    return commit;
  }
}
