package io.yardmaster.master.balance;

import io.yardmaster.cluster.proto.MoveReason;
import io.yardmaster.master.heat.HeatMap;
import io.yardmaster.master.heat.NodeLoads;
import io.yardmaster.master.heat.RowSizes;
import io.yardmaster.master.placement.FailureDomains;
import io.yardmaster.master.repair.Move;
import io.yardmaster.master.repair.TabletKey;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans one round of moves off overloaded nodes, hottest node first. If there are none, it spreads
 * the empty partitions that hot tables reach next.
 *
 * <p>A destination ends up with less load than its source had, so each move lowers the sum of the
 * squared loads, and the rounds end. Only partitions with traffic are read. Safe off the event
 * loop.
 */
final class HeatPlanner {
  /** A destination may pass the target load if it stays below this share of its source's load. */
  private static final double MAX_SHARE_OF_SOURCE_LOAD = 0.75;

  /** Smaller replicas cost about the same to move, in journal records and round trips. */
  private static final double FIXED_MOVE_COST_BYTES = 16e6;

  /** A short burst of traffic does not move a large replica. */
  private static final double MAX_COPIED_BYTES_PER_WORK_BYTE = 8;

  /** Bounds the time of a round in which no destination has room. */
  private static final int MAX_FAILED_SEARCH_COUNT = 256;

  /**
   * What the master knew when the round began.
   *
   * @param liveNodes the nodes that are alive and not evacuating
   * @param destinations those of them that may get replicas
   * @param pendingMoves those that are queued or running; they count as finished
   */
  record ClusterView(
      MetadataImage image,
      HeatMap heat,
      List<StorageNode> liveNodes,
      List<StorageNode> destinations,
      List<Move> pendingMoves,
      int maxGroupSize,
      int maxMoveCount) {}

  /** The buckets of one partition that have a voter on one node. */
  private record NodeShare(Partition partition, long nodeId, List<Integer> buckets) {}

  private final ClusterView cluster;
  private final HeatMap heat;
  private final MoveLimiter limiter;
  private final NodeLoads loads;
  private final LongSet liveNodeIds = new LongOpenHashSet();
  private final Set<TabletKey> movingTablets = new HashSet<>();

  /** Both pending and planned ones. */
  private final Map<Long, List<Move>> movesByPartitionId = new LinkedHashMap<>();

  private final List<Move> plannedMoves = new ArrayList<>();
  private int failedSearchCount;

  HeatPlanner(ClusterView cluster, MoveLimiter limiter) {
    this.cluster = cluster;
    this.limiter = limiter;
    heat = cluster.heat();
    loads = new NodeLoads(cluster.image(), heat, cluster.liveNodes());
    cluster.liveNodes().forEach(node -> liveNodeIds.add(node.getId()));
  }

  List<Move> planMoves() {
    cluster.pendingMoves().forEach(this::applyMove);
    relieveOverloadedNodes();
    if (plannedMoves.isEmpty()
        && cluster.pendingMoves().stream().noneMatch(move -> move.reason() == MoveReason.HEAT)) {
      failedSearchCount = 0;
      loads.addForecasts(cluster.image(), heat);
      streamPartitions(heat.upcomingPartitionIds())
          .sorted(Comparator.<Partition>comparingDouble(heat::forecastReplicaLoad).reversed())
          .forEach(this::spreadUpcomingPartition);
    }
    return plannedMoves;
  }

  private void relieveOverloadedNodes() {
    LongSet overloadedNodeIds = new LongOpenHashSet(liveNodeIds);
    overloadedNodeIds.removeIf((long id) -> loads.getLoad(id) <= loads.getOverloadThreshold());
    limiter.addCredit(cluster.image(), heat, overloadedNodeIds.size());
    if (overloadedNodeIds.isEmpty() || !mayContinue()) {
      return;
    }
    Map<Long, List<NodeShare>> sharesByNodeId =
        streamPartitions(heat.ratesByPartitionId().keySet())
            .filter(this::isWorthCopying)
            .flatMap(partition -> listShares(partition, overloadedNodeIds).stream())
            .collect(Collectors.groupingBy(NodeShare::nodeId));
    record Source(long nodeId, double load) {}
    PriorityQueue<Source> sources =
        new PriorityQueue<>(
            Comparator.comparingDouble(Source::load).reversed().thenComparingLong(Source::nodeId));
    sharesByNodeId.keySet().forEach(id -> sources.add(new Source(id, loads.getLoad(id))));
    while (!sources.isEmpty() && mayContinue() && limiter.hasCredit()) {
      long nodeId = sources.remove().nodeId();
      if (relieveNode(Objects.requireNonNull(sharesByNodeId.get(nodeId)))
          && loads.getLoad(nodeId) > loads.getTargetLoad()) {
        sources.add(new Source(nodeId, loads.getLoad(nodeId)));
      }
    }
  }

  private boolean isWorthCopying(Partition partition) {
    return !heat.hasLongRetainedHistory(partition)
        && RowSizes.estimateReplicaBytes(cluster.image(), partition)
            <= MAX_COPIED_BYTES_PER_WORK_BYTE * heat.estimateWorkBytes(partition);
  }

  /** Moves one group of the share with the most load for its size. Returns whether it did. */
  private boolean relieveNode(List<NodeShare> shares) {
    shares.sort(Comparator.comparingDouble(this::getLoadPerCopiedByte).reversed());
    for (NodeShare share : shares) {
      if (!mayContinue()) {
        break;
      }
      double replicaLoad = heat.getReplicaLoad(share.partition(), share.nodeId());
      List<Integer> group =
          selectGroup(share, loads.getGroupSize(replicaLoad, cluster.maxGroupSize()));
      // Whole groups keep the fan-out low, but a part may be all that a destination can take.
      for (; !loads.isNegligible(replicaLoad * group.size()); group = getFirstHalf(group)) {
        int replicaCount = group.size();
        double maxLoad =
            Math.max(
                loads.getTargetLoad(), MAX_SHARE_OF_SOURCE_LOAD * loads.getLoad(share.nodeId()));
        LongPredicate hasRoom =
            id ->
                loads.getLoad(id) + replicaCount * heat.getReplicaLoad(share.partition(), id)
                    <= maxLoad;
        if (tryMoveGroup(share, group, hasRoom, MoveReason.HEAT)) {
          return true;
        }
      }
    }
    return false;
  }

  private double getLoadPerCopiedByte(NodeShare share) {
    return heat.getReplicaLoad(share.partition(), share.nodeId())
        * share.buckets().size()
        / (RowSizes.estimateReplicaBytes(cluster.image(), share.partition())
            + FIXED_MOVE_COST_BYTES);
  }

  /** Splits the shares that would overload their nodes alone, onto nodes without the partition. */
  private void spreadUpcomingPartition(Partition partition) {
    double replicaLoad = heat.forecastReplicaLoad(partition);
    int groupSize = loads.getGroupSize(replicaLoad, cluster.maxGroupSize());
    if (!mayContinue() || groupSize == cluster.maxGroupSize()) {
      return;
    }
    LongSet holderIds = partition.layout().listNodeIds();
    LongPredicate isUnused =
        id ->
            !holderIds.contains(id)
                && movesByPartitionId.getOrDefault(partition.id(), List.of()).stream()
                    .noneMatch(move -> move.destination().getId() == id);
    for (NodeShare share : listShares(partition, liveNodeIds)) {
      while (mayContinue()
          && share.buckets().size() > groupSize
          && share.buckets().size() * replicaLoad > loads.getTargetLoad()) {
        if (!tryMoveGroup(
            share, selectGroup(share, groupSize), isUnused, MoveReason.EXPECTED_HEAT)) {
          break;
        }
      }
    }
  }

  /** Returns up to one of the equal parts of at most {@code groupSize} buckets of the share. */
  private List<Integer> selectGroup(NodeShare share, int groupSize) {
    int bucketCount = Math.max(1, share.buckets().size());
    return share.buckets().stream()
        .filter(bucket -> isMovable(share, bucket))
        .limit(Math.ceilDiv(bucketCount, Math.ceilDiv(bucketCount, groupSize)))
        .toList();
  }

  private boolean isMovable(NodeShare share, int bucket) {
    TabletKey key = new TabletKey(share.partition().id(), bucket);
    TabletLayout layout = share.partition().layout();
    List<Replica> replicas = layout.getTablet(bucket).replicas();
    return !movingTablets.contains(key)
        && !limiter.isInCooldown(key, share.nodeId())
        && replicas.size() == layout.getReplicationFactor()
        && replicas.stream()
            .allMatch(replica -> replica.isVoting() && liveNodeIds.contains(replica.nodeId()));
  }

  private boolean tryMoveGroup(
      NodeShare share, List<Integer> group, LongPredicate isAcceptable, MoveReason reason) {
    if (group.isEmpty()) {
      return false;
    }
    Partition partition = share.partition();
    Optional<StorageNode> destination =
        findDestination(isAcceptable, createDomainCheck(share, group));
    if (destination.isEmpty()) {
      failedSearchCount++;
      return false;
    }
    for (int bucket : group) {
      Move move =
          new Move(
              new TabletKey(partition.id(), bucket), share.nodeId(), destination.get(), reason);
      plannedMoves.add(move);
      applyMove(move);
      limiter.chargeMove(move, RowSizes.estimateReplicaBytes(cluster.image(), partition));
      if (reason == MoveReason.EXPECTED_HEAT) {
        loads.addLoad(destination.get().getId(), heat.forecastReplicaLoad(partition));
      }
    }
    share.buckets().removeAll(group);
    return true;
  }

  private Optional<StorageNode> findDestination(
      LongPredicate isAcceptable, Predicate<StorageNode> preservesDomains) {
    StorageNode best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    for (StorageNode node : cluster.destinations()) {
      double cost = loads.getPlacementCost(node.getId());
      if (cost < bestCost && isAcceptable.test(node.getId()) && preservesDomains.test(node)) {
        best = node;
        bestCost = cost;
      }
    }
    return Optional.ofNullable(best);
  }

  /** Accepts a node that holds none of the tablets, and shares no more failure domains in them. */
  private Predicate<StorageNode> createDomainCheck(NodeShare share, List<Integer> group) {
    MetadataImage image = cluster.image();
    StorageNode source = image.getNode(share.nodeId());
    List<Tablet> tablets = group.stream().map(share.partition().layout()::getTablet).toList();
    List<List<StorageNode>> otherHolders =
        tablets.stream()
            .map(
                tablet ->
                    tablet.replicas().stream()
                        .filter(replica -> replica.nodeId() != share.nodeId())
                        .map(replica -> image.getNode(replica.nodeId()))
                        .toList())
            .toList();
    return node ->
        tablets.stream().noneMatch(tablet -> tablet.hasReplicaOn(node.getId()))
            && otherHolders.stream()
                .allMatch(
                    others ->
                        FailureDomains.getSharingPenalty(node, others)
                            <= FailureDomains.getSharingPenalty(source, others));
  }

  /** Counts {@code move} as finished, unless the image shows that already. */
  private void applyMove(Move move) {
    movingTablets.add(move.tablet());
    movesByPartitionId
        .computeIfAbsent(move.tablet().partitionId(), _ -> new ArrayList<>())
        .add(move);
    Partition partition = cluster.image().partitions().get(move.tablet().partitionId());
    if (partition != null
        && partition.layout().findSlot(move.tablet().bucket(), move.sourceNodeId()) >= 0) {
      long destinationId = move.destination().getId();
      loads.addLoad(move.sourceNodeId(), -heat.getReplicaLoad(partition, move.sourceNodeId()));
      loads.addLoad(destinationId, heat.getReplicaLoad(partition, destinationId));
    }
  }

  /** Lists the shares of {@code nodeIds}, without the buckets that are moving away from them. */
  private Collection<NodeShare> listShares(Partition partition, LongSet nodeIds) {
    Map<Long, NodeShare> shares = new LinkedHashMap<>();
    TabletLayout layout = partition.layout();
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      for (int slot = layout.getFirstReplicaIndex(bucket);
          slot < layout.getEndSlot(bucket);
          slot++) {
        if (layout.isVoting(slot) && nodeIds.contains(layout.getNodeId(slot))) {
          shares
              .computeIfAbsent(
                  layout.getNodeId(slot), id -> new NodeShare(partition, id, new ArrayList<>()))
              .buckets()
              .add(bucket);
        }
      }
    }
    for (Move move : movesByPartitionId.getOrDefault(partition.id(), List.of())) {
      NodeShare share = shares.get(move.sourceNodeId());
      if (share != null) {
        share.buckets().removeAll(List.of(move.tablet().bucket()));
      }
    }
    return shares.values();
  }

  private Stream<Partition> streamPartitions(Set<Long> partitionIds) {
    return partitionIds.stream()
        .map(cluster.image().partitions()::get)
        .filter(partition -> partition != null && partition.created());
  }

  private boolean mayContinue() {
    return plannedMoves.size() < cluster.maxMoveCount()
        && failedSearchCount < MAX_FAILED_SEARCH_COUNT;
  }

  private static List<Integer> getFirstHalf(List<Integer> group) {
    return group.subList(0, group.size() / 2);
  }
}
