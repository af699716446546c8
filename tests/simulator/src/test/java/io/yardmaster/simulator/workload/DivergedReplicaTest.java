package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.protocol.PublishVersionsRequest;
import io.yardmaster.protocol.WriteRowsRequest;
import io.yardmaster.simulator.node.NodeModel;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Replicas with a version that the journal never committed. */
class DivergedReplicaTest extends ScriptedFixture {
  private static final Duration REPORT_DELAY = Duration.ofSeconds(70);

  @Test
  void stopsLoadsUntilDiskIsReplaced() {
    Replica diverged = getTablet().replicas().getFirst();
    publishForeignVersion(diverged, 50);
    scheduler.runFor(REPORT_DELAY);
    restartCoordinators();

    assertThat(getRepairStatus().getAlertsList()).anyMatch(alert -> alert.contains("version=50"));
    assertThatThrownBy(() -> loadRow(/* twoPhase= */ false))
        .hasMessageContaining("never committed");

    getHost(diverged).wipeDisk();
    getHost(diverged).startIfDead();
    scheduler.runFor(SETTLE_TIME);

    assertThat(getRepairStatus().getAlertsList()).isEmpty();
    assertLoadBecomesVisible();
    assertThat(countVisibleRows()).containsExactly(2, 2, 2);
  }

  @Test
  void neverServesForeignVersionAfterItsNodeWasDown() {
    Replica diverged = getTablet().replicas().getFirst();
    publishForeignVersion(diverged, getPartition().committedVersion() + 1);
    scheduler.runFor(REPORT_DELAY);

    getHost(diverged).getProcess().kill();
    restartCoordinators();
    assertLoadBecomesVisible();
    getHost(diverged).startIfDead();
    scheduler.runFor(SETTLE_TIME);

    assertThat(countVisibleRows()).containsExactly(2, 2, 2);
  }

  @Test
  void keepsDivergedMajorityAndAlertAcrossFailoverWithoutReports() {
    Tablet tablet = getTablet();
    tablet.replicas().forEach(replica -> publishForeignVersion(replica, 3));
    scheduler.runFor(REPORT_DELAY);

    voters.forEach(voter -> voter.getProcess().kill());
    restartCoordinators();

    assertThat(getRepairStatus().getAlertsList()).anyMatch(alert -> alert.contains("version=3"));
    assertThat(getTablet()).isEqualTo(tablet);
  }

  @Test
  void refusesSecondPhase() {
    long txnId = loadRow(/* twoPhase= */ true).txnId();
    publishForeignVersion(getTablet().replicas().getFirst(), 3);
    scheduler.runFor(REPORT_DELAY);

    assertThatThrownBy(
            () -> getResult(getServices().context().master().commitPrecommitted(txnId, STEP)))
        .hasMessageContaining("never committed");
  }

  private void publishForeignVersion(Replica replica, long version) {
    long foreignTxnId = Long.MAX_VALUE;
    WriteRowsRequest.Builder write = WriteRowsRequest.newBuilder().setTxnId(foreignTxnId);
    write.addItemsBuilder().setTabletId(getTablet().id()).setReplicaId(replica.id()).setLast(true);
    PublishVersionsRequest.Builder publish = PublishVersionsRequest.newBuilder();
    publish
        .addTransactionsBuilder()
        .setTxnId(foreignTxnId)
        .addPartitionsBuilder()
        .setPartitionId(getPartition().id())
        .setVersion(version);
    MetadataImage image = cluster.getCommittedImage();
    NodeModel node = getHost(replica).getModel();
    node.handleRequest(image.newRequest(replica.nodeId()).setWriteRows(write).build());
    node.handleRequest(image.newRequest(replica.nodeId()).setPublishVersions(publish).build());
  }
}
