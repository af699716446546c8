package io.yardmaster.master.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.master.balance.HeatModel.LoadRate;
import io.yardmaster.master.heat.RowSizes;
import io.yardmaster.master.placement.FailureDomains;
import io.yardmaster.master.repair.Move;
import io.yardmaster.master.scale.SyntheticJournal;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.history.MemoryStore;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class HeatPlannerTest {
  private static final int NODE_COUNT = 200;
  private static final int BUCKET_COUNT = 16;

  /** With 10 columns, each replica gets 8 MB/s. */
  private static final LoadRate HOT_BYTES = new LoadRate(2, 640_000);

  private static final LoadRate HOT_VERSIONS = new LoadRate(10, 16);

  private final HeatModel model = createModel();
  private final long partitionId = model.image.partitions().firstKey();

  @Test
  void givesEachBucketOfHotPartitionItsOwnNodesAndThenStops() {
    model.ratesByPartitionId.put(partitionId, HOT_BYTES);

    model.runSeconds(30);

    assertThat(model.countNodes(partitionId)).isEqualTo(3 * BUCKET_COUNT);
    assertThat(model.runSeconds(300)).isEmpty();
  }

  @Test
  void leavesPartitionThatOverloadsNoNode() {
    model.ratesByPartitionId.put(partitionId, new LoadRate(0.3, 1_000));

    assertThat(model.runSeconds(300)).isEmpty();
  }

  @Test
  void ignoresBurstOfTwoSeconds() {
    model.ratesByPartitionId.put(partitionId, new LoadRate(10, 10_000_000));
    assertThat(model.runSeconds(2)).isEmpty();
    model.ratesByPartitionId.clear();

    assertThat(model.runSeconds(100)).isEmpty();
    assertThat(model.heat.peaksByTableId()).isEmpty();
  }

  @Test
  void movesLargeReplicasLateAndWithinByteBudget() {
    // Each replica has 1 GB, and the six nodes may copy 6 MB/s.
    model.addVersion(partitionId, BUCKET_COUNT * 10_000_000L);
    model.ratesByPartitionId.put(partitionId, HOT_VERSIONS);

    assertThat(model.runSeconds(15)).isEmpty();
    assertThat(model.runSeconds(600)).hasSizeBetween(2, 5);
  }

  @Test
  void copiesNoLargeReplicaOfDroppedTable() {
    model.addVersion(partitionId, BUCKET_COUNT * 10_000_000L);
    model.ratesByPartitionId.put(partitionId, HOT_VERSIONS);
    assertThat(model.runSeconds(10)).isEmpty();

    model.ratesByPartitionId.clear();
    model.dropTable(model.image.getPartition(partitionId).tableId());

    assertThat(model.runSeconds(60)).isEmpty();
  }

  @Test
  void estimatesIndexSegmentByItsOwnColumns() {
    model.addVersion(partitionId, BUCKET_COUNT * 1_000);
    Partition partition = model.image.getPartition(partitionId);
    Partition segment =
        partition.withDefinition(partition.definition().toBuilder().setCompanionId(1).build());

    // The table has 10 columns and no key, so an entry has only its hash and its partition id.
    assertThat(RowSizes.estimateReplicaBytes(model.image, partition)).isEqualTo(100_000);
    assertThat(RowSizes.estimateReplicaBytes(model.image, segment)).isEqualTo(20_000);
  }

  @Test
  void leavesTinyVersionsUntilNodesNoLongerRetainThem() {
    for (int version = 0; version < 1_000; version++) {
      model.addVersion(partitionId, 16);
    }
    model.ratesByPartitionId.put(partitionId, HOT_VERSIONS);

    assertThat(model.runSeconds(11 * 60)).isEmpty();
    assertThat(model.runSeconds(2 * 60)).isNotEmpty();
  }

  @Test
  void movesLargeVersionsAtOnce() {
    for (int version = 0; version < 1_000; version++) {
      model.addVersion(partitionId, 1_000);
    }
    model.ratesByPartitionId.put(partitionId, new LoadRate(10, 1_000));

    assertThat(model.runSeconds(5)).isNotEmpty();
  }

  @Test
  void spreadsOverHostsAndAddsNoSharedDomain() {
    MetadataImage image = model.image;
    var nodes = image.nodes();
    for (StorageNode node : image.nodes().values()) {
      long id = node.getId();
      nodes =
          nodes.plus(
              id,
              node.toBuilder()
                  .setAddress("host" + id / 4 + ":" + id)
                  .setRack("r" + id / 4 % 3)
                  .build());
    }
    model.image =
        new MetadataImage(
            0,
            image.cluster(),
            nodes,
            image.catalog(),
            image.accounts(),
            image.partitions(),
            image.unfinishedTransactions(),
            image.idBlocks());
    int penalty = sumSharingPenalties();
    model.ratesByPartitionId.put(partitionId, HOT_BYTES);

    List<Move> moves = model.runSeconds(30);

    assertThat(sumSharingPenalties()).isLessThanOrEqualTo(penalty);
    assertThat(
            moves.stream().map(move -> move.destination().getId() / 4).collect(Collectors.toSet()))
        .hasSizeGreaterThan(moves.size() * 3 / 4);
  }

  private int sumSharingPenalties() {
    return model.image.getPartition(partitionId).layout().getTablets().stream()
        .map(
            tablet -> tablet.replicas().stream().map(r -> model.image.getNode(r.nodeId())).toList())
        .mapToInt(
            holders ->
                holders.stream()
                    .mapToInt(node -> FailureDomains.getSharingPenalty(node, holders))
                    .sum())
        .sum();
  }

  private static HeatModel createModel() {
    MetadataStateMachine stateMachine = new MetadataStateMachine(new MemoryStore());
    SyntheticJournal journal = new SyntheticJournal(stateMachine);
    journal.createNodesAndDatabase(NODE_COUNT);
    journal.setColumnCount(10);
    journal.createTable(1, BUCKET_COUNT, NODE_COUNT, 8);
    return new HeatModel(stateMachine.getImage());
  }
}
