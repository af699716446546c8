package io.yardmaster.master.repair;

import io.yardmaster.cluster.proto.MoveReason;
import io.yardmaster.master.heat.HeatMap;
import io.yardmaster.master.heat.NodeLoads;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans one round of moves for the stored data. Each move lowers one cost that sums, in descending
 * order of weight, shared hosts, zones and racks, full disks and uneven storage. So no move undoes
 * another, and the rounds end. A move that evens out only rows is optional, and must fit the {@link
 * CopyBudget}. No move for even storage takes a node past the target of {@link NodeLoads}, so heat
 * does not move it back. Safe off the event loop.
 */
final class Rebalancer {
  private static final Logger logger = LoggerFactory.getLogger(Rebalancer.class);
  private static final int MAX_MOVES_PER_ROUND = 512;

  // A round looks at samples, so that its time does not grow with partitions times nodes.
  private static final int SAMPLED_PARTITION_COUNT = 512;
  private static final int DRAWN_PARTITION_COUNT = 4 * SAMPLED_PARTITION_COUNT;
  private static final int SAMPLED_DESTINATION_COUNT = 16;
  private static final int SAMPLED_FULL_GROUP_COUNT = 128;

  private static final double SHARING_COST = 1e9;
  private static final double FULL_DISK_COST = 1e6;

  /** Moving a smaller group would barely change the sizes of its nodes. */
  private static final double MIN_OPTIONAL_ROW_COUNT = 100_000;

  /** Above the rounding error of the costs. */
  private static final double MIN_GAIN = 1e-9;

  /**
   * What the master knew when the round began.
   *
   * @param liveNodes the nodes that are alive and not evacuating
   * @param retainedNodeIds the drained nodes, and the dead ones that keep their replicas
   * @param destinations the live nodes that have room on their disks
   * @param saturatedNodeIds the destinations that take a replica only to relieve a full disk
   * @param exhaustedNodeIds the live nodes that probably cannot take a replica even then
   * @param usageLimitPercents by id of each live node, the lowest disk usage limit that it meets
   */
  record ClusterView(
      ReplicaIndex index,
      List<StorageNode> liveNodes,
      LongSet retainedNodeIds,
      List<StorageNode> destinations,
      LongSet saturatedNodeIds,
      LongSet exhaustedNodeIds,
      Map<Long, Double> usageLimitPercents,
      HeatMap heat,
      int groupSize) {
    MetadataImage image() {
      return index.getImage();
    }
  }

  /**
   * @param isRequired whether the move improves failure domains, a full disk or replica counts
   */
  private record Candidate(
      StorageNode source,
      StorageNode destination,
      double costChange,
      boolean isRequired,
      MoveReason reason) {}

  private final ClusterView cluster;
  private final CopyBudget budget;
  private final RandomGenerator random;
  private final NodeLoads loads;
  private final NodeUtilization replicaCounts;
  private final NodeUtilization rowCounts;
  private final LongSet liveNodeIds = new LongOpenHashSet();

  /** Disk usage shows a move only after the drop, so each gives away one group per round. */
  private final LongSet fullNodeIds = new LongOpenHashSet();

  private final List<Move> moves = new ArrayList<>();
  private final LongSet separatedPartitionIds = new LongOpenHashSet();

  private Rebalancer(ClusterView cluster, CopyBudget budget, long seed) {
    this.cluster = cluster;
    this.budget = budget;
    random = new SplittableRandom(seed);
    MetadataImage image = cluster.image();
    List<StorageNode> destinations = cluster.destinations();
    loads = new NodeLoads(image, cluster.heat(), cluster.liveNodes());
    loads.addForecasts(image, cluster.heat());
    replicaCounts = NodeUtilization.ofReplicaCounts(cluster.index(), destinations);
    rowCounts = NodeUtilization.ofRowCounts(cluster.index(), destinations);
    cluster.liveNodes().forEach(node -> liveNodeIds.add(node.getId()));
    fullNodeIds.addAll(liveNodeIds);
    destinations.forEach(node -> fullNodeIds.remove(node.getId()));
  }

  static List<Move> planMoves(ClusterView cluster, CopyBudget budget, long seed) {
    return cluster.destinations().isEmpty()
        ? List.of()
        : new Rebalancer(cluster, budget, seed).planRound();
  }

  private List<Move> planRound() {
    separateDrainedReplicas();
    Iterator<Partition> partitions = samplePartitions().iterator();
    List<TabletGroup> groupsWithoutDestination = new ArrayList<>();
    while (partitions.hasNext() && moves.size() < MAX_MOVES_PER_ROUND) {
      for (TabletGroup group :
          TabletGroup.listGroups(cluster.image(), partitions.next(), cluster.groupSize())) {
        if (group.holders().stream().allMatch(this::isLive)) {
          if (!tryMove(group)) {
            groupsWithoutDestination.add(group);
          }
        } else if (hasOnlyLiveOrRetainedHolders(group)) {
          // Balance can wait until a lost zone returns, but a full disk would stop the loads.
          groupsWithoutDestination.add(group);
        }
      }
    }
    groupsWithoutDestination.removeIf(
        group -> group.holders().stream().noneMatch(node -> fullNodeIds.contains(node.getId())));
    Collections.shuffle(groupsWithoutDestination, random);
    groupsWithoutDestination.stream()
        .limit(SAMPLED_FULL_GROUP_COUNT)
        .forEach(this::relieveFullHolder);
    budget.finishRound();
    if (!moves.isEmpty()) {
      logger.info("Rebalancing moves replicaCount={}", moves.size());
    }
    return moves;
  }

  private List<Partition> samplePartitions() {
    List<Partition> partitions =
        drawPartitions()
            .filter(partition -> partition.created() && !PrecommitRedoLogs.isRedoLog(partition))
            .filter(partition -> !CommitLogs.isCommitLog(partition))
            .filter(
                partition ->
                    !cluster.heat().hasLongRetainedHistory(partition)
                        || fullNodeIds.longStream().anyMatch(partition.layout()::hasReplicaOn))
            .filter(partition -> !separatedPartitionIds.contains(partition.id()))
            .toList();
    return selectSample(partitions);
  }

  private List<Partition> selectSample(List<Partition> partitions) {
    List<Partition> shuffled = new ArrayList<>(partitions);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(shuffled.size(), SAMPLED_PARTITION_COUNT));
  }

  /** Returns all partitions of a small cluster, and otherwise random ones of random live nodes. */
  private Stream<Partition> drawPartitions() {
    MetadataImage image = cluster.image();
    if (image.partitions().size() <= DRAWN_PARTITION_COUNT) {
      return image.partitions().values().stream();
    }
    List<LongList> partitionIdsByNode =
        cluster.liveNodes().stream()
            .map(node -> cluster.index().listPartitionIds(node.getId()))
            .filter(partitionIds -> !partitionIds.isEmpty())
            .toList();
    return partitionIdsByNode.isEmpty()
        ? Stream.empty()
        : random
            .ints(DRAWN_PARTITION_COUNT, 0, partitionIdsByNode.size())
            .mapToObj(partitionIdsByNode::get)
            .map(partitionIds -> partitionIds.getLong(random.nextInt(partitionIds.size())))
            .distinct()
            .map(image::getPartition);
  }

  /** Replaces one holder of {@code group} if that lowers the cost, and returns whether it did. */
  private boolean tryMove(TabletGroup group) {
    List<Candidate> candidates =
        sampleDestinations()
            .filter(destination -> !isHolder(group, destination) && !isExhausted(destination))
            .flatMap(
                destination ->
                    group.holders().stream()
                        .map(source -> evaluateMove(group, source, destination)))
            .filter(candidate -> candidate.costChange() < -MIN_GAIN)
            .filter(candidate -> !causesOverload(group, candidate))
            .filter(
                candidate ->
                    fullNodeIds.contains(candidate.source().getId())
                        || !cluster.saturatedNodeIds().contains(candidate.destination().getId()))
            .sorted(
                Comparator.comparingDouble(Candidate::costChange)
                    .thenComparingDouble(
                        candidate -> loads.getLoad(candidate.destination().getId())))
            .toList();
    Optional<Candidate> best =
        candidates.stream()
            .findFirst()
            .filter(
                candidate ->
                    candidate.isRequired()
                        || (group.getRowCount() >= MIN_OPTIONAL_ROW_COUNT
                            && budget.tryConsumeRows(group.getRowCount())))
            .or(() -> candidates.stream().filter(Candidate::isRequired).findFirst());
    best.ifPresent(candidate -> addMoves(group, candidate));
    return best.isPresent();
  }

  /**
   * A partition that was created during the previous rack's drain can have two replicas in the rack
   * that is drained now. That rack is not safe to stop until one of them has moved, so this also
   * covers logs and long histories, which no other move touches.
   */
  private void separateDrainedReplicas() {
    for (Partition partition :
        selectSample(DrainedPartitions.listWithTwoDrainedReplicas(cluster.index()))) {
      for (TabletGroup group :
          TabletGroup.listGroups(cluster.image(), partition, cluster.groupSize())) {
        if (moves.size() < MAX_MOVES_PER_ROUND
            && hasOnlyLiveOrRetainedHolders(group)
            && trySeparateDrainedHolders(group)) {
          separatedPartitionIds.add(partition.id());
        }
      }
    }
  }

  private boolean hasOnlyLiveOrRetainedHolders(TabletGroup group) {
    return group.holders().stream()
        .allMatch(node -> isLive(node) || cluster.retainedNodeIds().contains(node.getId()));
  }

  private boolean trySeparateDrainedHolders(TabletGroup group) {
    List<StorageNode> sources = group.holders().stream().filter(StorageNode::getDrained).toList();
    if (sources.size() < 2) {
      return false;
    }
    Optional<Candidate> best =
        sampleDestinations()
            .filter(destination -> !isHolder(group, destination) && !isExhausted(destination))
            .flatMap(
                destination ->
                    sources.stream().map(source -> evaluateMove(group, source, destination)))
            .filter(candidate -> candidate.reason() == MoveReason.FAILURE_DOMAIN)
            .min(Comparator.comparingDouble(Candidate::costChange));
    best.ifPresent(candidate -> addMoves(group, candidate));
    return best.isPresent();
  }

  /**
   * Moves a group that no destination can take to one of the emptiest nodes that can. The source
   * has a higher usage limit than that node, so no such move undoes another. An exhausted node is
   * the last choice: it may have room for a smaller replica than the refused one.
   */
  private void relieveFullHolder(TabletGroup group) {
    if (moves.size() >= MAX_MOVES_PER_ROUND) {
      return;
    }
    group.holders().stream()
        .filter(source -> fullNodeIds.contains(source.getId()))
        .flatMap(
            source ->
                cluster.liveNodes().stream()
                    .filter(
                        node ->
                            getUsageLimitPercent(node) < getUsageLimitPercent(source)
                                && !isHolder(group, node))
                    .map(destination -> evaluateMove(group, source, destination)))
        .filter(Candidate::isRequired)
        .min(
            Comparator.comparing((Candidate candidate) -> isExhausted(candidate.destination()))
                .thenComparingDouble(candidate -> getUsageLimitPercent(candidate.destination()))
                .thenComparingDouble(Candidate::costChange))
        .ifPresent(candidate -> addMoves(group, candidate));
  }

  private boolean causesOverload(TabletGroup group, Candidate candidate) {
    double addedLoad = getLoad(group, candidate.destination());
    return candidate.reason() == MoveReason.STORAGE_BALANCE
        && !loads.isNegligible(addedLoad)
        && loads.getLoad(candidate.destination().getId()) + addedLoad > loads.getTargetLoad();
  }

  private double getLoad(TabletGroup group, StorageNode node) {
    HeatMap heat = cluster.heat();
    Partition partition = group.partition();
    return group.buckets().size()
        * (heat.upcomingPartitionIds().contains(partition.id())
            ? heat.forecastReplicaLoad(partition)
            : heat.getReplicaLoad(partition, node.getId()));
  }

  private boolean isLive(StorageNode node) {
    return liveNodeIds.contains(node.getId());
  }

  private boolean isExhausted(StorageNode node) {
    return cluster.exhaustedNodeIds().contains(node.getId());
  }

  private double getUsageLimitPercent(StorageNode node) {
    return Objects.requireNonNull(cluster.usageLimitPercents().get(node.getId()));
  }

  private static boolean isHolder(TabletGroup group, StorageNode node) {
    return group.holders().stream().anyMatch(holder -> holder.getId() == node.getId());
  }

  private Stream<StorageNode> sampleDestinations() {
    List<StorageNode> nodes = cluster.destinations();
    return nodes.size() <= SAMPLED_DESTINATION_COUNT
        ? nodes.stream()
        : random.ints(SAMPLED_DESTINATION_COUNT, 0, nodes.size()).mapToObj(nodes::get);
  }

  private Candidate evaluateMove(TabletGroup group, StorageNode source, StorageNode destination) {
    int sharingChange =
        group.getSharingPenalty(source, destination) - group.getSharingPenalty(source, source);
    boolean isSourceFull = fullNodeIds.contains(source.getId());
    double requiredCostChange =
        SHARING_COST * sharingChange
            - (isSourceFull ? FULL_DISK_COST : 0)
            + replicaCounts.getCostChange(group, source, destination);
    MoveReason storageReason = isSourceFull ? MoveReason.FULL_DISK : MoveReason.STORAGE_BALANCE;
    return new Candidate(
        source,
        destination,
        requiredCostChange + rowCounts.getCostChange(group, source, destination),
        requiredCostChange < -MIN_GAIN,
        sharingChange < 0 ? MoveReason.FAILURE_DOMAIN : storageReason);
  }

  private void addMoves(TabletGroup group, Candidate candidate) {
    StorageNode source = candidate.source();
    StorageNode destination = candidate.destination();
    fullNodeIds.remove(source.getId());
    loads.addLoad(source.getId(), -getLoad(group, source));
    loads.addLoad(destination.getId(), getLoad(group, destination));
    for (NodeUtilization utilization : List.of(replicaCounts, rowCounts)) {
      utilization.addReplicas(source, group.partition(), -group.buckets().size());
      utilization.addReplicas(destination, group.partition(), group.buckets().size());
    }
    for (int bucket : group.buckets()) {
      TabletKey tablet = new TabletKey(group.partition().id(), bucket);
      moves.add(new Move(tablet, source.getId(), destination, candidate.reason()));
    }
  }
}
