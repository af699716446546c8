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
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the master checks before it journals a commit, and what a hold of commits waits for. */
class CommitCheckTest extends ActiveMasterTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refusesDeletionOnlyAfterLoadIntoUnknownPartition(int level) {
    raiseFeatureLevel(level);
    assertOnlyLoadIntoUnknownPartitionConflicts(this::createDeletion);
  }

  @Test
  @ExpectedToFail(
      value = "WRITES-8: a DELETE of an earlier release does not list the partitions that it knows",
      withExceptions = AssertionError.class)
  void refusesDeletionOfEarlierReleaseAfterLoadIntoUnknownPartition() {
    raiseFeatureLevel(2);
    assertOnlyLoadIntoUnknownPartitionConflicts(
        () -> {
          Commit.Builder deletion = createDeletion().clearMasterChecks();
          deletion.getPartitionsBuilder(0).setDeletesKeys(true);
          return deletion;
        });
  }

  private void assertOnlyLoadIntoUnknownPartitionConflicts(Supplier<Commit.Builder> deletions) {
    recreateLiveTable(KeyModel.DUPLICATE, Column.newBuilder());
    long partitionId = addPartition("added", 1);
    assertThat(executeCommit(deletions.get()).getState()).isEqualTo(TransactionState.COMMITTED);

    Commit.Builder load = createCommit();
    load.addPartitionsBuilder().setPartitionId(partitionId);
    var _ = sendCommit(load);

    assertThat(executeCommit(deletions.get()).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCommittedAttemptAfterReleaseOfItsLabel(boolean namesLabel) {
    raiseFeatureLevel(2);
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
    raiseFeatureLevel(2);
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
    assertThat(status.getAbortReason()).contains("replaced or renamed");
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
    raiseFeatureLevel(3);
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
