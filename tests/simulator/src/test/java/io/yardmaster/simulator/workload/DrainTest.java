package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.stream.TwoPhaseCommit;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Placement and repair while a node is drained. The grace period is 1 s. */
class DrainTest extends ScriptedFixture {
  private static final Duration REPAIR_DELAY = Duration.ofMinutes(3);
  private static final int BUCKET_COUNT = 24;

  @BeforeEach
  @Override
  void createTablet() {}

  @Override
  Settings createSettings() {
    return super.createSettings()
        .with(IngestSettings.MAX_LOGGED_LOAD_BYTES, "32MiB")
        .with(MasterSettings.MAX_CONCURRENT_MOVES, "32")
        .with(MasterSettings.PLACEMENT_GROUP_SIZE, "1");
  }

  @Test
  void placesAndMovesNoReplicaOntoDrainedNodeUntilCancelled() {
    NodeHost drained = Stream.generate(this::addNode).limit(4).toList().getFirst();
    drainNode(drained, Command.DrainNodes.newBuilder());

    createTableOnExistingNodes(3, BUCKET_COUNT);
    assertLoadBecomesVisible();
    scheduler.runFor(SETTLE_TIME);

    assertThat(hasReplica(drained)).isFalse();

    drainNode(drained, Command.DrainNodes.newBuilder().setCancel(true));
    scheduler.runFor(SETTLE_TIME);

    assertThat(hasReplica(drained)).isTrue();
  }

  @Test
  void placesOnDrainedNodeIfTooFewOthersExist() {
    NodeHost drained = Stream.generate(this::addNode).limit(3).toList().getFirst();
    drainNode(drained, Command.DrainNodes.newBuilder());

    createTableOnExistingNodes(3, /* bucketCount= */ 1);

    assertThat(hasReplica(drained)).isTrue();
    assertLoadBecomesVisible();
  }

  @Test
  void separatesReplicasThatShareTheNextDrainedRack() {
    List<NodeHost> nodes = addNodesInRacksOfTwo(6);
    List<NodeHost> firstRack = nodes.subList(0, 2);
    List<NodeHost> secondRack = nodes.subList(2, 4);
    firstRack.forEach(node -> drainNode(node, Command.DrainNodes.newBuilder()));
    createTableOnExistingNodes(3, BUCKET_COUNT);
    loadEveryBucket("all");
    secondRack.forEach(node -> drainNode(node, Command.DrainNodes.newBuilder()));
    assertThat(countReplicasOfEachTablet(secondRack)).contains(2L);

    firstRack.forEach(node -> drainNode(node, Command.DrainNodes.newBuilder().setCancel(true)));
    scheduler.runFor(SETTLE_TIME);

    assertThat(countReplicasOfEachTablet(secondRack)).containsOnly(1L);
  }

  @Test
  void separatesLogReplicasThatShareTheNextDrainedRack() {
    List<NodeHost> nodes = addNodesInRacksOfTwo(5);
    List<NodeHost> firstRack = nodes.subList(0, 2);
    List<NodeHost> secondRack = nodes.subList(2, 4);
    firstRack.forEach(node -> drainNode(node, Command.DrainNodes.newBuilder()));
    createTableOnExistingNodes(3, /* bucketCount= */ 1);
    long txnId = loadRow(/* twoPhase= */ true).txnId();
    assertThat(cluster.getCommittedImage().partitions().values())
        .anyMatch(CommitLogs::isCommitLog)
        .anyMatch(PrecommitRedoLogs::isRedoLog);
    secondRack.forEach(node -> drainNode(node, Command.DrainNodes.newBuilder()));
    assertThat(countReplicasOfEachTablet(secondRack)).containsOnly(2L);

    firstRack.forEach(node -> drainNode(node, Command.DrainNodes.newBuilder().setCancel(true)));
    scheduler.runFor(SETTLE_TIME);

    assertThat(countReplicasOfEachTablet(secondRack)).containsOnly(1L);
    secondRack.forEach(node -> node.getProcess().kill());
    CoordinatorHost.Services services = getServices();
    TwoPhaseCommit.Result result =
        getResult(
            new TwoPhaseCommit(services.loads())
                .commitTransaction(services.context().metadata().getTransaction(txnId)));
    assertThat(result.state()).isEqualTo(TransactionState.VISIBLE);
  }

  @Test
  void postponesRepairAcrossRestartsUntilTheStatedTime() {
    NodeHost stopped = stopNodeWithPostponedRepair();

    restartCoordinators();
    assertLoadBecomesVisible();
    scheduler.runFor(SETTLE_TIME);

    assertThat(hasReplica(stopped)).isTrue();
    assertThat(getRepairStatus().getFinishedCloneCount()).isZero();

    scheduler.runFor(REPAIR_DELAY);

    assertThat(hasReplica(stopped)).isFalse();
  }

  @Test
  void repairsOnceDrainIsCancelled() {
    NodeHost stopped = stopNodeWithPostponedRepair();

    drainNode(stopped, Command.DrainNodes.newBuilder().setCancel(true));
    scheduler.runFor(SETTLE_TIME);

    assertThat(hasReplica(stopped)).isFalse();
  }

  @Test
  void catchesUpNodeThatReturnsWhileDrained() {
    NodeHost stopped = stopNodeWithPostponedRepair();
    assertLoadBecomesVisible();

    stopped.startIfDead();
    scheduler.runFor(SETTLE_TIME);

    assertThat(hasReplica(stopped)).isTrue();
    assertThat(countVisibleRows()).containsExactly(2, 2, 2);
  }

  @Test
  void restoresMajorityIfAnotherNodeDiesDuringPostponement() {
    NodeHost stopped = stopNodeWithPostponedRepair();

    voters.getLast().getProcess().kill();
    scheduler.runFor(SETTLE_TIME);

    assertLoadBecomesVisible();
    assertThat(hasReplica(stopped)).isTrue();
  }

  private NodeHost stopNodeWithPostponedRepair() {
    super.createTablet();
    addNode();
    NodeHost node = voters.getFirst();
    drainNode(node, Command.DrainNodes.newBuilder().setRepairDelayMillis(REPAIR_DELAY.toMillis()));
    node.getProcess().kill();
    scheduler.runFor(SETTLE_TIME);
    return node;
  }

  private void drainNode(NodeHost node, Command.DrainNodes.Builder command) {
    executeCommand(Command.newBuilder().setDrainNodes(command.addAddresses(node.getAddress())));
  }

  private List<NodeHost> addNodesInRacksOfTwo(int nodeCount) {
    List<NodeHost> nodes = Stream.generate(this::addNode).limit(nodeCount).toList();
    for (int index = 0; index < nodes.size(); index++) {
      Command.Builder tag = Command.newBuilder();
      tag.getModifyNodesBuilder()
          .addAddresses(nodes.get(index).getAddress())
          .setRack("r" + index / 2);
      executeCommand(tag);
    }
    return nodes;
  }

  private List<Long> countReplicasOfEachTablet(List<NodeHost> nodes) {
    return cluster.getCommittedImage().partitions().values().stream()
        .flatMap(partition -> partition.layout().getTablets().stream())
        .map(
            tablet -> tablet.replicas().stream().map(this::getHost).filter(nodes::contains).count())
        .toList();
  }

  private boolean hasReplica(NodeHost node) {
    return cluster.getCommittedImage().nodes().values().stream()
        .filter(candidate -> candidate.getAddress().equals(node.getAddress()))
        .map(StorageNode::getId)
        .anyMatch(getPartition().layout()::hasReplicaOn);
  }
}
