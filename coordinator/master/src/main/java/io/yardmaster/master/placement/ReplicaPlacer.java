package io.yardmaster.master.placement;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.heat.HeatMonitor;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.protocol.Status;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads replicas evenly over live nodes, on distinct hosts, zones and racks as far as there are
 * any.
 */
public final class ReplicaPlacer {
  /** Longer than a placement takes to reach the image. */
  private static final Duration SETTLE_TIME = Duration.ofSeconds(1);

  /** Rebalancing stops this far below the watermark, so that the next loads undo no move. */
  private static final int FILL_MARGIN_PERCENT = 5;

  /** The watermark, and limits above it, each of which halves the free space of the previous. */
  private static final int USAGE_LIMIT_COUNT = 4;

  /** Repair may exceed {@code max_replicas_per_node} by this factor. Too many stop a node (T1). */
  private static final long REPAIR_LIMIT_FACTOR = 2;

  /** Outlasts the time between two repairs of a tablet without a destination. */
  private static final Duration LIMIT_ALERT_DURATION = Duration.ofSeconds(30);

  private final MasterContext masterContext;
  private final DiskHeadroom headroom;
  private final NodeMonitor nodes;
  private final HeatMonitor heatMonitor;
  private final RandomGenerator random;

  /** By node id, including placements that are not journaled yet. Null until first needed. */
  private @Nullable Long2IntOpenHashMap replicaCounts;

  private long lastChangeNanos;

  public ReplicaPlacer(MasterContext masterContext, NodeMonitor nodes, HeatMonitor heatMonitor) {
    this.masterContext = masterContext;
    this.nodes = nodes;
    this.heatMonitor = heatMonitor;
    headroom = new DiskHeadroom(masterContext, nodes);
    random = new SplittableRandom(masterContext.getEnvironment().random().nextLong());
    lastChangeNanos = masterContext.nanoTime() - SETTLE_TIME.toNanos();
  }

  /** Counts the replicas of {@code partitions} on each node. */
  public static Long2IntOpenHashMap countReplicas(Collection<Partition> partitions) {
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
    for (Partition partition : partitions) {
      for (int slot = 0; slot < partition.layout().getSlotCount(); slot++) {
        counts.addTo(partition.layout().getNodeId(slot), 1);
      }
    }
    return counts;
  }

  /**
   * Returns one placement for each new partition of {@code table}. The caller adjusts the replica
   * counts for those that it uses.
   */
  public List<Placement> placePartitions(Table table, int[] bucketCounts) {
    int replicationFactor = table.definition().getReplicationFactor();
    double fillPercent = getFillPercent();
    List<StorageNode> candidates =
        listCandidates(false).stream()
            .filter(node -> hasRoomForMove(node.getId(), fillPercent))
            .toList();
    if (candidates.size() < replicationFactor
        || !FailureDomains.countUsableDomains(candidates, replicationFactor)
            .equals(FailureDomains.countUsableDomains(listCandidates(false), replicationFactor))) {
      candidates = listCandidates(false);
    }
    if (candidates.size() < replicationFactor) {
      candidates = listCandidates(true);
    }
    if (candidates.size() < replicationFactor) {
      candidates = streamLiveNodes().filter(node -> !node.getDrained()).toList();
    }
    if (candidates.size() < replicationFactor) {
      candidates = streamLiveNodes().toList();
    }
    if (replicationFactor < 1 || candidates.size() < replicationFactor) {
      throw new YardmasterException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "Cannot place replication_num=%d replicas of table '%s' on %d live backends"
              .formatted(replicationFactor, table.name(), candidates.size()));
    }
    return new PartitionPlacer(
            masterContext, heatMonitor.getHeatMap(), candidates, this::getReplicaCount, random)
        .placePartitions(table, bucketCounts);
  }

  /**
   * Chooses a node for one more replica of {@code tablet}, away from the replicas that stay.
   *
   * @param sizeBytes the size of the replica. A node without room for it is the last choice.
   */
  public Optional<StorageNode> chooseNode(
      Tablet tablet, long sizeBytes, LongPredicate isEvacuating, LongPredicate isExcluded) {
    MetadataImage image = masterContext.getImage();
    List<StorageNode> retainedNodes =
        tablet.replicas().stream()
            .filter(replica -> replica.isVoting() && !isEvacuating.test(replica.nodeId()))
            .map(replica -> image.getNode(replica.nodeId()))
            .toList();
    List<StorageNode> freeNodes =
        listCandidates(true).stream()
            .filter(node -> !tablet.hasReplicaOn(node.getId()) && !isExcluded.test(node.getId()))
            .toList();
    long maxReplicaCount =
        REPAIR_LIMIT_FACTOR * masterContext.getSetting(MasterSettings.MAX_REPLICAS_PER_NODE);
    List<StorageNode> candidates =
        freeNodes.stream().filter(node -> getReplicaCount(node.getId()) < maxReplicaCount).toList();
    if (candidates.isEmpty() && !freeNodes.isEmpty()) {
      raiseReplicaLimitAlert(maxReplicaCount);
    }
    double limitPercent = getUsageLimitPercent(candidates);
    List<StorageNode> withRoom =
        candidates.stream()
            .filter(node -> headroom.hasRoom(node.getId(), sizeBytes, limitPercent))
            .toList();
    return new NodeRanking(
            Stream.of(withRoom, filterByUsageLimit(candidates))
                .filter(list -> !list.isEmpty())
                .findFirst()
                .orElse(candidates),
            node -> getReplicaCount(node.getId()),
            random)
        .chooseNode(retainedNodes, 1);
  }

  private void raiseReplicaLimitAlert(long maxReplicaCount) {
    long refusalNanos = masterContext.nanoTime();
    masterContext.raiseAlert(
        "replica limit",
        _ -> !masterContext.hasElapsed(LIMIT_ALERT_DURATION, refusalNanos),
        "Repair is stopped: each possible destination has replicaCount>=%d, twice max_replicas_per_node. Add a backend, or raise the setting if the nodes have the memory"
            .formatted(maxReplicaCount));
  }

  /** Counts a clone of {@code sizeBytes} against the node's disk, until the result is run. */
  public Runnable reserveBytes(long nodeId, long sizeBytes) {
    return headroom.reserveBytes(nodeId, sizeBytes);
  }

  /** Records the reply of a clone's destination, which shows whether its disk accepts writes. */
  public void recordCloneStatus(long nodeId, Status status) {
    headroom.recordCloneStatus(nodeId, status);
  }

  /** Returns whether rebalancing may move a replica, and remembers a refusal for lack of space. */
  public boolean admitMove(long sourceNodeId, StorageNode destination, long sizeBytes) {
    long destinationNodeId = destination.getId();
    double limitPercent = getUsageLimitPercent(List.of(destination));
    double percent = getUsagePercent(sourceNodeId) > limitPercent ? limitPercent : getFillPercent();
    if (!headroom.hasRoom(destinationNodeId, sizeBytes, percent)
        || headroom.spreadsRefusal(sourceNodeId, destinationNodeId, sizeBytes)) {
      headroom.recordRefusal(destinationNodeId, sizeBytes);
      return false;
    }
    return !hasMaxReplicaCount(destinationNodeId);
  }

  /** Returns the nodes that may get a replica from rebalancing only to relieve a full disk. */
  public LongSet listSaturatedNodeIds() {
    double percent = getFillPercent();
    return new LongOpenHashSet(
        masterContext.getImage().nodes().keySet().stream()
            .filter(nodeId -> hasMaxReplicaCount(nodeId) || !hasRoomForMove(nodeId, percent))
            .toList());
  }

  /** Returns the nodes that {@link #admitMove} would probably refuse even for a full source. */
  public LongSet listExhaustedNodeIds() {
    return new LongOpenHashSet(
        listCandidates(true).stream()
            .filter(
                node ->
                    hasMaxReplicaCount(node.getId())
                        || !hasRoomForMove(node.getId(), getUsageLimitPercent(List.of(node))))
            .map(StorageNode::getId)
            .toList());
  }

  private boolean hasRoomForMove(long nodeId, double percent) {
    return headroom.hasRoom(nodeId, headroom.getRefusedBytes(nodeId), percent);
  }

  private boolean hasMaxReplicaCount(long nodeId) {
    return getReplicaCount(nodeId)
        >= masterContext.getSetting(MasterSettings.MAX_REPLICAS_PER_NODE);
  }

  /**
   * Returns the disk usage up to which a node is filled for balance. It stays below the usage
   * limit, above which the node would give the replicas away again.
   */
  private double getFillPercent() {
    List<StorageNode> candidates = listCandidates(true);
    double minPercent = getMinUsagePercent(candidates);
    return minPercent <= getHighWatermarkPercent() - FILL_MARGIN_PERCENT
        ? getHighWatermarkPercent() - FILL_MARGIN_PERCENT
        : (minPercent + getUsageLimitPercent(candidates)) / 2;
  }

  /** Returns the lowest usage limit that one of {@code candidates} meets, or else the highest. */
  private double getUsageLimitPercent(List<StorageNode> candidates) {
    double minPercent = getMinUsagePercent(candidates);
    double limitPercent = getHighWatermarkPercent();
    for (int count = 1; count < USAGE_LIMIT_COUNT && minPercent > limitPercent; count++) {
      limitPercent = (limitPercent + 100) / 2;
    }
    return limitPercent;
  }

  private List<StorageNode> filterByUsageLimit(List<StorageNode> candidates) {
    double limitPercent = getUsageLimitPercent(candidates);
    return candidates.stream()
        .filter(node -> getUsagePercent(node.getId()) <= limitPercent)
        .toList();
  }

  private double getMinUsagePercent(List<StorageNode> candidates) {
    return candidates.stream().mapToDouble(node -> getUsagePercent(node.getId())).min().orElse(0);
  }

  public int getReplicaCount(long nodeId) {
    return getReplicaCounts().get(nodeId);
  }

  public void adjustReplicaCount(long nodeId, int difference) {
    getReplicaCounts().addTo(nodeId, difference);
    lastChangeNanos = masterContext.nanoTime();
  }

  /** Discards all adjustments, so that the counts are those of the committed image. */
  public void resetReplicaCounts() {
    replicaCounts = masterContext.getReplicaIndex().copyReplicaCounts();
  }

  /** Corrects the estimates after purges and refused commands, unless they are more recent. */
  public void correctReplicaCounts(Long2IntOpenHashMap counts, long countedAtNanos) {
    if (countedAtNanos - lastChangeNanos >= SETTLE_TIME.toNanos()) {
      replicaCounts = counts.clone();
    }
  }

  /**
   * Lists the nodes that rebalancing may fill. If all are above the watermark, the emptier ones
   * qualify, so that full disks are still relieved and writes balanced.
   */
  public List<StorageNode> listMoveDestinations() {
    return filterByUsageLimit(listCandidates(true));
  }

  /** Lists the nodes that may get a replica for any reason. */
  public List<StorageNode> listUnsaturatedDestinations() {
    LongSet saturatedNodeIds = listSaturatedNodeIds();
    return listMoveDestinations().stream()
        .filter(node -> !saturatedNodeIds.contains(node.getId()))
        .toList();
  }

  /** Returns, by id of each node that may get replicas, the lowest usage limit that it meets. */
  public Map<Long, Double> getUsageLimitPercents() {
    return listCandidates(true).stream()
        .collect(Collectors.toMap(StorageNode::getId, this::getUsageLimitPercentOfNode));
  }

  /** Returns 100 for a node above the highest limit. */
  private double getUsageLimitPercentOfNode(StorageNode node) {
    double limitPercent = getUsageLimitPercent(List.of(node));
    return getUsagePercent(node.getId()) <= limitPercent ? limitPercent : 100;
  }

  public boolean isAboveWatermark(long nodeId) {
    return getUsagePercent(nodeId) > getHighWatermarkPercent();
  }

  private double getUsagePercent(long nodeId) {
    return headroom.getUsagePercent(nodeId);
  }

  /**
   * Lists the nodes that may get replicas. The few live nodes of a lost zone are left out, because
   * they would get a replica of every new tablet. So are drained nodes.
   */
  public List<StorageNode> listCandidates(boolean includeAboveWatermark) {
    return streamLiveNodes()
        .filter(node -> !nodes.isInLostZone(node) && !node.getDrained())
        .filter(node -> includeAboveWatermark || !isAboveWatermark(node.getId()))
        .toList();
  }

  private Stream<StorageNode> streamLiveNodes() {
    return masterContext.getImage().nodes().values().stream()
        .filter(node -> nodes.isConfirmedAlive(node.getId()) && !node.getDecommissioning());
  }

  private Long2IntOpenHashMap getReplicaCounts() {
    if (replicaCounts == null) {
      replicaCounts = masterContext.getReplicaIndex().copyReplicaCounts();
    }
    return replicaCounts;
  }

  private int getHighWatermarkPercent() {
    return masterContext.getSetting(MasterSettings.DISK_HIGH_WATERMARK_PERCENT);
  }
}
