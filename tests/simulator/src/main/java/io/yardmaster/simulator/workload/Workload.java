package io.yardmaster.simulator.workload;

import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.EventLoop;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.simulator.cluster.Scenario;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random loads, queries, DDL and node changes, whose results are checked as they arrive. */
public final class Workload {
  private static final int MAX_BUCKET_COUNT = 3;
  private static final int MAX_BURST_SIZE = 8;
  private static final String TABLE_NAME_PREFIX = "table";

  private final Scheduler scheduler;
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final Client client;
  private final LoadClient loads;
  private final QueryClient queries;
  private final List<String> tableNames;
  private final List<LoadClient.Precommit> precommits = new ArrayList<>();
  private EventLoop.Cancellable nextRequest = () -> {};

  private enum CommandKind {
    CREATE_TABLE,
    DROP_TABLE,
    RECOVER_TABLE,
    ADD_PARTITION,
    DROP_PARTITION,
    RECOVER_PARTITION,
    TRUNCATE,
    ADD_NODE,
    DECOMMISSION_NODE
  }

  public Workload(
      Scheduler scheduler,
      Scenario scenario,
      SimulatedCluster cluster,
      boolean loadsSinglePartitions) {
    this.scheduler = scheduler;
    this.scenario = scenario;
    this.cluster = cluster;
    ClientHistory history = new ClientHistory(scheduler);
    client = new Client(scheduler, cluster);
    loads =
        new LoadClient(
            scheduler,
            client,
            history,
            scenario.settings().get(IngestSettings.LOAD_PRECOMMIT_TIMEOUT),
            loadsSinglePartitions);
    queries = new QueryClient(scheduler, client, history, new ScanPruner());
    tableNames =
        IntStream.range(0, scenario.tableCount())
            .mapToObj(number -> TABLE_NAME_PREFIX + number)
            .toList();
  }

  static boolean isOwnTable(String tableName) {
    return tableName.startsWith(TABLE_NAME_PREFIX);
  }

  public void addNodesAndDatabase() {
    List<String> addresses =
        Stream.generate(cluster::startNewNode)
            .limit((long) scenario.nodeCount() + scenario.deadNodeCount())
            .toList();
    sendCommand(
        Command.newBuilder().setAddNodes(Command.AddNodes.newBuilder().addAllAddresses(addresses)));
    sendCommand(
        Command.newBuilder()
            .setCreateDatabase(Command.CreateDatabase.newBuilder().setName(Tables.DATABASE)));
  }

  /** Creates the tables that do not exist. */
  public void createTables() {
    tableNames.forEach(name -> sendCommand(CommandKind.CREATE_TABLE, name));
  }

  /** Replaces the traffic with Poisson arrivals, of which {@code commandShare} are commands. */
  public void startTraffic(Duration meanInterval, double commandShare) {
    stopTraffic();
    nextRequest =
        scheduler.schedule(
            scheduler.drawInterval(meanInterval),
            () -> {
              sendRandomRequests(scheduler.drawElement(tableNames), commandShare);
              startTraffic(meanInterval, commandShare);
            });
  }

  public void stopTraffic() {
    nextRequest.cancel();
  }

  public Optional<String> findUnansweredRequest() {
    return client.findUnansweredRequest();
  }

  public void raiseFeatureLevel() {
    client.sendAdminRequest(_ -> AdminRequest.newBuilder().setFeatureLevel(FeatureLevel.HIGHEST));
  }

  public void finalizeCutOver() {
    sendCommand(
        Command.newBuilder().setFinalizeCutOver(Command.FinalizeCutOver.getDefaultInstance()));
    // Only later partitions can have a version counter for each tablet.
    scheduler.schedule(
        scheduler.drawDuration(1, 1_000),
        () -> sendCommand(CommandKind.ADD_PARTITION, scheduler.drawElement(tableNames)));
  }

  /** Pre-commits one load into each table, which stays so until {@link #finishPrecommits}. */
  public void precommitLoads() {
    tableNames.forEach(name -> loads.sendPrecommit(name, Duration.ofDays(1), precommits::add));
  }

  /** {@code isLost} tells by txn_id whether a tablet has no copy of a load. */
  public void finishPrecommits(LongPredicate isLost) {
    precommits.forEach(
        precommit -> loads.finishPrecommit(precommit, isLost.test(precommit.txnId())));
    precommits.clear();
  }

  /** Loads and then reads each table. A repaired, idle cluster may refuse neither. */
  public void probeTables() {
    for (String name : tableNames) {
      loads.sendProbe(
          name,
          visible -> {
            scheduler.checkRule(
                visible, Rule.CONVERGENCE, "The repaired cluster refused a load into %s", name);
            queries.sendQuery(
                name,
                answered ->
                    scheduler.checkRule(
                        answered,
                        Rule.CONVERGENCE,
                        "The repaired cluster refused a query of %s",
                        name));
          });
    }
  }

  /** Queries and commands follow a load closely, so that they meet it in each of its stages. */
  private void sendRandomRequests(String tableName, double commandShare) {
    int loadCount =
        scheduler.drawBoolean(loads.loadsSinglePartitions() ? 0.6 : 0.1)
            ? scheduler.getRandom().nextInt(2, MAX_BURST_SIZE)
            : 1;
    for (int i = 0; i < loadCount; i++) {
      loads.sendRandomLoad(tableName);
    }
    if (scheduler.drawBoolean(0.05)) {
      loads.sendCheckpoint(tableName, scheduler.getRandom().nextInt(2, MAX_BURST_SIZE));
    }
    scheduler.schedule(scheduler.drawDuration(2, 60), () -> queries.sendQuery(tableName, _ -> {}));
    if (scheduler.drawBoolean(commandShare)) {
      CommandKind kind = scheduler.drawElement(List.of(CommandKind.values()));
      scheduler.schedule(scheduler.drawDuration(0.1, 20), () -> sendCommand(kind, tableName));
      if (kind == CommandKind.DROP_TABLE) {
        CommandKind replacement =
            scheduler.drawElement(List.of(CommandKind.CREATE_TABLE, CommandKind.RECOVER_TABLE));
        scheduler.schedule(
            scheduler.drawDuration(30, 2_000), () -> sendCommand(replacement, tableName));
      }
    }
  }

  private void sendCommand(CommandKind kind, String tableName) {
    Catalog catalog = cluster.getCommittedImage().catalog();
    long tableId = catalog.findTable(Tables.DATABASE, tableName).map(Table::id).orElse(0L);
    // Partition 0 is never dropped, so that a table can always take a load.
    PartitionDefinition partition =
        Tables.definePartition(scheduler.getRandom().nextInt(1, Tables.PARTITION_KEY_COUNT));
    boolean force = scheduler.drawBoolean(0.3);
    Command.Builder command = Command.newBuilder();
    switch (kind) {
      case CREATE_TABLE -> {
        KeyModel keyModel = scheduler.drawElement(List.of(KeyModel.DUPLICATE, KeyModel.UNIQUE));
        command.setCreateTable(Tables.defineTable(tableName, keyModel, drawBucketCount()));
        command.getCreateTableBuilder().getPartitionsBuilder(1).setBucketCount(drawBucketCount());
      }
      case DROP_TABLE -> command.getDropTableBuilder().setTableId(tableId).setForce(force);
      case RECOVER_TABLE ->
          command
              .getRecoverBuilder()
              .setKind(RecycledObject.Kind.TABLE)
              .setParentId(catalog.getDatabase(Tables.DATABASE).id())
              .setName(tableName);
      case ADD_PARTITION ->
          command.getAddPartitionsBuilder().setTableId(tableId).addPartitions(partition);
      case DROP_PARTITION ->
          command
              .getDropPartitionsBuilder()
              .setTableId(tableId)
              .addNames(partition.getName())
              .setForce(force);
      case RECOVER_PARTITION ->
          command
              .getRecoverBuilder()
              .setKind(RecycledObject.Kind.PARTITION)
              .setParentId(tableId)
              .setName(partition.getName());
      case TRUNCATE -> command.getTruncateBuilder().setTableId(tableId).setForce(force);
      case ADD_NODE -> command.getAddNodesBuilder().addAddresses(cluster.startNewNode());
      case DECOMMISSION_NODE -> {
        NodeHost node = scheduler.drawElement(cluster.getNodes());
        command
            .getDecommissionNodesBuilder()
            .addAddresses(node.getAddress())
            .setCancel(!cluster.tryRetireNode(node));
      }
    }
    sendCommand(command);
  }

  /** A partition of one bucket always has the layout with a shared version counter. */
  private int drawBucketCount() {
    return scheduler.getRandom().nextInt(MAX_BUCKET_COUNT) + 1;
  }

  private void sendCommand(Command.Builder builder) {
    Command command = builder.build();
    client.sendRequest(
        command,
        (services, _) -> services.context().master().execute(command),
        _ -> scheduler.incrementCounter("command: " + command.getKindCase()),
        _ -> {});
  }
}
