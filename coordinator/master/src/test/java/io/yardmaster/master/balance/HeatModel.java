package io.yardmaster.master.balance;

import io.yardmaster.master.compaction.NodeCapacities;
import io.yardmaster.master.heat.HeatMap;
import io.yardmaster.master.heat.HeatMeter;
import io.yardmaster.master.heat.NodeLoads;
import io.yardmaster.master.heat.TrafficSample;
import io.yardmaster.master.repair.Move;
import io.yardmaster.master.scale.SyntheticJournal;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.pcollections.PSortedMap;

/** The meter and the planner under Poisson loads. Each round's moves take one second. */
final class HeatModel {
  private static final int MAX_GROUP_SIZE = 8;

  record LoadRate(double versionsPerSecond, long rowsPerVersion) {}

  final Map<Long, LoadRate> ratesByPartitionId = new LinkedHashMap<>();
  MetadataImage image;
  HeatMap heat = HeatMap.EMPTY;
  int maxMoveCount = 128;

  /** The time of the meter and the planner in the last round. */
  long planningNanos;

  private final HeatMeter meter = new HeatMeter(0);
  private final MoveLimiter limiter = new MoveLimiter(0);
  private final SplittableRandom random = new SplittableRandom(1);
  private long nanoTime;

  /** Takes an image of a {@link SyntheticJournal}. */
  HeatModel(MetadataImage image) {
    this.image = image;
  }

  List<Move> runSeconds(int secondCount) {
    List<Move> moves = new ArrayList<>();
    for (int second = 0; second < secondCount; second++) {
      moves.addAll(runSecond());
    }
    return moves;
  }

  void addVersion(long partitionId, long rowCount) {
    updatePartition(
        partitionId,
        partition ->
            partition
                .withNextVersionCommitted()
                .withNextVersionVisible(PartitionStatistics.ofRowCount(rowCount)));
  }

  void dropTable(long tableId) {
    updateImage(
        image.catalog().addToRecycleBin(RecycledObject.newBuilder().setId(tableId).build()),
        image.partitions());
  }

  NodeLoads getLoads() {
    return new NodeLoads(image, heat, listNodes());
  }

  double getHighestLoad() {
    return image.nodes().keySet().stream().mapToDouble(getLoads()::getLoad).max().orElseThrow();
  }

  int countNodes(long partitionId) {
    return image.getPartition(partitionId).layout().listNodeIds().size();
  }

  private List<Move> runSecond() {
    nanoTime += TimeUnit.SECONDS.toNanos(1);
    TrafficSample sample = new TrafficSample();
    ratesByPartitionId.forEach((partitionId, rate) -> addLoads(sample, partitionId, rate));
    List<StorageNode> nodes = listNodes();
    long startNanos = System.nanoTime();
    heat = meter.addSample(sample, image, NodeCapacities.UNKNOWN, nanoTime);
    limiter.beginRound(nanoTime);
    List<Move> moves =
        new HeatPlanner(
                new HeatPlanner.ClusterView(
                    image, heat, nodes, nodes, List.of(), MAX_GROUP_SIZE, maxMoveCount),
                limiter)
            .planMoves();
    planningNanos = System.nanoTime() - startNanos;
    moves.forEach(
        move ->
            updatePartition(
                move.tablet().partitionId(),
                partition -> partition.withLayout(applyMove(partition.layout(), move))));
    return moves;
  }

  private void addLoads(TrafficSample sample, long partitionId, LoadRate rate) {
    for (double time = random.nextExponential();
        time < rate.versionsPerSecond();
        time += random.nextExponential()) {
      addVersion(partitionId, rate.rowsPerVersion());
      sample.addWrite(
          PartitionWrite.newBuilder()
              .setPartitionId(partitionId)
              .setRowCount(rate.rowsPerVersion())
              .build(),
          image.getPartition(partitionId).layout().getBucketCount());
    }
  }

  private static TabletLayout applyMove(TabletLayout layout, Move move) {
    int bucket = move.tablet().bucket();
    long replicaId = layout.getReplicaId(layout.findSlot(bucket, move.sourceNodeId()));
    Replica moved = new Replica(replicaId, move.destination().getId(), ReplicaState.VOTING);
    return layout.mapTablets(
        0,
        tablet ->
            tablet.id() == layout.getTabletId(bucket)
                ? tablet.withoutReplica(replicaId).withReplica(moved)
                : tablet);
  }

  private List<StorageNode> listNodes() {
    return List.copyOf(image.nodes().values());
  }

  private void updatePartition(long partitionId, UnaryOperator<Partition> change) {
    updateImage(
        image.catalog(),
        image.partitions().plus(partitionId, change.apply(image.getPartition(partitionId))));
  }

  private void updateImage(Catalog catalog, PSortedMap<Long, Partition> partitions) {
    image =
        new MetadataImage(
            image.journalIndex(),
            image.cluster(),
            image.nodes(),
            catalog,
            image.accounts(),
            partitions,
            image.unfinishedTransactions(),
            image.idBlocks());
  }
}
