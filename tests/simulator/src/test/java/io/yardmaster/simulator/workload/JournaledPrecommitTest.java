package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.precommit.SecondPhaseCommitter;
import io.yardmaster.ingest.stream.TwoPhaseCommit;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pre-committed loads whose rows are in the journal. */
class JournaledPrecommitTest extends ScriptedFixture {
  @Override
  Settings createSettings() {
    return super.createSettings().with(IngestSettings.MAX_JOURNALED_LOAD_BYTES, "64KiB");
  }

  @Test
  void concurrentCommitsShareVersions() {
    List<Long> txnIds = Stream.generate(this::precommitRow).limit(20).toList();
    long firstVersion = getPartition().visibleVersion();

    txnIds.forEach(this::startCommit);

    assertRowCount(21);
    assertThat(getPartition().visibleVersion() - firstVersion).isLessThanOrEqualTo(3);
  }

  @Test
  void commitsOfOneCheckpointTakeOneVersion() {
    List<Long> txnIds = Stream.generate(this::precommitRow).limit(10).toList();
    long firstVersion = getPartition().visibleVersion();

    for (long txnId : txnIds) {
      startCommit(txnId);
      scheduler.runFor(Duration.ofMillis(3));
    }

    assertRowCount(11);
    assertThat(getPartition().visibleVersion()).isEqualTo(firstVersion + 1);
  }

  @Test
  void openPrecommitDelaysAnotherCommitOnlyBriefly() {
    precommitRow();
    CompletableFuture<TwoPhaseCommit.Result> commit = startCommit(precommitRow());

    scheduler.runFor(Duration.ofMillis(200));

    assertThat(commit).isCompletedWithValueMatching(TwoPhaseCommit.Result::success);
  }

  @Test
  void survivesReplacementOfEveryDisk() {
    long txnId = precommitRow();
    for (NodeHost node : voters) {
      node.wipeDisk();
      node.startIfDead();
      scheduler.runFor(SETTLE_TIME);
    }

    assertThat(getRepairStatus().getPendingTabletCount()).isZero();
    assertCommitBecomesVisible(txnId);
  }

  @Test
  void decommissionDoesNotWaitForSecondPhase() {
    long txnId = precommitRow();
    NodeHost replacement = addNode();

    decommissionNode(voters.getFirst());
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).contains(replacement);
    assertCommitBecomesVisible(txnId);
  }

  @Test
  void staysPrecommittedWithoutMajorityAndCommitWaitsForNodes() {
    long txnId = precommitRow();
    voters.subList(0, 2).forEach(node -> node.getProcess().kill());

    CompletableFuture<TwoPhaseCommit.Result> refused = startCommit(txnId);
    scheduler.runFor(SETTLE_TIME);
    CompletableFuture<TwoPhaseCommit.Result> waiting = startCommit(txnId);
    scheduler.runFor(SETTLE_TIME);
    voters.forEach(NodeHost::startIfDead);

    assertRowCount(2);
    assertThat(getResult(refused).state()).isEqualTo(TransactionState.PRECOMMITTED);
    assertThat(getResult(waiting).state()).isEqualTo(TransactionState.VISIBLE);
  }

  @Test
  void reportsAbortWhenAnotherLoadHasTakenTheLabel() {
    long txnId = precommitRow();
    LoadResult otherLoad =
        new LoadResult(txnId + 1, TransactionState.VISIBLE, /* duplicate= */ true);

    CompletableFuture<TransactionStatus> commit =
        new SecondPhaseCommitter(
                getServices().loads().getTransactionContext(),
                _ -> CompletableFuture.completedFuture(otherLoad),
                scheduler.getRandom())
            .commitTransaction(txnId);
    getResult(
        getServices().context().master().abort(Abort.newBuilder().setTxnId(txnId).build(), STEP));

    assertThat(getResult(commit).getState()).isEqualTo(TransactionState.ABORTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8, 12, 16, 24, 32})
  void repeatedCommitLoadsRowsOnceAfterAllCoordinatorsDie(int delayMillis) {
    long txnId = precommitRow();
    startCommit(txnId);
    scheduler.runFor(Duration.ofMillis(delayMillis));

    restartCoordinators();

    assertCommitBecomesVisible(txnId);
  }

  long precommitRow() {
    return loadRow(/* twoPhase= */ true).txnId();
  }

  CompletableFuture<TwoPhaseCommit.Result> startCommit(long txnId) {
    return startCommit(cluster.getCoordinators().getFirst(), txnId);
  }

  CompletableFuture<TwoPhaseCommit.Result> startCommit(CoordinatorHost receiver, long txnId) {
    CoordinatorHost.Services services = receiver.getServices();
    return new TwoPhaseCommit(services.loads())
        .commitTransaction(services.context().metadata().getTransaction(txnId));
  }

  void assertCommitBecomesVisible(long txnId) {
    assertThat(getResult(startCommit(txnId)).state()).isEqualTo(TransactionState.VISIBLE);
    assertRowCount(2);
  }

  void assertRowCount(int rowCount) {
    scheduler.runFor(SETTLE_TIME);
    assertThat(countVisibleRows()).containsExactly(rowCount, rowCount, rowCount);
  }
}
