package io.yardmaster.master.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.yardmaster.master.compaction.NodeCapacities;
import io.yardmaster.master.heat.HeatMap;
import io.yardmaster.master.heat.Traffic;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

class RebalancerTest {
  private static final int BUCKET_COUNT = 4;

  @Test
  void fillsNewNodesEvenlyAndThenStops() {
    MetadataImage image = createImage(6, 60, _ -> 1);

    MetadataImage balanced = rebalance(image, 6, HeatMap.EMPTY);

    assertThat(List.copyOf(ReplicaPlacer.countReplicas(balanced.partitions().values()).values()))
        .hasSize(6)
        .allSatisfy(count -> assertThat(count).isBetween(114, 126));
    assertThat(balanced.partitions().values())
        .allSatisfy(
            partition ->
                assertThat(
                        partition.layout().getTablets().stream()
                            .flatMap(tablet -> tablet.replicas().stream())
                            .map(Replica::nodeId)
                            .distinct())
                    .hasSize(3));
  }

  @Test
  void movesReplicasOnlyBeyondFivePercentOfMeanCount() {
    MetadataImage within = createImage(6, 60, partitionId -> partitionId <= 31 ? 1 : 4);
    MetadataImage beyond = createImage(6, 60, partitionId -> partitionId <= 32 ? 1 : 4);

    assertThat(planMoves(within, 6, HeatMap.EMPTY)).isEmpty();
    assertThat(planMoves(beyond, 6, HeatMap.EMPTY)).isNotEmpty();
  }

  @Test
  void movesReplicasOnlyBeyondTenPercentOfMeanRows() {
    MetadataImage image = createImage(6, 200, partitionId -> partitionId <= 100 ? 1 : 4);
    MetadataImage within = loadRows(image, partitionId -> partitionId <= 100 ? 1_090_000 : 910_000);
    MetadataImage beyond = loadRows(image, partitionId -> partitionId <= 100 ? 1_110_000 : 890_000);

    assertThat(planMoves(within, 6, HeatMap.EMPTY)).isEmpty();
    assertThat(planMoves(beyond, 6, HeatMap.EMPTY))
        .isNotEmpty()
        .allMatch(move -> move.sourceNodeId() <= 3);
  }

  @Test
  void movesNoSmallPartitionToEvenOutRows() {
    MetadataImage image =
        loadRows(
            createImage(6, 200, partitionId -> partitionId <= 100 ? 1 : 4),
            partitionId -> partitionId == 1 ? 50_000_000 : 1_000);

    assertThat(planMoves(image, 6, HeatMap.EMPTY))
        .allMatch(move -> move.tablet().partitionId() == 1);
  }

  @Test
  void fillsNewNodesWithHotPartitionsOnlyUpToTargetLoad() {
    MetadataImage image = createImage(6, 60, _ -> 1);
    // Each group has a load of 0.2, and the target is 0.275.
    HeatMap heat =
        createHeat(Map.of(1L, 3.2, 2L, 3.2), LongSet.of(LongStream.rangeClosed(3, 60).toArray()));

    MetadataImage balanced = rebalance(image, 6, heat);

    assertThat(List.of(4L, 5L, 6L))
        .allSatisfy(
            nodeId ->
                assertThat(
                        ReplicaPlacer.countReplicas(balanced.partitions().values())
                            .get((long) nodeId))
                    .isEqualTo(BUCKET_COUNT));
  }

  @Test
  void movesNoHotPartitionToLoadedNode() {
    MetadataImage image = createImage(6, 60, partitionId -> partitionId == 1 ? 4 : 1);
    HeatMap heat = createHeat(Map.of(1L, 4.0, 2L, 2.0), LongSet.of());

    assertThat(planMoves(image, 6, heat))
        .isNotEmpty()
        .noneMatch(move -> move.tablet().partitionId() == 2);
  }

  @Test
  void leavesPartitionWithLongRetainedHistory() {
    MetadataImage image = createImage(6, 2, _ -> 1);

    assertThat(planMoves(image, 6, HeatMap.EMPTY)).isNotEmpty();
    assertThat(planMoves(image, 6, createHeat(Map.of(), LongSet.of(1, 2)))).isEmpty();
  }

  @Test
  void separatesDrainedHoldersInOneRoundDespiteSamplingAndLongRetainedHistory() {
    MetadataImage placed = createImage(6, 20_000, partitionId -> partitionId == 7 ? 1 : 4);
    PSortedMap<Long, StorageNode> nodes = placed.nodes();
    for (long id = 1; id <= 2; id++) {
      nodes = nodes.plus(id, placed.getNode(id).toBuilder().setRack("r1").setDrained(true).build());
    }
    MetadataImage image = createImage(nodes, placed.partitions());

    assertThat(planMoves(image, 4, createHeat(Map.of(), LongSet.of(7))))
        .filteredOn(move -> move.tablet().partitionId() == 7)
        .hasSize(BUCKET_COUNT)
        .allMatch(move -> move.sourceNodeId() <= 2);
  }

  @Test
  void defersOptionalMoveUntilLoadsHaveWrittenTwiceItsRows() {
    MetadataImage image =
        loadRows(
            createImage(6, 200, partitionId -> partitionId <= 100 ? 1 : 4),
            partitionId -> partitionId <= 100 ? 1_000_000 : 0);
    CopyBudget budget = new CopyBudget();
    List<Integer> moveCounts = new ArrayList<>();

    for (int round = 0; round < 4; round++) {
      budget.addWrittenRows(1_000_000);
      moveCounts.add(planMoves(image, 6, HeatMap.EMPTY, budget).size());
    }

    assertThat(moveCounts).containsExactly(0, BUCKET_COUNT, 0, BUCKET_COUNT);
  }

  @Test
  void savesNoBudgetWhileClusterIsBalanced() {
    MetadataImage balanced = createImage(6, 200, partitionId -> partitionId <= 100 ? 1 : 4);
    MetadataImage uneven = loadRows(balanced, partitionId -> partitionId <= 100 ? 1_000_000 : 0);
    CopyBudget budget = new CopyBudget();
    budget.addWrittenRows(1_000_000_000);

    assertThat(planMoves(balanced, 6, HeatMap.EMPTY, budget)).isEmpty();
    assertThat(planMoves(uneven, 6, HeatMap.EMPTY, budget)).isEmpty();
  }

  @Test
  void fillsNewNodesAndRelievesFullOnesWithoutLoads() {
    MetadataImage expanded = loadRows(createImage(6, 60, _ -> 1), _ -> 1_000_000);
    MetadataImage balanced =
        loadRows(createImage(6, 20, partitionId -> partitionId <= 10 ? 1 : 4), _ -> 1_000_000);

    assertThat(planMoves(expanded, 6, HeatMap.EMPTY, new CopyBudget())).isNotEmpty();
    assertThat(planMoves(balanced, 5, HeatMap.EMPTY, new CopyBudget())).isNotEmpty();
  }

  @Test
  void movesYoungPartitionOffFullNode() {
    MetadataImage image = createImage(6, 1, _ -> 4);
    HeatMap heat = createHeat(Map.of(), LongSet.of(1));

    assertThat(planMoves(image, 5, heat)).isNotEmpty().allMatch(move -> move.sourceNodeId() == 6);
  }

  @Test
  void movesReplicasOffFullNode() {
    MetadataImage image = createImage(6, 20, partitionId -> partitionId <= 10 ? 1 : 4);

    assertThat(planMoves(image, 5, HeatMap.EMPTY))
        .isNotEmpty()
        .allMatch(move -> move.sourceNodeId() == 6);
  }

  @Test
  void separatesReplicasThatShareRack() {
    MetadataImage image = createImage(4, 1, _ -> 1);
    PSortedMap<Long, StorageNode> nodes = image.nodes();
    for (long nodeId : List.of(1L, 2L)) {
      nodes = nodes.plus(nodeId, image.getNode(nodeId).toBuilder().setRack("a").build());
    }

    assertThat(planMoves(image, 4, HeatMap.EMPTY)).isEmpty();
    assertThat(planMoves(createImage(nodes, image.partitions()), 4, HeatMap.EMPTY))
        .hasSize(BUCKET_COUNT)
        .allMatch(move -> move.sourceNodeId() <= 2 && move.destination().getId() == 4);
  }

  private static MetadataImage loadRows(MetadataImage image, LongUnaryOperator getRowCount) {
    PSortedMap<Long, Partition> partitions = image.partitions();
    for (Partition partition : image.partitions().values()) {
      partitions =
          partitions.plus(
              partition.id(),
              partition
                  .withNextVersionCommitted()
                  .withNextVersionVisible(
                      PartitionStatistics.ofRowCount(getRowCount.applyAsLong(partition.id()))));
    }
    return createImage(image.nodes(), partitions);
  }

  private static HeatMap createHeat(
      Map<Long, Double> versionRatesByPartitionId, LongSet longHistoryPartitionIds) {
    return new HeatMap(
        Maps.transformValues(versionRatesByPartitionId, rate -> new Traffic(rate, 0, 0)),
        Map.of(),
        Map.of(),
        LongSet.of(),
        longHistoryPartitionIds,
        NodeCapacities.UNKNOWN,
        0);
  }

  private static List<Move> planMoves(MetadataImage image, int destinationCount, HeatMap heat) {
    CopyBudget budget = new CopyBudget();
    budget.addWrittenRows(Long.MAX_VALUE);
    return planMoves(image, destinationCount, heat, budget);
  }

  private static List<Move> planMoves(
      MetadataImage image, int destinationCount, HeatMap heat, CopyBudget budget) {
    List<StorageNode> nodes =
        image.nodes().values().stream().filter(node -> !node.getDrained()).toList();
    return Rebalancer.planMoves(
        new Rebalancer.ClusterView(
            ReplicaIndex.EMPTY.withImage(image),
            nodes,
            /* retainedNodeIds= */ LongOpenHashSet.toSet(
                image.nodes().values().stream()
                    .filter(StorageNode::getDrained)
                    .mapToLong(StorageNode::getId)),
            nodes.subList(0, destinationCount),
            LongSet.of(),
            LongSet.of(),
            nodes.stream()
                .collect(
                    Collectors.toMap(
                        StorageNode::getId,
                        node -> nodes.indexOf(node) < destinationCount ? 90.0 : 100.0)),
            heat,
            BUCKET_COUNT),
        budget,
        /* seed= */ 0);
  }

  private static MetadataImage rebalance(
      MetadataImage initialImage, int destinationCount, HeatMap heat) {
    MetadataImage image = initialImage;
    for (int round = 0; round < 10; round++) {
      List<Move> moves = planMoves(image, destinationCount, heat);
      if (moves.isEmpty()) {
        return image;
      }
      for (Move move : moves) {
        Partition partition = image.getPartition(move.tablet().partitionId());
        long tabletId = partition.layout().getTabletId(move.tablet().bucket());
        // These tests use node ids as replica ids.
        Replica replica =
            new Replica(
                move.destination().getId(), move.destination().getId(), ReplicaState.VOTING);
        TabletLayout layout =
            partition
                .layout()
                .mapTablets(
                    0,
                    tablet ->
                        tablet.id() == tabletId
                            ? tablet.withoutReplica(move.sourceNodeId()).withReplica(replica)
                            : tablet);
        image =
            createImage(
                image.nodes(),
                image.partitions().plus(partition.id(), partition.withLayout(layout)));
      }
    }
    throw new AssertionError("Rebalancing did not converge in 10 rounds");
  }

  /** Places each partition on three consecutive nodes. */
  private static MetadataImage createImage(
      int nodeCount, int partitionCount, LongUnaryOperator getFirstNodeId) {
    PSortedMap<Long, StorageNode> nodes = TreePMap.empty();
    for (long id = 1; id <= nodeCount; id++) {
      nodes =
          nodes.plus(id, StorageNode.newBuilder().setId(id).setAddress("host" + id + ":1").build());
    }
    PSortedMap<Long, Partition> partitions = TreePMap.empty();
    for (long id = 1; id <= partitionCount; id++) {
      long firstNodeId = getFirstNodeId.applyAsLong(id);
      List<Replica> replicas =
          LongStream.range(firstNodeId, firstNodeId + 3)
              .mapToObj(nodeId -> new Replica(nodeId, nodeId, ReplicaState.VOTING))
              .toList();
      TabletLayout layout =
          new TabletLayout(
              0,
              3,
              LongStream.range(0, BUCKET_COUNT)
                  .mapToObj(tabletId -> new Tablet(tabletId, replicas))
                  .toList());
      partitions =
          partitions.plus(
              id,
              new Partition(
                  id,
                  0,
                  PartitionDefinition.getDefaultInstance(),
                  layout,
                  true,
                  1,
                  1,
                  PartitionStatistics.EMPTY));
    }
    return createImage(nodes, partitions);
  }

  private static MetadataImage createImage(
      PSortedMap<Long, StorageNode> nodes, PSortedMap<Long, Partition> partitions) {
    MetadataImage empty = MetadataImage.EMPTY;
    return new MetadataImage(
        0,
        empty.cluster(),
        nodes,
        empty.catalog(),
        empty.accounts(),
        partitions,
        empty.unfinishedTransactions(),
        empty.idBlocks());
  }
}
