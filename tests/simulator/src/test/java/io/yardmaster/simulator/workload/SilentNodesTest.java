package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cluster.MasterClient;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.Settings;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two staged loads, of which one is committed, whose only copies are on a silent node. */
class SilentNodesTest extends ScriptedFixture {
  private static final Duration GRACE_PERIOD = Duration.ofMinutes(2);

  private long committedTxnId;
  private long otherTxnId;

  /** Redo logs would restore the copies that the script removes. */
  @Override
  boolean isAdopted() {
    return true;
  }

  @Override
  Settings createSettings() {
    return super.createSettings()
        .with(MasterSettings.DEAD_NODE_GRACE_PERIOD, GRACE_PERIOD.toSeconds() + "s");
  }

  @BeforeEach
  void stopOnlyHolder() {
    committedTxnId = loadRow(/* twoPhase= */ true).txnId();
    otherTxnId = loadRow(/* twoPhase= */ true).txnId();
    for (NodeHost node : listEmptiedNodes()) {
      node.wipeDisk();
      node.startIfDead();
      scheduler.runFor(SETTLE_TIME);
      node.setCloneDelay(Duration.ofHours(1));
    }
    getResult(getMaster().commitPrecommitted(committedTxnId, STEP));
    voters.forEach(node -> node.getProcess().kill());
    for (NodeHost node : listEmptiedNodes()) {
      node.setCloneDelay(Duration.ZERO);
      node.startIfDead();
    }
  }

  @Test
  void decommissioningDoesNotShortenTheGracePeriod() {
    addNode().setCloneDelay(Duration.ofMinutes(1));
    decommissionNode(voters.getLast());
    scheduler.runFor(SETTLE_TIME);

    assertThat(getRepairStatus().getAlertsList()).noneMatch(alert -> alert.contains("DISCARD"));
    assertThatThrownBy(this::discardLostRows).hasMessageContaining("may return");
  }

  @Test
  void discardsNoRowsOfAnotherLoad() {
    scheduler.runFor(GRACE_PERIOD.plus(SETTLE_TIME));

    assertThatThrownBy(this::discardLostRows).hasMessageContaining("txnId=" + otherTxnId);

    voters.getLast().startIfDead();
    scheduler.runFor(SETTLE_TIME);
    getResult(getMaster().commitPrecommitted(otherTxnId, STEP));
    scheduler.runFor(SETTLE_TIME);
    assertThat(countVisibleRows()).containsExactly(3, 3, 3);
  }

  @Test
  void discardsOnceTheOtherLoadIsAborted() {
    scheduler.runFor(GRACE_PERIOD.plus(SETTLE_TIME));
    getResult(getMaster().abort(Abort.newBuilder().setTxnId(otherTxnId).build(), STEP));

    discardLostRows();
    scheduler.runFor(SETTLE_TIME.multipliedBy(2));

    assertLoadBecomesVisible();
  }

  private List<NodeHost> listEmptiedNodes() {
    return voters.subList(0, 2);
  }

  private void discardLostRows() {
    getResult(
        getMaster()
            .executeAdminRequest(
                AdminRequest.newBuilder().setDiscardLostRowsTxnId(committedTxnId).build()));
  }

  private MasterClient getMaster() {
    return getServices().context().master();
  }
}
