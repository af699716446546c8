package io.yardmaster.master.balance;

import io.yardmaster.cluster.proto.HeatStatus;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.heat.HeatMap;
import io.yardmaster.master.heat.NodeLoads;
import io.yardmaster.master.heat.Traffic;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.master.repair.Move;
import io.yardmaster.master.repair.RepairScheduler;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Runs the {@link HeatPlanner} after each measurement, and describes the heat for operators. */
public final class HeatBalancer {
  /** Most moves of small replicas end within a fraction of the time between two rounds. */
  private static final int PENDING_MOVES_PER_SLOT = 4;

  private static final int MAX_LISTED_PARTITION_COUNT = 200;

  private record RoundResult(List<Move> moves, HeatStatus status) {}

  private final MasterContext masterContext;
  private final ReplicaPlacer placer;
  private final RepairScheduler repairs;
  private final MoveLimiter limiter;
  private HeatStatus status = HeatStatus.getDefaultInstance();
  private boolean isPlanning;

  public HeatBalancer(MasterContext masterContext, ReplicaPlacer placer, RepairScheduler repairs) {
    this.masterContext = masterContext;
    this.placer = placer;
    this.repairs = repairs;
    limiter = new MoveLimiter(masterContext.nanoTime());
  }

  public HeatStatus getStatus() {
    return status;
  }

  public void startRound(HeatMap heat) {
    if (heat.ratesByPartitionId().isEmpty()) {
      status = HeatStatus.getDefaultInstance();
      return;
    }
    if (isPlanning) {
      return;
    }
    isPlanning = true;
    List<Move> pendingMoves = repairs.listPendingMoves();
    HeatPlanner.ClusterView cluster =
        new HeatPlanner.ClusterView(
            masterContext.getImage(),
            heat,
            placer.listCandidates(true),
            placer.listUnsaturatedDestinations(),
            pendingMoves,
            masterContext.getSetting(MasterSettings.PLACEMENT_GROUP_SIZE),
            PENDING_MOVES_PER_SLOT * masterContext.getSetting(MasterSettings.MAX_CONCURRENT_MOVES)
                - (int) pendingMoves.stream().filter(Move::followsHeat).count());
    long nanoTime = masterContext.nanoTime();
    masterContext.computeInBackground(
        () -> {
          limiter.beginRound(nanoTime);
          return new RoundResult(
              new HeatPlanner(cluster, limiter).planMoves(), describeHeat(cluster));
        },
        result -> {
          isPlanning = false;
          status = result.status();
          repairs.moveReplicas(result.moves());
        });
  }

  private static HeatStatus describeHeat(HeatPlanner.ClusterView cluster) {
    HeatMap heat = cluster.heat();
    HeatStatus.Builder status = HeatStatus.newBuilder();
    NodeLoads loads = new NodeLoads(cluster.image(), heat, cluster.liveNodes());
    for (StorageNode node : cluster.liveNodes()) {
      status.addNodeIds(node.getId()).addNodeLoads((float) loads.getLoad(node.getId()));
    }
    record PartitionLoad(long partitionId, double load) {}
    heat.ratesByPartitionId().keySet().stream()
        .map(cluster.image().partitions()::get)
        .filter(Objects::nonNull)
        .map(
            (Partition partition) ->
                new PartitionLoad(
                    partition.id(),
                    heat.getTypicalReplicaLoad(partition) * partition.layout().getSlotCount()))
        .sorted(Comparator.comparingDouble(PartitionLoad::load).reversed())
        .limit(MAX_LISTED_PARTITION_COUNT)
        .forEach(
            partition -> {
              Traffic rates = heat.getRates(partition.partitionId());
              status
                  .addPartitionsBuilder()
                  .setPartitionId(partition.partitionId())
                  .setLoad((float) partition.load())
                  .setVersionsPerSecond((float) rates.versions())
                  .setWrittenBytesPerSecond((float) rates.writtenBytes())
                  .setScannedRowsPerSecond((float) rates.scannedRows());
            });
    return status.build();
  }
}
