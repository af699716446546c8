package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cluster.proto.Probe;
import io.yardmaster.common.Settings;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Reply;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.rpc.TrafficClass;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.node.ReplicaModel;
import io.yardmaster.simulator.runtime.Host;
import io.yardmaster.simulator.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loads and repair make progress while a fault lasts, with one to five replicas. */
class PersistentFaultTest extends ScriptedFixture {
  private static final Duration GRACE_PERIOD = Duration.ofMinutes(2);
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration LOAD_INTERVAL = Duration.ofMillis(40);
  private static final int MAX_REPLICAS_PER_NODE = 300;

  /** Each test creates its own table. */
  @Override
  void createTablet() {}

  @Override
  Settings createSettings() {
    return super.createSettings()
        .with(MasterSettings.MAX_REPLICAS_PER_NODE, String.valueOf(MAX_REPLICAS_PER_NODE))
        .with(MasterSettings.DEAD_NODE_GRACE_PERIOD, GRACE_PERIOD.toSeconds() + "s");
  }

  @Test
  void masterWithoutRouteToMinorityOfNodesHandsOverOnce() {
    createLoadedTable(3);
    addNode();
    addNode();
    CoordinatorHost master = cluster.getMaster();
    var _ = blockLinks(master, voters.subList(0, 2));
    scheduler.runFor(Duration.ofSeconds(30));

    CoordinatorHost successor = cluster.getMaster();
    assertThat(successor).isNotSameAs(master);
    assertThat(getResult(startLoad(successor.getServices(), /* twoPhase= */ false)).state())
        .isEqualTo(TransactionState.VISIBLE);
    for (int second = 0; second < 60; second++) {
      scheduler.runFor(Duration.ofSeconds(1));
      assertThat(cluster.getMaster()).isSameAs(successor);
    }
  }

  @Test
  void masterThatLosesLargeRequestsHandsOver() {
    createLoadedTable(3);
    CoordinatorHost master = cluster.getMaster();
    voters.forEach(node -> limitMessageSize(master, node));

    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getMaster()).isNotSameAs(master);
  }

  @Test
  void reportsCoordinatorThatLosesLargeReplies() {
    createTable(3, /* bucketCount= */ 128);
    CoordinatorHost affected = cluster.getCoordinators().getLast();
    voters.forEach(node -> limitMessageSize(node, affected));
    Replica replica = getTablet().getVoters().getFirst();

    CompletableFuture<Reply> read = requestLargeReply(affected, replica);
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(read).isCompletedExceptionally();
    assertThat(getRepairStatus().getAlertsList())
        .singleElement()
        .asString()
        .contains(affected.getAddress(), getHost(replica).getAddress());
    assertThat(cluster.getCoordinators()).noneMatch(PersistentFaultTest::isIsolated);
    assertPeersLoadBeside(affected, /* isHealthy= */ false);

    for (Replica voter : getTablet().getVoters()) {
      var _ = requestLargeReply(affected, voter);
    }
    scheduler.runFor(SETTLE_TIME);
    assertThat(cluster.getCoordinators())
        .filteredOn(PersistentFaultTest::isIsolated)
        .containsExactly(affected);
    assertPeersLoadBeside(affected, /* isHealthy= */ false);

    for (NodeHost node : voters) {
      cluster
          .getNetwork()
          .limitMessageSize(
              new Network.Link(node.getAddress(), affected.getAddress()), Integer.MAX_VALUE);
    }
    scheduler.runFor(SETTLE_TIME);
    assertThat(getRepairStatus().getAlertsList()).isEmpty();
    assertThat(cluster.getCoordinators()).noneMatch(PersistentFaultTest::isIsolated);
    assertPeersLoadBeside(affected, /* isHealthy= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "CORE-18: lost large replies are noticed only after they have delayed a call",
      withExceptions = AssertionError.class)
  void reportsIdleCoordinatorThatLosesLargeReplies() {
    createTable(3, /* bucketCount= */ 1);
    CoordinatorHost affected = cluster.getCoordinators().getLast();
    voters.forEach(node -> limitMessageSize(node, affected));

    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(getRepairStatus().getAlertsList())
        .anyMatch(alert -> alert.contains(affected.getAddress()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followerIsNotReadyWithoutRouteToMajorityOfTablet(int blockedCount) {
    createLoadedTable(3);
    addNode();
    addNode();
    CoordinatorHost follower = getFollower();

    Runnable restoreLinks = blockLinks(follower, voters.subList(0, blockedCount));
    scheduler.runFor(SETTLE_TIME);
    assertThat(isIsolated(follower)).isEqualTo(blockedCount == 2);

    restoreLinks.run();
    scheduler.runFor(SETTLE_TIME);
    assertThat(isIsolated(follower)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "follower-minority-links: failed probes do not end a load before its timeout",
      withExceptions = AssertionError.class)
  void endsLoadOnFollowerWithoutRouteToMajorityOfTablet() {
    createLoadedTable(3);
    CoordinatorHost follower = getFollower();
    var _ = blockLinks(follower, voters.subList(0, 2));
    scheduler.runFor(SETTLE_TIME);

    CompletableFuture<LoadResult> load = startLoad(follower.getServices(), /* twoPhase= */ true);
    scheduler.runFor(SETTLE_TIME);

    assertThat(load).isDone();
  }

  @Test
  void coordinatorsStayReadyIfAllMissMinorityOfNodes() {
    createLoadedTable(3);
    addNode();
    addNode();
    for (CoordinatorHost coordinator : cluster.getCoordinators()) {
      voters.subList(0, 2).forEach(node -> limitMessageSize(coordinator, node));
    }

    scheduler.runFor(SETTLE_TIME);

    assertThat(getRepairStatus().getAlertsList()).hasSameSizeAs(cluster.getCoordinators());
    assertThat(cluster.getCoordinators()).noneMatch(PersistentFaultTest::isIsolated);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coordinatorsStayReadyIfAllMissMostNodes(boolean losesReplies) {
    createTable(3, /* bucketCount= */ 128);
    for (CoordinatorHost coordinator : cluster.getCoordinators()) {
      for (Replica replica : getTablet().getVoters().subList(0, 2)) {
        if (losesReplies) {
          limitMessageSize(getHost(replica), coordinator);
          var _ = requestLargeReply(coordinator, replica);
        } else {
          limitMessageSize(coordinator, getHost(replica));
        }
      }
    }

    for (int second = 0; second < 30; second++) {
      scheduler.runFor(Duration.ofSeconds(1));
      assertThat(cluster.getCoordinators()).noneMatch(PersistentFaultTest::isIsolated);
    }

    assertThat(getRepairStatus().getAlertsList()).hasSameSizeAs(cluster.getCoordinators());
  }

  @Test
  void coordinatorWithoutRouteIsUnreadyIfOthersMissOneNode() {
    createLoadedTable(3);
    cluster.getCoordinators().forEach(peer -> limitMessageSize(peer, voters.getFirst()));
    CoordinatorHost follower =
        cluster.getCoordinators().stream()
            .filter(
                peer ->
                    !peer.getAddress()
                        .equals(cluster.getCommittedImage().cluster().getMasterAddress()))
            .findFirst()
            .orElseThrow();
    var _ = blockLinks(follower, voters);
    scheduler.runFor(SETTLE_TIME);

    assertThat(cluster.getCoordinators())
        .filteredOn(PersistentFaultTest::isIsolated)
        .containsExactly(follower);
  }

  @Test
  void coordinatorsStayReadyIfAllMissSecondNodeLater() {
    createLoadedTable(3);
    for (NodeHost node : voters.subList(0, 2)) {
      cluster.getCoordinators().forEach(peer -> limitMessageSize(peer, node));
      for (int index = 0; index < 200; index++) {
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(cluster.getCoordinators()).noneMatch(PersistentFaultTest::isIsolated);
      }
    }
  }

  @Test
  void loadsBesideCoordinatorWithoutRouteToNodes() {
    createLoadedTable(3);
    for (CoordinatorHost isolated : cluster.getCoordinators()) {
      Runnable restoreLinks = blockLinks(isolated, voters);
      scheduler.runFor(SETTLE_TIME);

      for (CoordinatorHost other : cluster.getCoordinators()) {
        if (!other.equals(isolated)) {
          assertThat(getResult(startLoad(other.getServices(), /* twoPhase= */ false)).state())
              .isEqualTo(TransactionState.VISIBLE);
        }
      }
      assertThat(getRepairStatus().getAlertsList())
          .singleElement()
          .asString()
          .contains(isolated.getAddress(), voters.getFirst().getAddress());
      restoreLinks.run();
      scheduler.runFor(SETTLE_TIME);
      assertThat(getRepairStatus().getAlertsList()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void replacesDeadNodeBesideLaggingReplicaOnFullDisk(int replicationFactor) {
    createLoadedTable(replicationFactor);
    NodeHost replacement = addNode();
    voters.getFirst().getModel().setDiskFull(true);
    assertLoadBecomesVisible();

    cluster.destroyNode(voters.getLast());
    decommissionNode(voters.getLast());
    scheduler.runFor(REPAIR_TIMEOUT);

    assertThat(listVoterHosts()).contains(replacement).doesNotContain(voters.getLast());
    assertLoadBecomesVisible();
  }

  @Test
  void replacesVoterThatRefusesClonesForGracePeriod() {
    createLoadedTable(3);
    NodeHost replacement = addNode();
    voters.getFirst().getModel().setDiskFull(true);
    assertLoadBecomesVisible();

    scheduler.runFor(GRACE_PERIOD.dividedBy(2));
    assertThat(listVoterHosts()).containsExactlyInAnyOrderElementsOf(voters);
    scheduler.runFor(GRACE_PERIOD);

    assertThat(listVoterHosts())
        .containsExactlyInAnyOrder(voters.get(1), voters.get(2), replacement);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void decommissionsSlowNodeUnderLoads(int replicationFactor) {
    createLoadedTable(replicationFactor);
    addNode();
    delayReplies(voters.getFirst());

    var _ = startDecommission(voters.getFirst());
    loadUntil(() -> !listVoterHosts().contains(voters.getFirst()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void movesReplicaToSlowNodeUnderLoads(int replicationFactor) {
    createLoadedTable(replicationFactor);
    NodeHost replacement = addNode();
    delayReplies(replacement);

    var _ = startDecommission(voters.getFirst());
    loadUntil(() -> listVoterHosts().contains(replacement));
  }

  @Test
  void refillsSlowNodeUnderLoads() {
    createLoadedTable(3);
    NodeHost slow = voters.getFirst();
    delayReplies(slow);

    slow.wipeDisk();
    slow.startIfDead();
    loadUntil(() -> !listVoterHosts().contains(slow));
    loadUntil(() -> listVoterHosts().contains(slow));
  }

  @Test
  void publishesEachLoadOnceWhileManyReplicasMove() {
    createTable(3, /* bucketCount= */ 256);
    addNode();
    var _ = startDecommission(voters.getFirst());

    loadUntil(() -> voters.getFirst().getModel().getReplicas().isEmpty());

    assertThat(scheduler.getCounters().count("record refused: VISIBLE")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refillsNodeBesideBrokenLink(int unreachableIndex) {
    createLoadedTable(3);
    NodeHost emptied = voters.getLast();
    var _ = blockLinks(emptied, List.of(voters.get(unreachableIndex)));

    emptied.wipeDisk();
    emptied.startIfDead();
    scheduler.runFor(SETTLE_TIME);

    assertThat(countVisibleRows()).containsExactly(1, 1, 1);
  }

  @Test
  void replacesDestinationThatReachesNoSource() {
    createLoadedTable(3);
    var _ = blockLinks(addNode(), voters);
    decommissionNode(voters.getFirst());
    scheduler.runFor(SETTLE_TIME);
    assertThat(getTablet().replicas()).hasSize(4);

    NodeHost reachable = addNode();
    scheduler.runFor(Duration.ofMinutes(10));

    assertThat(listVoterHosts()).contains(reachable).doesNotContain(voters.getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void rebuildsAllReplicasFromOneSurvivor(int replicationFactor) {
    createLoadedTable(replicationFactor);

    List<NodeHost> replacements = replaceNodes(voters.subList(1, replicationFactor));

    assertThat(listVoterHosts()).hasSize(replicationFactor).containsAll(replacements);
    assertLoadBecomesVisible();
    assertThat(countVisibleRows()).containsOnly(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void recreatesEmptyTabletOfDeadNodes(int replicationFactor) {
    createTable(replicationFactor, /* bucketCount= */ 1);

    List<NodeHost> replacements = replaceNodes(voters);

    assertThat(listVoterHosts()).containsExactlyInAnyOrderElementsOf(replacements);
    assertLoadBecomesVisible();
  }

  @Test
  void placesReplicaInRackWhoseDiskIsJustBelowWatermark() {
    List<NodeHost> nodes = new ArrayList<>();
    for (String rack : List.of("a", "a", "b", "c")) {
      String address = cluster.startNewNode();
      nodes.add(cluster.getNode(address));
      executeCommand(
          Command.newBuilder()
              .setAddNodes(Command.AddNodes.newBuilder().addAddresses(address).setRack(rack)));
    }
    nodes
        .getLast()
        .getModel()
        .setDiskUsagePercent(createSettings().get(MasterSettings.DISK_HIGH_WATERMARK_PERCENT) - 2);
    scheduler.runFor(SETTLE_TIME);

    createTableOnExistingNodes(3, /* bucketCount= */ 1);

    assertThat(listVoterHosts()).contains(nodes.get(2), nodes.getLast());
  }

  @Test
  void placesNoBackupOnNearlyFullDisk() {
    List<NodeHost> nodes = Stream.generate(this::addNode).limit(9).toList();
    createTableOnExistingNodes(3, /* bucketCount= */ 36);
    nodes.getFirst().getModel().setDiskUsagePercent(99);
    scheduler.runFor(SETTLE_TIME);

    for (int index = 0; index < 30; index++) {
      var _ = loadRow(/* twoPhase= */ true);
    }

    assertThat(cluster.getCommittedImage().cluster().getPrecommitRedoLogsCount()).isEqualTo(30);
    assertThat(nodes.getFirst().getModel().getReplicas())
        .noneMatch(replica -> replica.getDefinition().getTableId() == PrecommitRedoLogs.TABLE_ID);
  }

  @Test
  @ExpectedToFail(
      value = "CORE-16: a backup stays on the nodes of the load's first partition",
      withExceptions = AssertionError.class)
  void placesBackupOutsidePartitionWithNearlyFullDisk() {
    createTable(3, /* bucketCount= */ 1);
    var _ = addNode();
    voters.getFirst().getModel().setDiskUsagePercent(99);
    scheduler.runFor(SETTLE_TIME);

    var _ = loadRow(/* twoPhase= */ true);

    assertThat(voters.getFirst().getModel().getReplicas())
        .extracting(replica -> replica.getDefinition().getTableId())
        .doesNotContain(PrecommitRedoLogs.TABLE_ID);
  }

  @Test
  void spreadsBackupsOverAllNodesOfPartition() {
    List<NodeHost> nodes = Stream.generate(this::addNode).limit(9).toList();
    createTableOnExistingNodes(3, /* bucketCount= */ 36);

    for (int index = 0; index < 30; index++) {
      var _ = loadRow(/* twoPhase= */ true);
    }

    assertThat(nodes)
        .allMatch(
            node ->
                node.getModel().getReplicas().stream()
                    .anyMatch(
                        replica ->
                            replica.getDefinition().getTableId() == PrecommitRedoLogs.TABLE_ID));
  }

  @Test
  void recreatesEmptyTabletOnMajorityOfItsReplicationFactor() {
    createTable(3, /* bucketCount= */ 1);
    List<NodeHost> survivors = List.of(addNode(), addNode());

    voters.forEach(cluster::destroyNode);
    scheduler.runFor(GRACE_PERIOD.plus(REPAIR_TIMEOUT));

    assertThat(listVoterHosts()).hasSize(3).containsAll(survivors);
    assertLoadBecomesVisible();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsReplicasOfDeadNodesThatHoldTheOnlyRows(boolean twoPhase) {
    createTable(3, /* bucketCount= */ 1);
    var _ = loadRow(twoPhase);
    Tablet tablet = getTablet();

    var _ = replaceNodes(voters);

    assertThat(getTablet()).isEqualTo(tablet);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void readsRestoredDiskAfterEveryReplicaWasCorrupt(int replicationFactor) {
    createLoadedTable(replicationFactor);
    voters.getFirst().backUpDisk();
    voters.forEach(PersistentFaultTest::corruptReplicas);
    scheduler.runFor(GRACE_PERIOD);
    assertThat(getRepairStatus().getAlertsList()).anyMatch(alert -> alert.contains("Restore"));
    assertThat(getRepairStatus().getPendingTabletCount()).isOne();
    restartCoordinators();

    restoreFirstVoter(replicationFactor);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsRestoredDiskOfQuarantinedReplica(boolean restartsCoordinators) {
    createLoadedTable(2);
    NodeHost spare = addNode();
    spare.setCloneDelay(Duration.ofHours(1));
    voters.getFirst().backUpDisk();
    corruptReplicas(voters.getFirst());
    scheduler.runFor(GRACE_PERIOD);
    assertThat(listVoterHosts()).containsExactly(voters.getLast());
    if (restartsCoordinators) {
      restartCoordinators();
    }
    voters.getLast().wipeDisk();
    voters.getLast().startIfDead();
    spare.getProcess().kill();
    spare.setCloneDelay(Duration.ZERO);
    spare.startIfDead();

    restoreFirstVoter(2);
  }

  @Test
  void refusesToDiscardRowsOfTabletThatLostEarlierVersion() {
    createLoadedTable(1);
    long txnId = commitAndLoseRows();
    voters.getFirst().startIfDead();
    scheduler.runFor(SETTLE_TIME);

    assertThatThrownBy(() -> discardLostRows(txnId)).hasMessageContaining("TRUNCATE");
    assertThat(getRepairStatus().getAlertsList()).noneMatch(alert -> alert.contains("DISCARD"));

    executeCommand(
        Command.newBuilder()
            .setTruncate(
                Command.Truncate.newBuilder().setTableId(getPartition().tableId()).setForce(true)));
    assertThat(cluster.getCommittedImage().unfinishedTransactions()).isEmpty();
    assertLoadBecomesVisible();
  }

  @Test
  void discardsFirstLoadOfTabletWhoseNodesAreDead() {
    createTable(1, /* bucketCount= */ 1);
    long txnId = commitAndLoseRows();
    addNode();
    scheduler.runFor(GRACE_PERIOD.plus(SETTLE_TIME));

    discardLostRows(txnId);
    scheduler.runFor(SETTLE_TIME);

    assertLoadBecomesVisible();
    assertThat(countVisibleRows()).containsExactly(1);
  }

  @Test
  void refusesDecommissionThatNeedsUnregisteredNode() {
    createLoadedTable(3);
    String address = cluster.startNewNode();
    cluster.getNode(address).getProcess().kill();
    executeCommand(
        Command.newBuilder().setAddNodes(Command.AddNodes.newBuilder().addAddresses(address)));

    assertThatThrownBy(() -> decommissionNode(voters.getFirst())).hasMessageContaining(address);

    cluster.getNode(address).startIfDead();
    scheduler.runFor(STEP);
    decommissionNode(voters.getFirst());
  }

  @Test
  void stopsRepairAtTwiceTheReplicaLimit() {
    createTable(1, MAX_REPLICAS_PER_NODE);
    List<NodeHost> nodes = List.of(voters.getFirst(), addNode(), addNode());
    Command.CreateTable.Builder table =
        Tables.defineTable("other", KeyModel.DUPLICATE, MAX_REPLICAS_PER_NODE - 10);
    table.getDefinitionBuilder().setReplicationFactor(1);
    executeCommand(Command.newBuilder().setCreateTable(table));

    nodes.subList(1, 3).forEach(this::decommissionNode);
    scheduler.runFor(REPAIR_TIMEOUT);

    assertThat(nodes.getFirst().getModel().getReplicas()).hasSize(2 * MAX_REPLICAS_PER_NODE);
    assertThat(getRepairStatus().getAlertsList())
        .anyMatch(alert -> alert.contains("max_replicas_per_node"));
  }

  private void createLoadedTable(int replicationFactor) {
    createTable(replicationFactor, /* bucketCount= */ 1);
    assertLoadBecomesVisible();
  }

  /** Sends loads without a gap until {@code condition} holds. All of them must become visible. */
  private void loadUntil(BooleanSupplier condition) {
    List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
    long deadlineNanos = scheduler.nanoTime() + REPAIR_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(scheduler.nanoTime()).as("%s", getTablet()).isLessThan(deadlineNanos);
      loads.add(startLoad(getServices(), /* twoPhase= */ false));
      scheduler.runFor(LOAD_INTERVAL);
    }
    scheduler.runFor(STEP);
    assertThat(loads)
        .allMatch(load -> load.isDone() && load.join().state() == TransactionState.VISIBLE);
  }

  private void delayReplies(NodeHost node) {
    for (CoordinatorHost coordinator : cluster.getCoordinators()) {
      cluster
          .getNetwork()
          .delayLink(
              new Network.Link(node.getAddress(), coordinator.getAddress()),
              Duration.ofMillis(400));
    }
  }

  /** Returns the task that restores the links. */
  private Runnable blockLinks(Host host, List<NodeHost> nodes) {
    return cluster
        .getNetwork()
        .blockLinks(
            nodes.stream()
                .flatMap(
                    node ->
                        Stream.of(
                            new Network.Link(host.getAddress(), node.getAddress()),
                            new Network.Link(node.getAddress(), host.getAddress())))
                .toList());
  }

  /** Destroys and decommissions {@code nodes}, and returns as many new ones. */
  private List<NodeHost> replaceNodes(List<NodeHost> nodes) {
    List<NodeHost> replacements = Stream.generate(this::addNode).limit(nodes.size()).toList();
    nodes.forEach(cluster::destroyNode);
    nodes.forEach(this::decommissionNode);
    scheduler.runFor(REPAIR_TIMEOUT);
    return replacements;
  }

  private static void corruptReplicas(NodeHost node) {
    node.getModel().getReplicas().forEach(ReplicaModel::markCorrupt);
  }

  private void restoreFirstVoter(int replicationFactor) {
    voters.getFirst().restoreDisk();
    voters.getFirst().startIfDead();
    scheduler.runFor(GRACE_PERIOD);

    assertLoadBecomesVisible();
    assertThat(countVisibleRows()).hasSize(replicationFactor).containsOnly(2);
    assertThat(getRepairStatus().getAlertsList()).isEmpty();
  }

  /** Returns the txn_id of a load whose only node loses its disk between commit and publish. */
  private long commitAndLoseRows() {
    long txnId = loadRow(/* twoPhase= */ true).txnId();
    voters.getFirst().wipeDisk();
    getResult(getServices().context().master().commitPrecommitted(txnId, STEP));
    assertThat(getPartition().committedVersion()).isGreaterThan(getPartition().visibleVersion());
    return txnId;
  }

  private CompletableFuture<Reply> requestLargeReply(CoordinatorHost coordinator, Replica replica) {
    return coordinator
        .getServices()
        .context()
        .storageClient()
        .call(
            getHost(replica).getAddress(),
            TrafficClass.QUERY,
            cluster
                .getCommittedImage()
                .newRequest(replica.nodeId())
                .setGetReplicas(GetReplicasRequest.newBuilder().setAll(true))
                .build(),
            Duration.ofSeconds(15));
  }

  /** Also sends the probe whose failure makes a peer take its loads back from {@code owner}. */
  private void assertPeersLoadBeside(CoordinatorHost owner, boolean isHealthy) {
    for (CoordinatorHost peer : cluster.getCoordinators()) {
      if (!peer.equals(owner)) {
        CompletableFuture<Probe> probe =
            peer.getServices()
                .context()
                .peerHealth()
                .callPeer(
                    owner.getAddress(),
                    new RpcMethod<>("ingest.probe", Probe.parser(), Probe.parser()),
                    Probe.getDefaultInstance(),
                    STEP);
        assertThat(getResult(startLoad(peer.getServices(), /* twoPhase= */ false)).state())
            .isEqualTo(TransactionState.VISIBLE);
        assertThat(probe.state()).isEqualTo(isHealthy ? Future.State.SUCCESS : Future.State.FAILED);
      }
    }
  }

  private CoordinatorHost getFollower() {
    return cluster.getCoordinators().stream()
        .filter(coordinator -> !coordinator.equals(cluster.getMaster()))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isIsolated(CoordinatorHost coordinator) {
    return coordinator.getServices().context().topology().isIsolated();
  }

  private void limitMessageSize(Host source, Host destination) {
    cluster
        .getNetwork()
        .limitMessageSize(new Network.Link(source.getAddress(), destination.getAddress()), 1_400);
  }
}
