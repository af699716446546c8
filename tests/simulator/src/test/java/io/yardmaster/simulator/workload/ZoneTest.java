package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.node.ReplicaModel;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Placement and repair on three zones of three nodes. */
class ZoneTest extends ScriptedFixture {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(10);
  private static final int BUCKET_COUNT = 24;

  private List<NodeHost> nodes;

  @BeforeEach
  @Override
  void createTablet() {
    nodes = Stream.generate(this::addNode).limit(9).toList();
  }

  @Override
  Settings createSettings() {
    return Settings.DEFAULTS
        .with(MasterSettings.DEAD_NODE_GRACE_PERIOD, GRACE_PERIOD.toSeconds() + "s")
        .with(MasterSettings.PLACEMENT_GROUP_SIZE, "1")
        .with(MasterSettings.PLACEMENT_PERIOD, "1");
  }

  @Test
  void spreadsExistingTabletsOnceNodesHaveZones() {
    createTableOnExistingNodes(3, BUCKET_COUNT);
    assertLoadBecomesVisible();

    assignZones();
    scheduler.runFor(SETTLE_TIME.multipliedBy(2));

    assertEachTabletUsesAllZones();
    assertLoadBecomesVisible();
  }

  @Test
  void keepsReplicasOfLostZoneAndCatchesUpWhenItReturns() {
    createTableInZones();
    List<Tablet> tablets = listTablets();

    loseZone(0);
    assertLoadBecomesVisible();
    assertThat(getRepairStatus().getAlertsList())
        .singleElement()
        .asString()
        .contains("3 of its 3 backends", "ALTER SYSTEM DECOMMISSION ZONE 'zone0'");
    assertThat(getRepairStatus().getLostZoneCount()).isOne();
    restartCoordinators();
    assertThat(getRepairStatus().getFinishedCloneCount()).isZero();
    listZoneNodes(0).forEach(NodeHost::startIfDead);
    scheduler.runFor(SETTLE_TIME);

    assertThat(listTablets()).isEqualTo(tablets);
    assertThat(getRepairStatus().getAlertsList()).isEmpty();
    assertThat(getRepairStatus().getFinishedCloneCount()).isPositive();
    assertThat(getRepairStatus().getPendingTabletCount()).isZero();
  }

  @Test
  void copiesOnlyMissedRowsOfRarelyLoadedTabletAfterFailover() {
    assignZones();
    createTableOnExistingNodes(3, /* bucketCount= */ 1);
    loadEveryBucket("before");
    loseZone(0);

    for (int load = 0; load < 3; load++) {
      assertLoadBecomesVisible();
      restartCoordinators();
      scheduler.runFor(SETTLE_TIME);
    }
    listZoneNodes(0).forEach(NodeHost::startIfDead);
    scheduler.runFor(SETTLE_TIME);

    assertThat(nodes.stream().mapToLong(NodeHost::getClonedRowCount).sum()).isEqualTo(3);
    scheduler.runFor(Duration.ofMinutes(2));
    assertThat(getMaxRowsetCount()).isOne();
  }

  @Test
  void compactsBusyTabletWhileZoneIsLost() {
    assignZones();
    createTableOnExistingNodes(3, /* bucketCount= */ 1);
    loseZone(0);

    for (int load = 0; load < 20; load++) {
      assertLoadBecomesVisible();
      assertThat(getMaxRowsetCount()).isLessThan(10);
    }
  }

  @Test
  void catchesUpAllNodesOfZoneAtOnce() {
    assignZones();
    createTableOnExistingNodes(3, /* bucketCount= */ 600);
    loseZone(0);
    loadEveryBucket("all");
    listZoneNodes(0).forEach(node -> node.setCloneDelay(Duration.ofSeconds(1)));

    listZoneNodes(0).forEach(NodeHost::startIfDead);
    scheduler.runFor(Duration.ofSeconds(45));

    // Each node has 6 clone slots, so one node at a time would take 100 s.
    assertThat(getRepairStatus().getFinishedCloneCount()).isEqualTo(600);
  }

  @Test
  void givesLastNodeOfReturningZoneNewGracePeriod() {
    createTableInZones();
    List<Tablet> tablets = listTablets();
    loseZone(0);

    listZoneNodes(0).subList(0, 2).forEach(NodeHost::startIfDead);
    scheduler.runFor(GRACE_PERIOD.minusSeconds(1));
    assertThat(listTablets()).isEqualTo(tablets);

    scheduler.runFor(SETTLE_TIME);
    assertNoReplicaOn(listZoneNodes(0).subList(2, 3));
    assertEachTabletUsesAllZones();
  }

  @Test
  void rebuildsLostZoneOnceItIsDecommissioned() {
    createTableInZones();
    loseZone(0);

    listZoneNodes(0).forEach(this::decommissionNode);
    scheduler.runFor(SETTLE_TIME);

    assertThat(cluster.getCommittedImage().nodes()).hasSize(6);
    assertThat(getRepairStatus().getAlertsList()).isEmpty();
    assertLoadBecomesVisible();
  }

  @Test
  void replacesDeadNodeOfAnotherZoneWhileZoneIsLost() {
    createTableInZones();
    loseZone(0);

    listZoneNodes(1).getFirst().getProcess().kill();
    scheduler.runFor(GRACE_PERIOD.plus(SETTLE_TIME));

    assertNoReplicaOn(listZoneNodes(1).subList(0, 1));
    assertEachTabletUsesAllZones();
    assertLoadBecomesVisible();
  }

  @Test
  void relievesFullDiskOfAnotherZoneWhileZoneIsLost() {
    createTableInZones();
    loseZone(0);
    NodeHost fullNode = listZoneNodes(1).getFirst();

    fullNode.getModel().setDiskUsagePercent(95);
    for (int load = 0; load < 40; load++) {
      assertLoadBecomesVisible();
    }

    assertNoReplicaOn(List.of(fullNode));
    assertEachTabletUsesAllZones();
  }

  @Test
  void createsTableWhileZoneIsLostAndSpreadsItAfterwards() {
    assignZones();
    loseZone(0);

    createTableOnExistingNodes(3, BUCKET_COUNT);
    assertLoadBecomesVisible();
    assertNoReplicaOn(listZoneNodes(0));
    listZoneNodes(0).forEach(NodeHost::startIfDead);
    scheduler.runFor(STEP);
    long tableId = getPartition().tableId();
    Command.Builder addition = Command.newBuilder();
    addition
        .getAddPartitionsBuilder()
        .setTableId(tableId)
        .addPartitions(Tables.definePartition(1).toBuilder().setBucketCount(BUCKET_COUNT));
    long partitionId =
        getResult(getServices().context().master().execute(addition.build())).getPartitionIds(0);

    assertUsesAllZones(cluster.getCommittedImage().getPartition(partitionId).layout().getTablets());
    scheduler.runFor(SETTLE_TIME.multipliedBy(2));
    assertEachTabletUsesAllZones();
  }

  @Test
  void restoresMajorityOfTabletsWithTwoReplicasInLostZone() {
    assignZones();
    loseZone(0);
    createTableOnExistingNodes(3, BUCKET_COUNT);
    loadEveryBucket("before");
    assertThat(listTablets()).map(tablet -> countReplicasInZone(tablet, 1)).contains(1L, 2L);

    listZoneNodes(0).forEach(NodeHost::startIfDead);
    loseZone(1);

    assertThat(listTablets()).map(tablet -> countReplicasInZone(tablet, 1)).containsOnly(1L);
    assertThat(getRepairStatus().getPendingTabletCount()).isZero();
    loadEveryBucket("after");
  }

  @Test
  void acceptsLoadsAgainAfterLossOfOneOfTwoZones() {
    assignZones();
    listZoneNodes(2).forEach(this::decommissionNode);
    createTableOnExistingNodes(3, BUCKET_COUNT);
    loadEveryBucket("before");
    scheduler.runFor(SETTLE_TIME);

    loseZone(0);

    assertThat(listTablets()).map(tablet -> countReplicasInZone(tablet, 0)).containsOnly(1L);
    loadEveryBucket("after");
  }

  @Test
  void replacesNodesOfOneZoneThatDieOneAfterTheOther() {
    createTableInZones();

    for (NodeHost node : listZoneNodes(0).subList(0, 2)) {
      node.getProcess().kill();
      scheduler.runFor(GRACE_PERIOD.plus(SETTLE_TIME));
    }
    restartCoordinators();

    assertNoReplicaOn(listZoneNodes(0).subList(0, 2));
    assertEachTabletUsesAllZones();
    assertThat(getRepairStatus().getAlertsList()).isEmpty();
  }

  @Test
  void usesZoneWhoseNewNodesHaveNotStarted() {
    assignZones();
    List<String> addresses = Stream.generate(cluster::startNewNode).limit(4).toList();
    addresses.forEach(address -> cluster.getNode(address).getProcess().kill());
    executeCommand(
        Command.newBuilder()
            .setAddNodes(
                Command.AddNodes.newBuilder().addAllAddresses(addresses).setZone("zone0")));
    scheduler.runFor(SETTLE_TIME);

    createTableOnExistingNodes(3, BUCKET_COUNT);

    assertEachTabletUsesAllZones();
    assertThat(getRepairStatus().getAlertsList()).isEmpty();
  }

  @Test
  void keepsReplicaOfLostZoneWhoseOtherNodesAreEmpty() {
    assignZones();
    createTableOnExistingNodes(3, /* bucketCount= */ 1);
    assertLoadBecomesVisible();
    List<Tablet> tablets = listTablets();

    loseZone(0);

    assertThat(listTablets()).isEqualTo(tablets);
  }

  private int getMaxRowsetCount() {
    return nodes.stream()
        .flatMap(node -> node.getModel().getReplicas().stream())
        .mapToInt(ReplicaModel::getRowsetCount)
        .max()
        .orElseThrow();
  }

  private long countReplicasInZone(Tablet tablet, int zone) {
    return tablet.replicas().stream()
        .map(this::getHost)
        .filter(listZoneNodes(zone)::contains)
        .count();
  }

  private void createTableInZones() {
    assignZones();
    createTableOnExistingNodes(3, BUCKET_COUNT);
    assertEachTabletUsesAllZones();
    assertLoadBecomesVisible();
    scheduler.runFor(SETTLE_TIME);
  }

  private void assignZones() {
    for (int zone = 0; zone < 3; zone++) {
      executeCommand(
          Command.newBuilder()
              .setModifyNodes(
                  Command.ModifyNodes.newBuilder()
                      .addAllAddresses(
                          listZoneNodes(zone).stream().map(NodeHost::getAddress).toList())
                      .setZone("zone" + zone)));
    }
  }

  private void loseZone(int zone) {
    listZoneNodes(zone).forEach(node -> node.getProcess().kill());
    scheduler.runFor(GRACE_PERIOD.plus(SETTLE_TIME));
  }

  private List<NodeHost> listZoneNodes(int zone) {
    return IntStream.range(3 * zone, 3 * zone + 3).mapToObj(nodes::get).toList();
  }

  private List<Tablet> listTablets() {
    return cluster.getCommittedImage().partitions().values().stream()
        .map(Partition::layout)
        .flatMap(layout -> layout.getTablets().stream())
        .toList();
  }

  private void assertNoReplicaOn(List<NodeHost> hosts) {
    assertThat(listTablets())
        .flatMap(Tablet::replicas)
        .map(this::getHost)
        .doesNotContainAnyElementsOf(hosts);
  }

  private void assertEachTabletUsesAllZones() {
    assertUsesAllZones(listTablets());
  }

  private void assertUsesAllZones(List<Tablet> tablets) {
    MetadataImage image = cluster.getCommittedImage();
    assertThat(tablets)
        .isNotEmpty()
        .allSatisfy(
            tablet ->
                assertThat(tablet.getVoters())
                    .map(Replica::nodeId)
                    .map(nodeId -> image.getNode(nodeId).getZone())
                    .containsExactlyInAnyOrder("zone0", "zone1", "zone2"));
  }
}
