package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.StreamingTransaction;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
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
  void votersCatchUpFromSlowSourceWhileNewReplicaIsBeingCloned() {
    addNode().setCloneDelay(Duration.ofHours(1));
    decommissionNode(voters.getFirst());
    scheduler.runFor(Duration.ofSeconds(90));
    for (CoordinatorHost coordinator : cluster.getCoordinators()) {
      cluster
          .getNetwork()
          .delayLink(
              new Network.Link(voters.getFirst().getAddress(), coordinator.getAddress()),
              Duration.ofMillis(150));
    }
    long version = getPartition().visibleVersion();

    // Only the slow voter keeps the next version.
    for (NodeHost voter : voters.subList(1, 3)) {
      voter.backUpDisk();
    }
    assertLoadBecomesVisible();
    for (NodeHost voter : voters.subList(1, 3)) {
      voter.restoreDisk();
      voter.startIfDead();
    }
    scheduler.runFor(Duration.ofSeconds(5));
    var _ = startLoad(getServices(), /* twoPhase= */ false);
    scheduler.runFor(Duration.ofSeconds(5));

    assertThat(getPartition().visibleVersion()).isEqualTo(version + 2);
  }

  @Test
  void lateWriteOfThirdReplicaIsPublishedWithoutClone() {
    CoordinatorHost writer =
        Iterables.find(cluster.getCoordinators(), host -> !host.equals(cluster.getMaster()));
    cluster
        .getNetwork()
        .delayLink(
            new Network.Link(writer.getAddress(), voters.getLast().getAddress()),
            Duration.ofSeconds(3));

    // Unlike a grouped load, a two-phase one is not forwarded to another coordinator.
    CoordinatorHost.Services services = writer.getServices();
    getResult(
        startLoad(services, /* twoPhase= */ true)
            .thenCompose(
                load -> services.context().master().commitPrecommitted(load.txnId(), STEP)));
    scheduler.runFor(STEP);

    assertThat(countVisibleRows()).containsExactly(2, 2, 2);
    assertThat(scheduler.getCounters()).doesNotContain("node call: CLONE_REPLICA");
  }

  @Test
  void precommitOnOneSurvivingVoterDelaysNeitherReplacementNorLoads() {
    NodeHost replacement = addNode();
    voters.getLast().getModel().setDiskFull(true);
    long txnId = loadRow(/* twoPhase= */ true).txnId();
    voters.getLast().getModel().setDiskFull(false);

    cluster.destroyNode(voters.getFirst());
    for (int i = 0; i < 10; i++) {
      assertLoadBecomesVisible();
    }
    assertThat(listVoterHosts())
        .containsExactlyInAnyOrder(voters.get(1), voters.get(2), replacement);

    getServices().context().master().commitPrecommitted(txnId, STEP);
    assertThat(getResult(getServices().context().master().awaitVisible(txnId, STEP))).isTrue();
    assertLoadBecomesVisible();
    assertThat(listVoterHosts())
        .containsExactlyInAnyOrder(voters.get(1), voters.get(2), replacement);
  }

  @Test
  void streamingLoadSurvivesDecommissioningOfAllItsNodes() {
    TransactionContext context = getServices().loads().getTransactionContext();
    WriteSchema schema =
        WriteSchema.ofAllColumns(cluster.getCommittedImage().getTableOf(getPartition()));
    StreamingTransaction transaction =
        new StreamingTransaction(context, schema, CommitOptions.UNCONDITIONAL);
    LongSupplier deadline = () -> context.createDeadline(STEP);
    BatchBuilder rows = new BatchBuilder(Tables.TYPES);
    rows.appendValues(0L, 0L, 0L);
    RowBuffer buffer = new RowBuffer(schema);
    buffer.appendRows(getPartition().id(), rows.build());
    var _ = getResult(transaction.getPreviousWrite());
    transaction.writeRows(buffer.takeRows(), deadline);

    List<NodeHost> replacements = List.of(addNode(), addNode(), addNode());
    voters.forEach(this::decommissionNode);
    scheduler.runFor(SETTLE_TIME);
    LoadResult result =
        getResult(
            transaction.commit(
                buffer.takeRows(), LoadLabel.newBuilder().setLabel("long").build(), deadline));
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(result.state()).isEqualTo(TransactionState.VISIBLE);
    assertThat(listVoterHosts()).containsExactlyInAnyOrderElementsOf(replacements);
    assertThat(countVisibleRows()).containsExactly(2, 2, 2);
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
