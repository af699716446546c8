package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.stream.TwoPhaseCommit;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitLogTest extends ScriptedFixture {

  @Override
  Settings createSettings() {
    return super.createSettings().with(IngestSettings.MAX_JOURNALED_LOAD_BYTES, "64KiB");
  }

  @Test
  void logOnOtherNodesIsReplacedBeforeItCanStallPartition() {
    long txnId = loadRow(/* twoPhase= */ true).txnId();
    Partition firstLog = getCurrentLog();
    IntStream.range(0, 6).forEach(_ -> addNode());
    voters.forEach(this::decommissionNode);
    scheduler.runFor(SETTLE_TIME);
    assertThat(CommitLogs.isColocated(getCurrentLog(), getPartition())).isFalse();

    assertThat(commitLoad(txnId)).isEqualTo(TransactionState.VISIBLE);

    assertThat(getPartition().writes().commitLogIds()).hasSize(2).startsWith(firstLog.id());
    assertThat(getCurrentLog().rowCount()).isEqualTo(1);
    cluster.getNodes().stream()
        .filter(node -> !listVoterHosts().contains(node))
        .forEach(node -> node.getProcess().kill());
    assertThat(commitLoad(loadRow(/* twoPhase= */ true).txnId()))
        .isEqualTo(TransactionState.VISIBLE);
  }

  @Test
  void logIsNotReplacedWhileNoTabletHasAllItsNodes() {
    commitLoad(loadRow(/* twoPhase= */ true).txnId());
    voters.getLast().getProcess().kill();
    scheduler.runFor(SETTLE_TIME);

    assertThat(commitLoad(loadRow(/* twoPhase= */ true).txnId()))
        .isEqualTo(TransactionState.VISIBLE);

    assertThat(getPartition().writes().commitLogIds()).hasSize(1);
  }

  @Test
  void logFollowsReplicationFactorOfItsPartition() {
    commitLoad(loadRow(/* twoPhase= */ true).txnId());
    addNode();
    Command.Builder command = Command.newBuilder();
    command
        .getSetReplicationFactorBuilder()
        .setTableId(getPartition().tableId())
        .setReplicationFactor(4);

    executeCommand(command);
    scheduler.runFor(SETTLE_TIME);

    assertThat(getCurrentLog().layout().getTablet(0).replicas()).hasSize(4);
  }

  @Test
  void logIsPurgedWithItsPartition() {
    commitLoad(loadRow(/* twoPhase= */ true).txnId());

    executeCommand(
        Command.newBuilder()
            .setDropTable(
                Command.DropTable.newBuilder()
                    .setTableId(getPartition().tableId())
                    .setForce(true)));
    scheduler.runFor(Duration.ofMinutes(3));

    assertThat(cluster.getCommittedImage().partitions()).isEmpty();
    assertThat(voters).allMatch(node -> node.getModel().getReplicas().isEmpty());
  }

  private Partition getCurrentLog() {
    return CommitLogs.findCurrentLog(cluster.getCommittedImage(), getPartition()).orElseThrow();
  }

  private TransactionState commitLoad(long txnId) {
    CoordinatorHost.Services services = getServices();
    return getResult(
            new TwoPhaseCommit(services.loads())
                .commitTransaction(services.context().metadata().getTransaction(txnId)))
        .state();
  }
}
