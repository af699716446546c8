package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RepairUnderLoadTest extends ScriptedFixture {
  @Test
  void votersCatchUpWhileNewReplicaIsBeingCloned() {
    addNode().setCloneDelay(Duration.ofHours(1));
    decommissionNode(voters.getFirst());
    // By then the clone's timeout has doubled to more than a minute.
    scheduler.runFor(Duration.ofSeconds(90));
    assertThat(getTablet().replicas()).hasSize(4);

    for (NodeHost voter : voters) {
      voter.getModel().setDiskFull(true);
      assertLoadBecomesVisible();
      voter.getModel().setDiskFull(false);
    }
  }

  @Test
  void precommitOnOneSurvivingVoterDelaysReplacementButNoLoad() {
    NodeHost replacement = addNode();
    voters.getLast().getModel().setDiskFull(true);
    long txnId = loadRow(/* twoPhase= */ true).txnId();
    voters.getLast().getModel().setDiskFull(false);

    cluster.destroyNode(voters.getFirst());
    for (int i = 0; i < 10; i++) {
      assertLoadBecomesVisible();
    }
    assertThat(listVoterHosts()).containsExactlyInAnyOrderElementsOf(voters);

    getServices().context().master().commitPrecommitted(txnId, STEP);
    assertThat(getResult(getServices().context().master().awaitVisible(txnId, STEP))).isTrue();
    assertLoadBecomesVisible();
    assertThat(listVoterHosts())
        .containsExactlyInAnyOrder(voters.get(1), voters.get(2), replacement);
  }

  @Test
  void newReplicaOnFullDiskIsPlacedElsewhere() {
    NodeHost full = addNode();
    full.setCloneDelay(Duration.ofHours(1));
    cluster.destroyNode(voters.getFirst());
    scheduler.runFor(Duration.ofSeconds(8));
    assertThat(getTablet().replicas()).hasSize(4);

    full.getModel().setDiskFull(true);
    NodeHost empty = addNode();
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(listVoterHosts()).containsExactlyInAnyOrder(voters.get(1), voters.get(2), empty);
  }

  @Test
  void tabletWithoutSourceRaisesAlertUntilDiskIsRestored() {
    voters.getFirst().backUpDisk();
    voters.forEach(NodeHost::wipeDisk);
    voters.forEach(NodeHost::startIfDead);
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(getRepairStatus().getAlertsList())
        .singleElement()
        .asString()
        .contains("No replica of tabletId=");

    voters.getFirst().restoreDisk();
    voters.getFirst().startIfDead();
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(getRepairStatus().getAlertsList()).isEmpty();
    assertLoadBecomesVisible();
  }

  @Test
  void tabletWithoutDestinationStaysPendingUntilNodeIsAdded() {
    cluster.destroyNode(voters.getFirst());
    scheduler.runFor(Duration.ofSeconds(20));
    assertThat(getRepairStatus().getPendingTabletCount()).isOne();

    addNode();
    scheduler.runFor(Duration.ofSeconds(20));

    assertThat(getRepairStatus().getPendingTabletCount()).isZero();
  }
}
