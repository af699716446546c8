package io.yardmaster.simulator.workload;

import static io.yardmaster.metadata.TabletLayout.MAX_BUCKET_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Network;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;

/** Tables on many nodes, with Poisson loads into their first partitions. */
abstract class HeatFixture extends ScriptedFixture {
  private static final Duration TICK = Duration.ofMillis(10);

  final List<CompletableFuture<LoadResult>> results = new ArrayList<>();
  final List<Duration> latencies = new ArrayList<>();
  private final Map<String, Double> loadRatesByTable = new LinkedHashMap<>();
  private final Map<String, Long> rowCountsByTable = new HashMap<>();

  @BeforeEach
  @Override
  void createTablet() {
    executeCommand(
        Command.newBuilder()
            .setCreateDatabase(Command.CreateDatabase.newBuilder().setName(Tables.DATABASE)));
  }

  @Override
  Settings createSettings() {
    return Settings.DEFAULTS;
  }

  @Override
  NodeHost.Options createNodeOptions() {
    return new NodeHost.Options(Duration.ofMinutes(1), STEP, Duration.ofMillis(300), 1_000);
  }

  void addNodes(int nodeCount) {
    Command.AddNodes.Builder nodes = Command.AddNodes.newBuilder();
    for (int index = 0; index < nodeCount; index++) {
      String address = cluster.startNewNode();
      nodes.addAddresses(address);
    }
    executeCommand(Command.newBuilder().setAddNodes(nodes));
  }

  void addTable(String name, int bucketCount, double loadsPerSecond) {
    executeCommand(
        Command.newBuilder()
            .setCreateTable(Tables.defineTable(name, KeyModel.DUPLICATE, bucketCount)));
    loadRatesByTable.put(name, loadsPerSecond);
  }

  /** Adds {@code roundTrip} to the coordinators' calls to {@code node}. */
  void delayNode(NodeHost node, Duration roundTrip) {
    for (CoordinatorHost coordinator : cluster.getCoordinators()) {
      Duration delay = roundTrip.dividedBy(2);
      cluster
          .getNetwork()
          .delayLink(new Network.Link(node.getAddress(), coordinator.getAddress()), delay);
      cluster
          .getNetwork()
          .delayLink(new Network.Link(coordinator.getAddress(), node.getAddress()), delay);
    }
  }

  /** Adds about 200 idle replicas to each node, beside which hot ones barely change the counts. */
  void addIdleTables() {
    int tableCount = Math.ceilDiv(200 * cluster.getNodes().size(), 2 * 3 * MAX_BUCKET_COUNT);
    for (int index = 0; index < tableCount; index++) {
      addTable("idle" + index, MAX_BUCKET_COUNT, 0);
    }
  }

  void runLoads(Duration duration) {
    for (long tick = 0; tick < duration.dividedBy(TICK); tick++) {
      loadRatesByTable.forEach(
          (name, rate) -> {
            if (scheduler.drawBoolean(rate * TICK.toNanos() / 1e9)) {
              sendLoad(getTable(name));
            }
          });
      scheduler.runFor(TICK);
    }
  }

  void assertAllLoadsAreVisible() {
    scheduler.runFor(SETTLE_TIME);
    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
    rowCountsByTable.forEach(
        (name, rowCount) ->
            assertThat(
                    cluster
                        .findContents(
                            getPartition(name, 0),
                            getTable(name).toStorageSchema().getColumnsList())
                        .orElseThrow())
                .hasSize(Math.toIntExact(rowCount)));
  }

  /** Returns the offered loads per second on each node, once for each of its replicas. */
  DoubleSummaryStatistics summarizeNodeRates() {
    Long2DoubleOpenHashMap rates = new Long2DoubleOpenHashMap();
    loadRatesByTable.forEach(
        (name, rate) ->
            getPartition(name, 0).layout().getTablets().stream()
                .flatMap(tablet -> tablet.getVoters().stream())
                .forEach(voter -> rates.addTo(voter.nodeId(), rate)));
    return getImage().nodes().keySet().stream()
        .mapToDouble(nodeId -> rates.get((long) nodeId))
        .summaryStatistics();
  }

  /** Each move allocates one id. */
  long getNextId() {
    return getImage().nextId();
  }

  Table getTable(String name) {
    return getImage().catalog().getTable(Tables.DATABASE, name);
  }

  Partition getPartition(String tableName, int key) {
    return getImage().getPartition(getTable(tableName).getPartition("p" + key).id());
  }

  private MetadataImage getImage() {
    return cluster.getCommittedImage();
  }

  private void sendLoad(Table table) {
    int rowCount = 2 * table.definition().getDistribution().getBucketCount();
    BatchBuilder rows = new BatchBuilder(Tables.TYPES);
    for (int row = 0; row < rowCount; row++) {
      rows.appendValues(0L, scheduler.getRandom().nextLong(), (long) results.size());
    }
    rowCountsByTable.merge(table.name(), (long) rowCount, Long::sum);
    long startNanos = scheduler.nanoTime();
    LoadRequest request =
        LoadRequest.builder(table, "root").setLabel("load" + results.size()).build();
    try (Load load = getWriter().getServices().loads().beginLoad(request)) {
      load.appendRows(rows.build());
      results.add(
          load.commit()
              .whenComplete(
                  (_, _) -> latencies.add(Duration.ofNanos(scheduler.nanoTime() - startNanos))));
    }
  }

  /** Not the master, which a test may kill. */
  CoordinatorHost getWriter() {
    return cluster.getCoordinators().stream()
        .filter(host -> !host.equals(cluster.getMaster()) && host.getProcess().isAlive())
        .findFirst()
        .orElseThrow();
  }
}
