package io.yardmaster.simulator.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.RepairStatus;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.cluster.Scenario;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Scripted faults on one tablet, in virtual time. A random run has no limit on a single stall. */
abstract class ScriptedFixture {
  private static final String TABLE = "events";
  static final Duration STEP = Duration.ofSeconds(2);

  /** Covers a repair, an election, and two rounds of the master's periodic checks. */
  static final Duration SETTLE_TIME = Duration.ofSeconds(20);

  /** No script may depend on its seed, so check a new one with several. */
  final Scheduler scheduler = new Scheduler(Long.getLong("yardmaster.scripted.seed", 1), null);

  final SimulatedCluster cluster =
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
              createNodeOptions(),
              createSettings()));
  List<NodeHost> voters;

  @BeforeEach
  void createTablet() {
    createTable(Scenario.REPLICATION_FACTOR, /* bucketCount= */ 1);
    assertLoadBecomesVisible();
  }

  /** Returns whether the cluster starts as an adopted one, whose pre-commits have no redo log. */
  boolean isAdopted() {
    return false;
  }

  /** Adds {@code replicationFactor} nodes, and a table with one partition on them. */
  void createTable(int replicationFactor, int bucketCount) {

    voters = Stream.generate(this::addNode).limit(replicationFactor).toList();
    createTableOnExistingNodes(replicationFactor, bucketCount);
  }

  void createTableOnExistingNodes(int replicationFactor, int bucketCount) {
    executeCommand(
        Command.newBuilder()
            .setCreateDatabase(Command.CreateDatabase.newBuilder().setName(Tables.DATABASE)));
    Command.CreateTable.Builder table =
        Tables.defineTable(TABLE, KeyModel.DUPLICATE, bucketCount).removePartitions(1);
    table.getDefinitionBuilder().setReplicationFactor(replicationFactor);
    executeCommand(Command.newBuilder().setCreateTable(table));
  }

  /** Most scripts use two-phase loads to leave rowsets staged, so none is journaled. */
  Settings createSettings() {
    return Settings.DEFAULTS
        .with(MasterSettings.DEAD_NODE_GRACE_PERIOD, "1s")
        .with(MasterSettings.MAX_CONCURRENT_MOVES, "0")
        .with(IngestSettings.MAX_JOURNALED_LOAD_BYTES, "0")
        .with(IngestSettings.MAX_LOGGED_LOAD_BYTES, "0");
  }

  NodeHost.Options createNodeOptions() {
    return new NodeHost.Options(Duration.ofMinutes(1), STEP, Duration.ofMillis(10), 1_000);
  }

  void assertLoadBecomesVisible() {
    assertThat(loadRow(/* twoPhase= */ false).state()).isEqualTo(TransactionState.VISIBLE);
  }

  LoadResult loadRow(boolean twoPhase) {
    return getResult(startLoad(getServices(), twoPhase));
  }

  CompletableFuture<LoadResult> startLoad(CoordinatorHost.Services services, boolean twoPhase) {
    Table table = cluster.getCommittedImage().catalog().getTable(Tables.DATABASE, TABLE);
    LoadRequest request =
        LoadRequest.builder(table, "root")
            .setLabel("label" + scheduler.nanoTime())
            .setTwoPhase(twoPhase)
            .build();
    BatchBuilder rows = new BatchBuilder(Tables.TYPES);
    rows.appendValues(0L, 0L, scheduler.nanoTime());
    try (Load load = services.loads().beginLoad(request)) {
      load.appendRows(rows.build());
      return load.commit();
    }
  }

  void loadEveryBucket(String label) {
    Table table = cluster.getCommittedImage().getTableOf(getPartition());
    BatchBuilder rows = new BatchBuilder(Tables.TYPES);
    LongStream.range(0, 20_000).forEach(key -> rows.appendValues(0L, key, key));
    try (Load load =
        getServices()
            .loads()
            .beginLoad(LoadRequest.builder(table, "root").setLabel(label).build())) {
      load.appendRows(rows.build());
      assertThat(getResult(load.commit()).state()).isEqualTo(TransactionState.VISIBLE);
    }
  }

  NodeHost addNode() {
    if (isAdopted() && cluster.getNodes().isEmpty()) {
      new EmptyTierAdoption(scheduler, cluster).adoptTier();
    }
    String address = cluster.startNewNode();
    executeCommand(
        Command.newBuilder().setAddNodes(Command.AddNodes.newBuilder().addAddresses(address)));
    return cluster.getNode(address);
  }

  void executeCommand(Command.Builder command) {
    assertThat(getResult(getServices().context().master().execute(command.build())).getErrorCode())
        .isEmpty();
  }

  <T> T getResult(CompletableFuture<T> request) {
    scheduler.runFor(STEP);
    assertThat(request).isDone();
    return request.join();
  }

  CoordinatorHost.Services getServices() {
    return cluster.getCoordinators().getFirst().getServices();
  }

  void decommissionNode(NodeHost node) {
    assertThat(getResult(startDecommission(node)).getErrorCode()).isEmpty();
  }

  CompletableFuture<Outcome> startDecommission(NodeHost node) {
    return getServices()
        .context()
        .master()
        .execute(
            Command.newBuilder()
                .setDecommissionNodes(
                    Command.DecommissionNodes.newBuilder().addAddresses(node.getAddress()))
                .build());
  }

  void discardLostRows(long txnId) {
    getResult(
        getServices()
            .context()
            .master()
            .executeAdminRequest(AdminRequest.newBuilder().setDiscardLostRowsTxnId(txnId).build()));
  }

  /** Restarts every coordinator, so that only journaled state remains. */
  void restartCoordinators() {
    cluster.getCoordinators().forEach(coordinator -> coordinator.getProcess().kill());
    cluster.getCoordinators().forEach(CoordinatorHost::startIfDead);
    scheduler.runFor(SETTLE_TIME);
  }

  RepairStatus getRepairStatus() {
    return getServices().context().health().getStatus().getRepair();
  }

  List<NodeHost> listVoterHosts() {
    return getTablet().getVoters().stream().map(this::getHost).toList();
  }

  /** Returns each voter's number of rows at the visible version. */
  List<Integer> countVisibleRows() {
    return getTablet().getVoters().stream()
        .map(
            voter ->
                requireNonNull(getHost(voter).getModel().findReplica(getTablet().id(), voter.id())))
        .map(replica -> replica.readVersion(getPartition().visibleVersion()).orElseThrow())
        .map(batches -> batches.stream().mapToInt(ColumnBatch::getRowCount).sum())
        .toList();
  }

  NodeHost getHost(Replica replica) {
    return cluster.getNode(cluster.getCommittedImage().getNode(replica.nodeId()).getAddress());
  }

  Partition getPartition() {
    return Iterables.getOnlyElement(
        Iterables.filter(
            cluster.getCommittedImage().partitions().values(),
            partition ->
                !PrecommitRedoLogs.isRedoLog(partition) && !CommitLogs.isCommitLog(partition)));
  }

  Tablet getTablet() {
    return getPartition().layout().getTablet(0);
  }
}
