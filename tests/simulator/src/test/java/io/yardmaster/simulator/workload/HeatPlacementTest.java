package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.MoveReason;
import io.yardmaster.cluster.proto.PartitionMove;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import java.time.Duration;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The master spreads hot partitions while their loads go on. */
class HeatPlacementTest extends HeatFixture {
  private static final int NODE_COUNT = 30;
  private static final int BUCKET_COUNT = 16;
  private static final int NARROW_NODE_COUNT = 6;
  private static final double HOT_RATE = 6;

  @Test
  void spreadsHotPartitionOverSlowNodesWithoutPausingLoads() {
    createTables(/* hotRate= */ 30);
    cluster
        .getNodes()
        .forEach(
            node -> delayNode(node, Duration.ofMillis(scheduler.getRandom().nextInt(20, 200))));

    runLoads(Duration.ofSeconds(20));

    assertThat(countNodes("hot", 0)).isGreaterThanOrEqualTo(3 * NARROW_NODE_COUNT);
    assertThat(countNodes("cold", 0)).isEqualTo(NARROW_NODE_COUNT);
    assertThat(scheduler.getCounters().elementSet()).doesNotContain("repair: paused commits");
    assertAllLoadsAreVisible();
  }

  /**
   * Without idle tables, the balancer of replica counts can move only hot and upcoming replicas.
   */
  @Test
  void stopsMovingUnderSteadyLoads() {
    addNodes(NODE_COUNT);
    addTable("hot", BUCKET_COUNT, HOT_RATE);
    addTable("cold", BUCKET_COUNT, 0.2);
    runLoads(Duration.ofSeconds(40));
    long nextId = getNextId();

    runLoads(Duration.ofSeconds(30));

    assertThat(getNextId()).isEqualTo(nextId);
  }

  @Test
  void spreadsUpcomingAndNewPartitionsOfHotTable() {
    createTables(HOT_RATE);
    runLoads(Duration.ofSeconds(35));

    addPartition("hot", 2);
    addPartition("cold", 2);

    assertThat(countNodes("hot", 1)).isGreaterThanOrEqualTo(2 * NARROW_NODE_COUNT);
    assertThat(countNodes("hot", 2)).isGreaterThanOrEqualTo(4 * NARROW_NODE_COUNT);
    assertThat(countNodes("cold", 2)).isEqualTo(NARROW_NODE_COUNT);
    ClusterStatus status = getServices().context().health().getStatus();
    assertThat(status.getHeat().getPartitions(0).getPartitionId())
        .isEqualTo(getPartition("hot", 0).id());
    assertThat(status.getLastMovesList())
        .contains(createMove(0, MoveReason.HEAT), createMove(1, MoveReason.EXPECTED_HEAT));
  }

  @Test
  void continuesAfterFailoverDuringMoves() {
    createTables(HOT_RATE);
    long nextId = getNextId();
    while (getNextId() == nextId) {
      runLoads(Duration.ofMillis(50));
    }
    CoordinatorHost master = cluster.getMaster();
    master.getProcess().kill();

    runLoads(Duration.ofSeconds(25));
    master.startIfDead();

    assertThat(countNodes("hot", 0)).isGreaterThanOrEqualTo(2 * NARROW_NODE_COUNT);
    scheduler.runFor(SETTLE_TIME);
    assertThat(getPartition("hot", 0).layout().getSlotCount()).isEqualTo(3 * BUCKET_COUNT);
  }

  @Test
  @Tag("long")
  void evensOutZipfHeatOnThousandNodes() {
    addNodes(1_000);
    cluster.getNodes().forEach(node -> delayNode(node, Duration.ofMillis(20)));
    addIdleTables();
    for (int rank = 1; rank <= 100; rank++) {
      addTable("table" + rank, rank <= 10 ? 48 : rank <= 50 ? 16 : 4, 25.0 / rank);
    }
    DoubleSummaryStatistics before = summarizeNodeRates();
    long firstId = getNextId();

    for (int second = 5; second <= 40; second += 5) {
      runLoads(Duration.ofSeconds(5));
      DoubleSummaryStatistics loads =
          getServices().context().health().getStatus().getHeat().getNodeLoadsList().stream()
              .mapToDouble(Float::doubleValue)
              .summaryStatistics();
      System.out.printf(
          "second=%d moves=%d highestLoad=%.2f meanLoad=%.3f highestRate=%.0f hottestTableNodes=%d maxLatency=%s%n",
          second,
          getNextId() - firstId,
          loads.getMax(),
          loads.getAverage(),
          summarizeNodeRates().getMax(),
          countNodes("table1", 0),
          Collections.max(latencies));
    }

    assertThat(summarizeNodeRates().getMax()).isLessThan(before.getMax() / 4);
    assertThat(countNodes("table100", 0)).isEqualTo(3);
    assertAllLoadsAreVisible();
  }

  private void createTables(double hotRate) {
    addNodes(NODE_COUNT);
    addIdleTables();
    addTable("hot", BUCKET_COUNT, hotRate);
    addTable("cold", BUCKET_COUNT, 0.2);
  }

  private void addPartition(String tableName, int key) {
    executeCommand(
        Command.newBuilder()
            .setAddPartitions(
                Command.AddPartitions.newBuilder()
                    .setTableId(getTable(tableName).id())
                    .addPartitions(Tables.definePartition(key))));
  }

  private PartitionMove createMove(int key, MoveReason reason) {
    return PartitionMove.newBuilder()
        .setPartitionId(getPartition("hot", key).id())
        .setReason(reason)
        .build();
  }

  private int countNodes(String tableName, int key) {
    return getPartition(tableName, key).layout().listNodeIds().size();
  }
}
