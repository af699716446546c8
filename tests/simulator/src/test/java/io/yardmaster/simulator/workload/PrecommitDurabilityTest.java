package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import io.yardmaster.cluster.MasterClient;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pre-committed load, whose staged rowsets cannot be cloned, while its replicas are lost. */
class PrecommitDurabilityTest extends ScriptedFixture {
  private long txnId;

  @Override
  boolean isAdopted() {
    return true;
  }

  /** The load predates the final cut-over, so it has no redo log. */
  @BeforeEach
  void precommitLoad() {
    txnId = loadRow(/* twoPhase= */ true).txnId();
    executeCommand(
        Command.newBuilder().setFinalizeCutOver(Command.FinalizeCutOver.getDefaultInstance()));
  }

  @Test
  void tabletStaysPendingUntilCommitRestoresItsCopies() {
    replaceDisk(voters.get(0));
    assertThat(getRepairStatus().getPendingTabletCount()).isOne();
    assertThat(getRepairStatus().getAlertsList()).isEmpty();
    replaceDisk(voters.get(1));
    assertAlert("Only a minority");

    commitLoad();

    assertHealthyWithRowCount(2);
  }

  @Test
  void commitWithoutCopyFailsAndBlocksNoLoad() {
    voters.forEach(this::replaceDisk);

    assertThatThrownBy(this::commitLoad).hasMessageContaining("stays pre-committed");
    assertLoadBecomesVisible();
    assertAlert("abort the transaction");

    getResult(getMaster().abort(Abort.newBuilder().setTxnId(txnId).build(), STEP));
    assertHealthyWithRowCount(2);
  }

  @Test
  void commitSucceedsOnceDiskIsRestored() {
    voters.getFirst().backUpDisk();
    voters.forEach(this::replaceDisk);
    assertThatThrownBy(this::commitLoad).hasMessageContaining("stays pre-committed");

    restoreDisk(voters.getFirst());
    commitLoad();

    assertHealthyWithRowCount(2);
  }

  @Test
  void commitFailsWhileOnlyCopyIsUnreachable() {
    replaceDisk(voters.get(0));
    replaceDisk(voters.get(1));
    voters.get(2).getProcess().kill();

    assertThatThrownBy(this::commitLoad).hasMessageContaining("stays pre-committed");
    assertLoadBecomesVisible();
  }

  @Test
  void decommissionWaitsForSecondPhase() {
    NodeHost replacement = addNode();
    decommissionNode(voters.getFirst());
    scheduler.runFor(SETTLE_TIME);
    assertThat(listVoterHosts()).containsExactlyInAnyOrderElementsOf(voters);

    commitLoad();

    assertHealthyWithRowCount(2);
    assertThat(listVoterHosts()).contains(replacement);
  }

  @Test
  void deadNodeIsReplacedAfterOtherHoldersRestarted() {
    NodeHost replacement = addNode();
    voters.forEach(voter -> voter.getProcess().kill());
    voters.forEach(NodeHost::startIfDead);

    cluster.destroyNode(voters.getFirst());
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts())
        .containsExactlyInAnyOrder(voters.get(1), voters.get(2), replacement);
  }

  @Test
  void operatorUnblocksPartitionWhoseLastCopyIsLostAfterCommit() {
    commitAndLoseLastCopy();
    CompletableFuture<LoadResult> laterLoad = startLoad(getServices(), /* twoPhase= */ false);
    scheduler.runFor(SETTLE_TIME);
    assertThat(laterLoad.join().state()).isEqualTo(TransactionState.COMMITTED);
    assertAlert("ADMIN DISCARD LOST ROWS OF TRANSACTION " + txnId);

    discardLostRows();

    assertHealthyWithRowCount(2);
    assertLoadBecomesVisible();
  }

  @Test
  void discardedRowsDoNotReturnWithOldDisk() {
    voters.getFirst().backUpDisk();
    commitAndLoseLastCopy();
    discardLostRows();
    scheduler.runFor(SETTLE_TIME);

    restoreDisk(voters.getFirst());

    assertHealthyWithRowCount(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void discardedRowsDoNotReturnWithDiskThatHadPublishedThem(int laterLoadCount) {
    commitWithOneCopy();
    voters.getLast().backUpDisk();
    loseLastCopy();
    discardLostRows();
    scheduler.runFor(SETTLE_TIME);
    IntStream.range(0, laterLoadCount).forEach(_ -> assertLoadBecomesVisible());

    restoreDisk(voters.getLast());

    assertHealthyWithRowCount(1 + laterLoadCount);
  }

  /** No report shows discarded rows once their node has compacted them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void discardRetiresEveryReplicaThatLostDiskMayHold(int spareNodeCount) {
    IntStream.range(0, spareNodeCount).forEach(_ -> addNode());
    commitAndLoseLastCopy();
    List<Long> formerReplicaIds = getTablet().replicas().stream().map(Replica::id).toList();

    discardLostRows();

    assertHealthyWithRowCount(1);
    assertThat(getTablet().replicas())
        .noneMatch(replica -> formerReplicaIds.contains(replica.id()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnedDiskNeverServesDiscardedRows(boolean restartsCoordinators) {
    commitWithOneCopy();
    NodeHost node = voters.getLast();
    node.backUpDisk();
    loseLastCopy();
    voters.forEach(voter -> voter.setCloneDelay(STEP.multipliedBy(2)));
    discardLostRows();
    runUntil(() -> getPartition().visibleVersion() == 3);
    if (restartsCoordinators) {
      restartCoordinators();
    }
    scheduler.runFor(SETTLE_TIME.multipliedBy(2));

    node.restoreDisk();
    node.startIfDead();

    assertThat(node.getModel().getReplicas()).isNotEmpty();
    assertThat(getTablet().getVoters())
        .hasSize(3)
        .allMatch(voter -> node.getModel().findReplica(getTablet().id(), voter.id()) == null);
    assertHealthyWithRowCount(1);
  }

  @Test
  @ExpectedToFail(
      value = "RB6: a lost disk's replica is retired only after the discard is visible",
      withExceptions = AssertionError.class)
  void replicasAreRetiredBeforeDiscardIsVisible() {
    commitAndLoseLastCopy();
    List<Long> formerReplicaIds = getTablet().replicas().stream().map(Replica::id).toList();
    voters.forEach(voter -> voter.setCloneDelay(STEP.multipliedBy(2)));

    discardLostRows();
    runUntil(() -> getPartition().visibleVersion() == 3);

    assertThat(getTablet().replicas())
        .noneMatch(replica -> formerReplicaIds.contains(replica.id()));
  }

  @Test
  void refusesToDiscardRowsThatAreNotLost() {
    assertThatThrownBy(this::discardLostRows).hasMessageContaining("state=PRECOMMITTED");
    commitWithOneCopy();

    assertThatThrownBy(this::discardLostRows).hasMessageContaining("has a replica that holds them");
  }

  /** The transaction stays committed, because its clones never end. */
  private void commitWithOneCopy() {
    for (NodeHost node : voters.subList(0, 2)) {
      replaceDisk(node);
      node.setCloneDelay(Duration.ofHours(1));
    }
    commitLoad();
  }

  private void commitAndLoseLastCopy() {
    commitWithOneCopy();
    loseLastCopy();
  }

  private void loseLastCopy() {
    voters.getLast().wipeDisk();
    for (NodeHost node : voters) {
      node.getProcess().kill();
      node.setCloneDelay(Duration.ZERO);
      node.startIfDead();
    }
    scheduler.runFor(SETTLE_TIME.multipliedBy(2));
  }

  private void discardLostRows() {
    discardLostRows(txnId);
  }

  private void runUntil(BooleanSupplier condition) {
    for (int millis = 0; !condition.getAsBoolean(); millis++) {
      Preconditions.checkState(millis < 60_000, "The condition is false after millis=%s", millis);
      scheduler.runFor(Duration.ofMillis(1));
    }
  }

  private void commitLoad() {
    getResult(getMaster().commitPrecommitted(txnId, STEP));
  }

  private void replaceDisk(NodeHost node) {
    node.wipeDisk();
    node.startIfDead();
    scheduler.runFor(SETTLE_TIME);
  }

  private void restoreDisk(NodeHost node) {
    node.restoreDisk();
    node.startIfDead();
    scheduler.runFor(SETTLE_TIME);
  }

  private void assertAlert(String expectedText) {
    assertThat(getRepairStatus().getAlertsList())
        .singleElement()
        .asString()
        .contains("txnId=" + txnId, expectedText);
  }

  private void assertHealthyWithRowCount(int rowCount) {
    scheduler.runFor(SETTLE_TIME);
    assertThat(countVisibleRows()).containsExactly(rowCount, rowCount, rowCount);
    assertThat(getRepairStatus().getAlertsList()).isEmpty();
    assertThat(getRepairStatus().getPendingTabletCount()).isZero();
  }

  private MasterClient getMaster() {
    return getServices().context().master();
  }
}
