package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.yardmaster.cluster.proto.RepairStatus;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.protocol.PublishVersionsRequest;
import io.yardmaster.protocol.WriteRowsRequest;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.node.NodeModel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairUnderLoadTest extends ScriptedFixture {
  @Test
  void votersCatchUpWhileNewReplicaIsBeingCloned() {
    addNode().setCloneDelay(Duration.ofHours(1));
    executeCommand(
        Command.newBuilder()
            .setDecommissionNodes(
                Command.DecommissionNodes.newBuilder()
                    .addAddresses(voters.getFirst().getAddress())));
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

  @Test
  void versionThatJournalLacksStopsLoadsAndRaisesAlert() {
    MetadataImage image = cluster.getCommittedImage();
    Replica replica = getTablet().replicas().getFirst();
    NodeModel node = cluster.getNode(image.getNode(replica.nodeId()).getAddress()).getModel();
    long foreignTxnId = Long.MAX_VALUE;
    WriteRowsRequest.Builder write = WriteRowsRequest.newBuilder().setTxnId(foreignTxnId);
    write.addItemsBuilder().setTabletId(getTablet().id()).setReplicaId(replica.id()).setLast(true);
    PublishVersionsRequest.Builder publish = PublishVersionsRequest.newBuilder();
    publish
        .addTransactionsBuilder()
        .setTxnId(foreignTxnId)
        .addPartitionsBuilder()
        .setPartitionId(image.partitions().firstKey())
        .setVersion(50);

    node.handleRequest(image.newRequest(replica.nodeId()).setWriteRows(write).build());
    node.handleRequest(image.newRequest(replica.nodeId()).setPublishVersions(publish).build());
    scheduler.runFor(Duration.ofSeconds(70));

    assertThat(getRepairStatus().getAlertsList()).anyMatch(alert -> alert.contains("version=50"));
    assertThatThrownBy(() -> loadRow(/* twoPhase= */ false))
        .hasMessageContaining("never committed");
  }

  private RepairStatus getRepairStatus() {
    return getServices().context().health().getStatus().getRepair();
  }

  private List<NodeHost> listVoterHosts() {
    return getTablet().getVoters().stream()
        .map(Replica::nodeId)
        .map(nodeId -> cluster.getNode(cluster.getCommittedImage().getNode(nodeId).getAddress()))
        .toList();
  }

  private Tablet getTablet() {
    return Iterables.getOnlyElement(cluster.getCommittedImage().partitions().values())
        .layout()
        .getTablet(0);
  }
}
