package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.node.NodeModel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void relievesRefusingNodeIfDestinationHasMoreFreeSpace() {
    voters.forEach(node -> node.getModel().setDiskUsagePercent(97));
    NodeHost added = addUsedNode(95);
    voters.getFirst().getModel().setMinFreePercent(4);

    assertLoadBecomesVisible();
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).containsExactlyInAnyOrder(voters.get(1), voters.get(2), added);
  }

  @Test
  void fillsNoDestinationToFreeSpaceOfRefusingNode() {
    voters.forEach(node -> node.getModel().setDiskUsagePercent(94));
    NodeHost added = addUsedNode(92);
    voters.getFirst().getModel().setMinFreePercent(7);

    assertLoadBecomesVisible();
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).doesNotContain(added);
  }

  @Test
  @ExpectedToFail(
      value = "CORE-24: no heartbeat reveals that the destination has a lower min_free_bytes",
      withExceptions = AssertionError.class)
  void relievesNodeThatRefusesWritesWithinUsageLimitOfOthers() {
    voters.forEach(node -> node.getModel().setDiskUsagePercent(96));
    NodeHost added = addUsedNode(96);
    voters.getFirst().getModel().setMinFreePercent(5);

    assertLoadBecomesVisible();
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).containsExactlyInAnyOrder(voters.get(1), voters.get(2), added);
  }

  @Test
  @ExpectedToFail(
      value = "CORE-24: the master does not see the DISK_FULL of a load that fails",
      withExceptions = AssertionError.class)
  void relievesMajorityThatRefusesWritesWithinUsageLimitOfOthers() {
    voters.forEach(node -> node.getModel().setDiskUsagePercent(96));
    NodeHost added = addUsedNode(96);
    voters.subList(0, 2).forEach(node -> node.getModel().setMinFreePercent(5));

    var _ = startLoad(getServices(), /* twoPhase= */ false);
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).contains(added);
  }

  @Test
  void relievesFullNodeIfEmptiestNodeSharesRackWithOtherReplica() {
    NodeHost holder = addUsedNode(80, "a");
    decommissionNode(voters.getLast());
    scheduler.runFor(SETTLE_TIME);
    voters.getFirst().getModel().setDiskFull(true);

    var _ = addUsedNode(80, "a");
    NodeHost added = addUsedNode(91, "b");
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).containsExactlyInAnyOrder(voters.get(1), holder, added);
  }

  @Test
  void relievesFullNodeIfEmptiestNodeLacksRoomForReplica() {
    voters.forEach(node -> node.getModel().setReplicaSizePercent(2));
    voters.getFirst().getModel().setDiskFull(true);

    var _ = addUsedNode(89);
    NodeHost added = addUsedNode(91);
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).containsExactlyInAnyOrder(voters.get(1), voters.get(2), added);
  }

  @Test
  @ExpectedToFail(
      value = "CORE-7: a disk is relieved only after loads have taken it above the watermark",
      withExceptions = AssertionError.class)
  void relievesDiskBeforeLoadsExceedWatermark() {
    NodeModel filled = voters.getFirst().getModel();
    filled.setDiskUsagePercent(
        createSettings().get(MasterSettings.DISK_HIGH_WATERMARK_PERCENT) - 1);
    addNode();
    scheduler.runFor(SETTLE_TIME);

    assertLoadBecomesVisible();

    assertThat(filled.getReplicas())
        .allMatch(replica -> replica.getContiguousVersion() < getPartition().visibleVersion());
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
    return addUsedNode(usagePercent, /* rack= */ "");
  }

  private NodeHost addUsedNode(int usagePercent, String rack) {
    NodeHost node = cluster.getNode(cluster.startNewNode());
    node.getModel().setDiskUsagePercent(usagePercent);
    executeCommand(
        Command.newBuilder()
            .setAddNodes(
                Command.AddNodes.newBuilder().addAddresses(node.getAddress()).setRack(rack)));
    return node;
  }
}
