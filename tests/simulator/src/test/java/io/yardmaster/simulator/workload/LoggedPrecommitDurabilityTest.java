package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.stream.TwoPhaseCommit;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.cluster.ClusterInspector;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The faults of {@link PrecommitRedoLogTest}, for a logged pre-commit. Restarts of the coordinators
 * remove its rows from their memory.
 */
class LoggedPrecommitDurabilityTest extends ScriptedFixture {

  @Override
  Settings createSettings() {
    return super.createSettings().with(IngestSettings.MAX_LOGGED_LOAD_BYTES, "32MiB");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesReplacementOfEveryDisk(boolean missesLogWrite) {
    long earlierId = precommitRow();
    if (missesLogWrite) {
      voters.getLast().getProcess().kill();
    }
    long txnId = precommitRow();
    voters.forEach(NodeHost::startIfDead);
    for (NodeHost node : voters) {
      restartCoordinators();
      replaceDisks(List.of(node));
      assertThat(getRepairStatus().getPendingTabletCount()).isZero();
    }

    commitLoad(earlierId);
    commitLoad(txnId);

    assertConvergedWithRowCount(3);
  }

  @Test
  void commitWaitsForOnlyCopyOfLog() {
    long txnId = precommitRow();
    voters.getLast().getProcess().kill();
    replaceDisks(voters.subList(0, 2));
    restartCoordinators();

    assertThat(commitLoad(txnId)).isEqualTo(TransactionState.PRECOMMITTED);
    voters.getLast().startIfDead();
    scheduler.runFor(SETTLE_TIME);

    assertThat(commitLoad(txnId)).isEqualTo(TransactionState.VISIBLE);
    assertConvergedWithRowCount(2);
  }

  /** Only two replicas stage the rows, and one of them is lost before it can publish them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void committedLoadSurvivesDiskLossBeforePublication(int lostNodeIndex) {
    long txnId = precommitRow();
    voters.getLast().getProcess().kill();
    scheduler.runFor(SETTLE_TIME);
    var _ = startCommit(txnId);
    while (cluster.getCommittedImage().unfinishedTransactions().containsKey(txnId)) {
      scheduler.runFor(Duration.ofNanos(10_000));
    }
    voters.forEach(node -> node.getProcess().kill());
    assertThat(getPartition().committedVersion()).isGreaterThan(getPartition().visibleVersion());

    voters.get(lostNodeIndex).wipeDisk();
    voters.forEach(NodeHost::startIfDead);

    assertConvergedWithRowCount(2);
  }

  @Test
  void lossOfAllDisksAtOnceRefusesCommit() {
    long txnId = precommitRow();
    replaceDisks(voters);
    restartCoordinators();

    assertThat(commitLoad(txnId)).isEqualTo(TransactionState.PRECOMMITTED);
    assertThat(getRepairStatus().getAlertsList())
        .anyMatch(
            alert -> alert.contains("abort the transactions with txnIds=[%d]".formatted(txnId)));
  }

  @Test
  void abortDropsSealedLog() {
    long txnId = precommitRow();
    restartCoordinators();
    assertThat(voters).allMatch(node -> node.getModel().getReplicas().size() == 3);

    getResult(
        getServices().context().master().abort(Abort.newBuilder().setTxnId(txnId).build(), STEP));

    // The table and its commit log remain.
    assertThat(voters).allMatch(node -> node.getModel().getReplicas().size() == 2);
    assertConvergedWithRowCount(1);
  }

  private long precommitRow() {
    return loadRow(/* twoPhase= */ true).txnId();
  }

  private CompletableFuture<TwoPhaseCommit.Result> startCommit(long txnId) {
    CoordinatorHost.Services services = getServices();
    return new TwoPhaseCommit(services.loads())
        .commitTransaction(services.context().metadata().getTransaction(txnId));
  }

  private TransactionState commitLoad(long txnId) {
    CompletableFuture<TwoPhaseCommit.Result> commit = startCommit(txnId);
    scheduler.runFor(SETTLE_TIME.multipliedBy(2));
    return getResult(commit).state();
  }

  private void replaceDisks(List<NodeHost> nodes) {
    nodes.forEach(NodeHost::wipeDisk);
    nodes.forEach(NodeHost::startIfDead);
    scheduler.runFor(SETTLE_TIME);
  }

  private void assertConvergedWithRowCount(int rowCount) {
    scheduler.runFor(Duration.ofMinutes(2));
    assertThat(countVisibleRows()).containsExactly(rowCount, rowCount, rowCount);
    assertThat(new ClusterInspector(cluster).findUnconvergedState()).isEmpty();
  }
}
