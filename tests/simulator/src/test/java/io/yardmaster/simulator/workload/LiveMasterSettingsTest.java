package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each live setting of the master changes what the running master does. */
class LiveMasterSettingsTest extends ScriptedFixture {
  private static final int BUCKET_COUNT = 24;

  @BeforeEach
  @Override
  void createTablet() {
    createTable(3, BUCKET_COUNT);
    loadEveryBucket("all");
  }

  @Override
  Settings createSettings() {
    return super.createSettings().with(MasterSettings.PLACEMENT_GROUP_SIZE, "1");
  }

  @Test
  void changesGracePeriodAcrossRestartsUntilReset() {
    addNode();
    assignSetting("dead_node_grace_period", "1h");

    voters.getFirst().getProcess().kill();
    scheduler.runFor(SETTLE_TIME);
    restartCoordinators();

    assertThat(listVoterHosts()).contains(voters.getFirst());

    Command.Builder reset = Command.newBuilder();
    reset.getChangeSettingsBuilder().addResetSettings("dead_node_grace_period");
    executeCommand(reset);
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).doesNotContain(voters.getFirst());
  }

  @Test
  void changesHeartbeatTimeout() {
    addNode();
    assignSetting("node_heartbeat_timeout", "1m");

    voters.getFirst().getProcess().pause();
    scheduler.runFor(SETTLE_TIME);

    assertThat(getServices().context().health().getStatus().getNodesList())
        .allMatch(node -> node.getAlive());
  }

  @Test
  void startsAndStopsRebalancing() {
    NodeHost added = addNode();
    scheduler.runFor(SETTLE_TIME);
    assertThat(countReplicas(added)).isZero();

    assignSetting("max_concurrent_moves", "4");
    scheduler.runFor(SETTLE_TIME);

    assertThat(countReplicas(added)).isPositive();

    assignSetting("max_concurrent_moves", "0");
    NodeHost later = addNode();
    scheduler.runFor(SETTLE_TIME);

    assertThat(countReplicas(later)).isZero();
    assertThat(getRepairStatus().getPendingTabletCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"max_concurrent_repairs", "max_clones_per_node"})
  void changesRateOfRunningRepair(String name) {
    addNode().setCloneDelay(Duration.ofSeconds(9));
    assignSetting(name, "1");

    decommissionNode(voters.getFirst());
    scheduler.runFor(Duration.ofSeconds(4));

    assertThat(getRepairStatus().getRunningCloneCount()).isOne();

    assignSetting(name, "3");
    scheduler.runFor(STEP);

    assertThat(getRepairStatus().getRunningCloneCount()).isEqualTo(3);
  }

  @Test
  void changesDiskWatermark() {
    voters.getFirst().getModel().setDiskUsagePercent(60);
    addNode();
    assignSetting("max_concurrent_moves", "32");
    scheduler.runFor(SETTLE_TIME);
    assertThat(countReplicas(voters.getFirst())).isGreaterThan(BUCKET_COUNT / 2);

    assignSetting("disk_high_watermark_percent", "50");
    scheduler.runFor(SETTLE_TIME.multipliedBy(6));

    assertThat(countReplicas(voters.getFirst())).isZero();
  }

  @Test
  void changesRetentionOfRecycledTable() {
    Command.Builder drop = Command.newBuilder();
    drop.getDropTableBuilder().setTableId(getPartition().tableId());
    executeCommand(drop);
    scheduler.runFor(SETTLE_TIME);
    assertThat(cluster.getCommittedImage().catalog().recycleBin()).isNotEmpty();

    assignSetting("recycle_bin_retention", "10s");
    scheduler.runFor(SETTLE_TIME);

    assertThat(cluster.getCommittedImage().catalog().recycleBin()).isEmpty();
  }

  @Test
  void changesReplicaLimit() {
    Command.Builder addition = Command.newBuilder();
    addition
        .getAddPartitionsBuilder()
        .setTableId(getPartition().tableId())
        .addPartitions(Tables.definePartition(1).toBuilder().setBucketCount(1));

    assignSetting("max_replicas_per_node", Integer.toString(BUCKET_COUNT));
    var refusal = getServices().context().master().execute(addition.build());
    scheduler.runFor(STEP);

    assertThat(refusal.exceptionNow()).hasMessageContaining("max_replicas_per_node=24");

    assignSetting("max_replicas_per_node", "100");
    executeCommand(addition);
  }

  private void assignSetting(String name, String text) {
    Command.Builder command = Command.newBuilder();
    command.getChangeSettingsBuilder().getAssignedBuilder().putSettings(name, text);
    executeCommand(command);
  }

  private long countReplicas(NodeHost node) {
    return getPartition().layout().getTablets().stream()
        .flatMap(tablet -> tablet.getVoters().stream())
        .filter(voter -> getHost(voter).equals(node))
        .count();
  }
}
