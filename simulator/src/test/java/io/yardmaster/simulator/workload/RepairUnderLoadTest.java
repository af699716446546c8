package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.master.term.MasterSettings;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.cluster.Scenario;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scripted faults on one tablet, in virtual time. A random run has no limit on a single stall. */
class RepairUnderLoadTest {
  private static final String TABLE = "events";
  private static final Duration STEP = Duration.ofSeconds(2);

  private final Scheduler scheduler = new Scheduler(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new Scenario(
              Scenario.REPLICATION_FACTOR,
              /* deadNodeCount= */ 0,
              /* tableCount= */ 1,
              STEP,
              STEP,
              List.of(),
              /* messageFaultProbability= */ 0,
              new NodeHost.Options(Duration.ofMinutes(1), STEP, Duration.ofMillis(10), 1_000),
              Settings.DEFAULTS
                  .with(MasterSettings.DEAD_NODE_GRACE_PERIOD, "1s")
                  .with(MasterSettings.MAX_CONCURRENT_MOVES, "0")));
  private List<NodeHost> voters;

  @BeforeEach
  void createTablet() {
    voters = Stream.generate(this::addNode).limit(Scenario.REPLICATION_FACTOR).toList();
    executeCommand(
        Command.newBuilder()
            .setCreateDatabase(Command.CreateDatabase.newBuilder().setName(Tables.DATABASE)));
    executeCommand(
        Command.newBuilder().setCreateTable(Tables.defineTable(TABLE, 1).removePartitions(1)));
    assertLoadBecomesVisible();
  }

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

  private void assertLoadBecomesVisible() {
    assertThat(loadRow(/* twoPhase= */ false).state()).isEqualTo(TransactionState.VISIBLE);
  }

  private LoadResult loadRow(boolean twoPhase) {
    Table table = cluster.getCommittedImage().catalog().getTable(Tables.DATABASE, TABLE);
    LoadRequest request =
        LoadRequest.builder(table, "root")
            .setLabel("label" + scheduler.nanoTime())
            .setTwoPhase(twoPhase)
            .build();
    BatchBuilder rows = new BatchBuilder(Tables.TYPES);
    rows.appendValues(0L, scheduler.nanoTime());
    try (Load load = getServices().loads().beginLoad(request)) {
      load.appendRows(rows.build());
      return getResult(load.commit());
    }
  }

  private NodeHost addNode() {
    String address = cluster.startNewNode();
    executeCommand(
        Command.newBuilder().setAddNodes(Command.AddNodes.newBuilder().addAddresses(address)));
    return cluster.getNode(address);
  }

  private void executeCommand(Command.Builder command) {
    assertThat(getResult(getServices().context().master().execute(command.build())).getErrorCode())
        .isEmpty();
  }

  private <T> T getResult(CompletableFuture<T> request) {
    scheduler.runFor(STEP);
    assertThat(request).isDone();
    return request.join();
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

  private CoordinatorHost.Services getServices() {
    return cluster.getCoordinators().getFirst().getServices();
  }
}
