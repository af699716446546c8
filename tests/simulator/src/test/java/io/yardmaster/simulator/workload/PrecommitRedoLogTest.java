package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.simulator.cluster.ClusterInspector;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A staged pre-commit regains its lost copies from its redo log. */
class PrecommitRedoLogTest extends ScriptedFixture {
  private final ClusterInspector inspector = new ClusterInspector(cluster);
  private long txnId;

  @BeforeEach
  void precommitLoad() {
    txnId = loadRow(/* twoPhase= */ true).txnId();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesReplacementOfEveryDisk(boolean restartsCoordinators) {
    for (NodeHost node : voters) {
      if (restartsCoordinators) {
        restartCoordinators();
      }
      replaceDisks(List.of(node));
      assertThat(inspector.countStagedCopies(txnId)).isEqualTo(3);
      assertThat(getRepairStatus().getPendingTabletCount()).isZero();
    }

    commitLoad();

    assertConvergedWithRowCount(2);
  }

  @Test
  void decommissioningOfAllHoldersNeedsNoSecondPhase() {
    List<NodeHost> replacements = List.of(addNode(), addNode(), addNode());
    voters.forEach(this::decommissionNode);
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).containsExactlyInAnyOrderElementsOf(replacements);
    assertThat(cluster.getCommittedImage().nodes()).hasSize(3);
    commitLoad();
    assertConvergedWithRowCount(2);
  }

  @Test
  void committedLoadSurvivesLossOfItsLastStagedCopy() {
    // The redo log's replicas stay, and no clone spreads the one rowset that is published.
    for (NodeHost node : voters.subList(0, 2)) {
      node.setCloneDelay(Duration.ofHours(1));
      node.getModel().setDiskFull(true);
      removeStagedRowset(node);
    }
    commitLoad();
    replaceDisks(List.of(voters.getLast()));
    assertThat(cluster.getCommittedImage().unfinishedTransactions()).containsKey(txnId);
    assertThatThrownBy(() -> discardLostRows(txnId)).hasMessageContaining("a backup");
    assertThat(getRepairStatus().getAlertsList()).noneMatch(alert -> alert.contains("DISCARD"));

    for (NodeHost node : voters.subList(0, 2)) {
      node.getProcess().kill();
      node.setCloneDelay(Duration.ZERO);
      node.startIfDead();
      node.getModel().setDiskFull(false);
    }

    assertConvergedWithRowCount(2);
  }

  @Test
  void lossOfAllDisksAtOnceRefusesCommit() {
    replaceDisks(voters);

    assertThatThrownBy(this::commitLoad).hasMessageContaining("stays pre-committed");
    assertThat(getRepairStatus().getAlertsList())
        .anyMatch(alert -> alert.contains("abort the transaction"));
  }

  @Test
  void abortDropsRedoLogBeforeNextReport() {
    assertThat(voters).allMatch(node -> node.getModel().getReplicas().size() == 2);

    getResult(
        getServices().context().master().abort(Abort.newBuilder().setTxnId(txnId).build(), STEP));

    assertThat(voters).allMatch(node -> node.getModel().getReplicas().size() == 1);
    assertConvergedWithRowCount(1);
  }

  private void removeStagedRowset(NodeHost node) {
    long nodeId =
        getTablet().replicas().stream()
            .filter(replica -> getHost(replica).equals(node))
            .findFirst()
            .orElseThrow()
            .nodeId();
    Request.Builder request = cluster.getCommittedImage().newRequest(nodeId);
    request.getAbortTransactionsBuilder().addTxnIds(txnId);
    assertThat(getResult(node.handleRequest(request.build())).getStatus()).isEqualTo(Status.OK);
  }

  private void commitLoad() {
    getResult(getServices().context().master().commitPrecommitted(txnId, STEP));
  }

  private void replaceDisks(List<NodeHost> nodes) {
    nodes.forEach(NodeHost::wipeDisk);
    nodes.forEach(NodeHost::startIfDead);
    scheduler.runFor(SETTLE_TIME);
  }

  private void assertConvergedWithRowCount(int rowCount) {
    scheduler.runFor(Duration.ofMinutes(2));
    assertThat(countVisibleRows()).containsExactly(rowCount, rowCount, rowCount);
    assertThat(inspector.findUnconvergedState()).isEmpty();
  }
}
