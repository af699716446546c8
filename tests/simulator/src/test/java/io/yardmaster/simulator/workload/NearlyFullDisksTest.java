package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.master.term.MasterSettings;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebalancing and repair use the remaining space, also if every disk is above the watermark. */
class NearlyFullDisksTest extends ScriptedFixture {
  @Override
  Settings createSettings() {
    return super.createSettings()
        .with(MasterSettings.MAX_CONCURRENT_MOVES, "4")
        .with(MasterSettings.DEAD_NODE_GRACE_PERIOD, "2m");
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 88, 93, 96, 98})
  void fullNodesGiveReplicasToNodesWithRoom(int usagePercent) {
    voters.subList(0, 2).forEach(node -> node.getModel().setDiskFull(true));
    voters.getLast().getModel().setDiskUsagePercent(usagePercent);

    List<NodeHost> added = List.of(addUsedNode(usagePercent), addUsedNode(usagePercent));
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).containsAll(added);
    assertLoadBecomesVisible();
  }

  @ParameterizedTest
  @ValueSource(ints = {91, 96})
  void relievesFullNodesIfEmptiestNodeHoldsTablet(int usagePercent) {
    voters.subList(0, 2).forEach(node -> node.getModel().setDiskFull(true));
    voters.getLast().getModel().setDiskUsagePercent(80);

    List<NodeHost> added = List.of(addUsedNode(usagePercent), addUsedNode(usagePercent));
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).containsAll(added).contains(voters.getLast());
    assertLoadBecomesVisible();
  }

  @Test
  void movesNothingBetweenDisksWithSameUsageLimit() {
    voters.subList(0, 2).forEach(node -> node.getModel().setDiskUsagePercent(94));
    voters.getLast().getModel().setDiskUsagePercent(80);

    NodeHost added = addUsedNode(91);
    for (int second = 0; second < 30; second++) {
      scheduler.runFor(Duration.ofSeconds(1));
      assertThat(added.getModel().getReplicas()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {93, 96})
  void repairPrefersNodeWithRoom(int usagePercent) {
    voters.forEach(node -> node.getModel().setDiskUsagePercent(usagePercent));
    for (int count = 0; count < 8; count++) {
      var _ = addUsedNode(100);
    }
    NodeHost spare = addUsedNode(usagePercent);

    decommissionNode(voters.getFirst());
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).contains(spare).doesNotContain(voters.getFirst());
  }

  @Test
  void balanceLeavesMarginBelowWatermarkIfAllDisksAreNearIt() {
    executeCommand(
        Command.newBuilder()
            .setCreateTable(Tables.defineTable("wide", KeyModel.DUPLICATE, /* bucketCount= */ 64)));
    voters.forEach(node -> node.getModel().setDiskUsagePercent(86));
    scheduler.runFor(SETTLE_TIME);

    NodeHost fuller = addUsedNode(89);
    NodeHost emptier = addUsedNode(87);
    scheduler.runFor(SETTLE_TIME);

    assertThat(emptier.getModel().getReplicas()).isNotEmpty();
    assertThat(fuller.getModel().getReplicas()).isEmpty();
  }

  private NodeHost addUsedNode(int usagePercent) {
    NodeHost node = cluster.getNode(cluster.startNewNode());
    node.getModel().setDiskUsagePercent(usagePercent);
    executeCommand(
        Command.newBuilder()
            .setAddNodes(Command.AddNodes.newBuilder().addAddresses(node.getAddress())));
    return node;
  }
}
