package io.yardmaster.master.repair;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.heat.HeatMonitor;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Scans the image off the event loop for what no report shows: unfinished replica changes, replicas
 * on nodes that are evacuating, and imbalance. It drops decommissioned nodes once empty.
 */
public final class PlacementScanner {
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final double QUICK_GROWTH_PER_SCAN = 0.05;

  private record ScanResult(
      List<TabletKey> misplacedTablets,
      int underReplicatedCount,
      Long2IntOpenHashMap replicaCounts,
      List<Move> moves) {}

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final ReplicaPlacer placer;
  private final RepairScheduler repairs;
  private final HeatMonitor heatMonitor;

  // Used by one scan at a time.
  private final MisplacedTabletFinder finder = new MisplacedTabletFinder();
  private final CopyBudget copyBudget = new CopyBudget();

  private MetadataImage previousImage;
  private long previousWrittenRowCount;

  public PlacementScanner(
      MasterContext masterContext,
      NodeMonitor nodes,
      ReplicaPlacer placer,
      RepairScheduler repairs,
      HeatMonitor heatMonitor) {
    this.masterContext = masterContext;
    this.nodes = nodes;
    this.placer = placer;
    this.repairs = repairs;
    this.heatMonitor = heatMonitor;
    previousImage = masterContext.getImage();
  }

  public void start() {
    scanCluster();
  }

  private void scanCluster() {
    ReplicaIndex index = masterContext.getReplicaIndex();
    MetadataImage image = index.getImage();
    long startNanos = masterContext.nanoTime();
    NodeStates nodeStates =
        new NodeStates(
            selectNodeIds(image, nodes::isAlive),
            selectNodeIds(image, nodes::isEvacuating),
            selectNodeIds(image, nodes::isRetained));
    Optional<Rebalancer.ClusterView> rebalancerView =
        Optional.of(
                new Rebalancer.ClusterView(
                    index,
                    placer.listCandidates(true),
                    selectNodeIds(image, id -> nodes.isRetained(id) || nodes.isDrained(id)),
                    placer.listMoveDestinations(),
                    placer.listSaturatedNodeIds(),
                    placer.listExhaustedNodeIds(),
                    placer.getUsageLimitPercents(),
                    heatMonitor.getHeatMap(),
                    masterContext.getSetting(MasterSettings.PLACEMENT_GROUP_SIZE)))
            .filter(_ -> repairs.acceptsStorageMoves() && !isGrowingQuickly(previousImage, image));
    long writtenRowCount = heatMonitor.getHeatMap().writtenRowCount();
    copyBudget.addWrittenRows(writtenRowCount - previousWrittenRowCount);
    previousWrittenRowCount = writtenRowCount;
    previousImage = image;
    masterContext.computeInBackground(
        () -> scanImage(index, nodeStates, rebalancerView, startNanos),
        scan -> {
          placer.correctReplicaCounts(scan.replicaCounts(), startNanos);
          dropDecommissionedNodes(scan.replicaCounts());
          repairs.setUnderReplicatedCount(scan.underReplicatedCount());
          repairs.checkOutdatedReplicas();
          repairs.checkTablets(
              scan.misplacedTablets().iterator(),
              () -> {
                repairs.moveReplicas(scan.moves());
                masterContext.schedule(INTERVAL, this::scanCluster);
              });
        });
  }

  private static LongSet selectNodeIds(MetadataImage image, Predicate<Long> predicate) {
    return new LongOpenHashSet(image.nodes().keySet().stream().filter(predicate).toList());
  }

  /** Placement evens out the nodes by itself while many partitions are being created. */
  private static boolean isGrowingQuickly(MetadataImage previous, MetadataImage image) {
    return countTablePartitions(image)
        > countTablePartitions(previous) * (1 + QUICK_GROWTH_PER_SCAN);
  }

  private static int countTablePartitions(MetadataImage image) {
    return image.partitions().size() - image.cluster().getPrecommitRedoLogsCount();
  }

  private boolean holdsRedoLog(long nodeId) {
    MetadataImage image = masterContext.getImage();
    return image.cluster().getPrecommitRedoLogsList().stream()
        .anyMatch(
            redoLog -> image.getPartition(redoLog.getPartitionId()).layout().hasReplicaOn(nodeId));
  }

  private ScanResult scanImage(
      ReplicaIndex index,
      NodeStates nodeStates,
      Optional<Rebalancer.ClusterView> rebalancerView,
      long seed) {
    MisplacedTabletFinder.Findings findings = finder.findTablets(index, nodeStates);
    return new ScanResult(
        findings.misplacedTablets(),
        findings.underReplicatedCount(),
        index.copyReplicaCounts(),
        rebalancerView.map(view -> Rebalancer.planMoves(view, copyBudget, seed)).orElse(List.of()));
  }

  private void dropDecommissionedNodes(Long2IntMap replicaCounts) {
    for (StorageNode node : masterContext.getImage().nodes().values()) {
      if (node.getDecommissioning()
          && replicaCounts.get(node.getId()) == 0
          && !holdsRedoLog(node.getId())) {
        Command.Builder command =
            Command.newBuilder()
                .setDropNodes(Command.DropNodes.newBuilder().addAddresses(node.getAddress()));
        masterContext.propose(
            JournalRecord.newBuilder().setCommand(CommandRecord.newBuilder().setCommand(command)),
            _ -> nodes.updateNodes());
      }
    }
  }
}
