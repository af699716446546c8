package io.yardmaster.master.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.master.compaction.NodeCapacities;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

class RebalancerTest {
  private static final int BUCKET_COUNT = 4;
  private static final NodeCapacities CAPACITIES = new NodeCapacities(30, Map.of());

  @Test
  void fillsNewNodesEvenlyAndThenStops() {
    MetadataImage image = createImage(6, 60, _ -> 1);

    MetadataImage balanced = rebalance(image, 6, new WriteRates(image, 0));

    assertThat(List.copyOf(ReplicaPlacer.countReplicas(balanced).values()))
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

    assertThat(planMoves(within, 6, new WriteRates(within, 0))).isEmpty();
    assertThat(planMoves(beyond, 6, new WriteRates(beyond, 0))).isNotEmpty();
  }

  @Test
  void movesReplicasOnlyBeyondTenPercentOfMeanRows() {
    MetadataImage image = createImage(6, 200, partitionId -> partitionId <= 100 ? 1 : 4);
    MetadataImage within = loadRows(image, partitionId -> partitionId <= 100 ? 1_090_000 : 910_000);
    MetadataImage beyond = loadRows(image, partitionId -> partitionId <= 100 ? 1_110_000 : 890_000);

    assertThat(planMoves(within, 6, new WriteRates(within, 0))).isEmpty();
    assertThat(planMoves(beyond, 6, new WriteRates(beyond, 0)))
        .isNotEmpty()
        .allMatch(move -> move.sourceNodeId() <= 3);
  }

  @Test
  void spreadsBusyPartitionsOverBalancedNodes() {
    MetadataImage image = createImage(6, 200, partitionId -> partitionId <= 100 ? 1 : 4);
    WriteRates rates = createRates(image, 4, 90);

    MetadataImage balanced = rebalance(image, 6, rates);

    assertThat(balanced.nodes().keySet())
        .allSatisfy(
            nodeId ->
                assertThat(
                        LongStream.rangeClosed(1, 4)
                            .filter(id -> balanced.getPartition(id).layout().hasReplicaOn(nodeId)))
                    .hasSize(2));
  }

  @Test
  void leavesPartitionWithManyVersionsUntilItsFirstRowsetsHaveExpired() {
    MetadataImage image = createImage(6, 2, _ -> 1);
    MetadataImage written = commitVersions(image, 2, 1_000);
    WriteRates rates = createRates(image, 2, 1_000);

    assertThat(planMoves(image, 6, createRates(image, 2, 50))).isNotEmpty();
    assertThat(planMoves(written, 6, rates)).isEmpty();
    rates.advanceTo(written, TimeUnit.MINUTES.toNanos(9));
    assertThat(planMoves(written, 6, rates)).isEmpty();
    rates.advanceTo(written, TimeUnit.MINUTES.toNanos(13));
    assertThat(planMoves(written, 6, rates)).isNotEmpty();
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
      moveCounts.add(planMoves(image, 6, new WriteRates(image, round), budget).size());
    }

    assertThat(moveCounts).containsExactly(0, BUCKET_COUNT, 0, BUCKET_COUNT);
  }

  @Test
  void savesNoBudgetWhileClusterIsBalanced() {
    MetadataImage balanced = createImage(6, 200, partitionId -> partitionId <= 100 ? 1 : 4);
    MetadataImage uneven = loadRows(balanced, partitionId -> partitionId <= 100 ? 1_000_000 : 0);
    CopyBudget budget = new CopyBudget();
    budget.addWrittenRows(1_000_000_000);

    assertThat(planMoves(balanced, 6, new WriteRates(balanced, 0), budget)).isEmpty();
    assertThat(planMoves(uneven, 6, new WriteRates(uneven, 0), budget)).isEmpty();
  }

  @Test
  void fillsNewNodesAndRelievesFullOnesWithoutLoads() {
    MetadataImage expanded = loadRows(createImage(6, 60, _ -> 1), _ -> 1_000_000);
    MetadataImage balanced =
        loadRows(createImage(6, 20, partitionId -> partitionId <= 10 ? 1 : 4), _ -> 1_000_000);

    assertThat(planMoves(expanded, 6, new WriteRates(expanded, 0), new CopyBudget())).isNotEmpty();
    assertThat(planMoves(balanced, 5, new WriteRates(balanced, 0), new CopyBudget())).isNotEmpty();
  }

  @Test
  void movesYoungPartitionOffFullNode() {
    MetadataImage image = createImage(6, 1, _ -> 4);
    WriteRates rates = createRates(image, 1, 1_000);

    assertThat(planMoves(image, 5, rates)).isNotEmpty().allMatch(move -> move.sourceNodeId() == 6);
  }

  @Test
  void movesReplicasOffFullNode() {
    MetadataImage image = createImage(6, 20, partitionId -> partitionId <= 10 ? 1 : 4);

    assertThat(planMoves(image, 5, new WriteRates(image, 0)))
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

    assertThat(planMoves(image, 4, new WriteRates(image, 0))).isEmpty();
    assertThat(planMoves(createImage(nodes, image.partitions()), 4, new WriteRates(image, 0)))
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

  /** Returns the rates directly after {@link #commitVersions}. */
  private static WriteRates createRates(MetadataImage image, int partitionCount, int versionCount) {
    WriteRates rates = new WriteRates(image, 0);
    rates.advanceTo(commitVersions(image, partitionCount, versionCount), 0);
    return rates;
  }

  private static MetadataImage commitVersions(
      MetadataImage image, int partitionCount, int versionCount) {
    PSortedMap<Long, Partition> partitions = image.partitions();
    for (long partitionId = 1; partitionId <= partitionCount; partitionId++) {
      Partition partition = image.getPartition(partitionId);
      for (int version = 0; version < versionCount; version++) {
        partition = partition.withNextVersionCommitted();
      }
      partitions = partitions.plus(partitionId, partition);
    }
    return createImage(image.nodes(), partitions);
  }

  private static List<Move> planMoves(MetadataImage image, int destinationCount, WriteRates rates) {
    CopyBudget budget = new CopyBudget();
    budget.addWrittenRows(Long.MAX_VALUE);
    return planMoves(image, destinationCount, rates, budget);
  }

  private static List<Move> planMoves(
      MetadataImage image, int destinationCount, WriteRates rates, CopyBudget budget) {
    List<StorageNode> nodes = List.copyOf(image.nodes().values());
    return Rebalancer.planMoves(
        new Rebalancer.ClusterView(
            image,
            nodes,
            nodes.subList(0, destinationCount),
            LongSet.of(),
            LongSet.of(),
            nodes.stream()
                .collect(
                    Collectors.toMap(
                        StorageNode::getId,
                        node -> nodes.indexOf(node) < destinationCount ? 90.0 : 100.0)),
            CAPACITIES,
            BUCKET_COUNT),
        rates,
        budget);
  }

  private static MetadataImage rebalance(
      MetadataImage initialImage, int destinationCount, WriteRates rates) {
    MetadataImage image = initialImage;
    for (int round = 0; round < 10; round++) {
      List<Move> moves = planMoves(image, destinationCount, rates);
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
