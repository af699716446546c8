package io.yardmaster.master.repair;

import com.google.common.collect.Lists;
import io.yardmaster.master.placement.FailureDomains;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Plans moves that even out one kind of load. Tablets of a partition that share their nodes move
 * together, which keeps the fan-out of loads and scans as low as placement made it.
 */
final class MovePlanner {
  private static final int MAX_MOVES_PER_ROUND = 1_024;

  /** A move must narrow the gap by a margin, so that rounds converge and noise moves nothing. */
  private static final double MIN_GAP_PER_MOVED_LOAD = 1.5;

  /** Tablets of one partition that are on the same nodes. */
  private record Group(Partition partition, List<Integer> buckets, List<StorageNode> holders) {
    /** Returns what {@code node} would share with the other holders if it replaced one of them. */
    int getPenalty(StorageNode replaced, StorageNode node) {
      return FailureDomains.getSharingPenalty(node, holders)
          - FailureDomains.getSharingPenalty(node, List.of(replaced));
    }
  }

  private final Rebalancer cluster;
  private final ToDoubleFunction<Partition> getReplicaLoad;
  private final Long2DoubleOpenHashMap loadsByNode = new Long2DoubleOpenHashMap();
  private final LongSet liveNodeIds = new LongOpenHashSet();

  /** Disk usage shows a move only after the drop, so each gives away one group per round. */
  private final LongSet fullNodeIds = new LongOpenHashSet();

  private final DoubleSummaryStatistics statistics;
  private final List<Move> moves = new ArrayList<>();

  MovePlanner(Rebalancer cluster, ToDoubleFunction<Partition> getReplicaLoad) {
    this.cluster = cluster;
    this.getReplicaLoad = getReplicaLoad;
    for (Partition partition : cluster.image().partitions().values()) {
      double replicaLoad = getReplicaLoad.applyAsDouble(partition);
      for (int slot = 0; replicaLoad > 0 && slot < partition.layout().getSlotCount(); slot++) {
        loadsByNode.addTo(partition.layout().getNodeId(slot), replicaLoad);
      }
    }
    cluster.liveNodes().forEach(node -> liveNodeIds.add(node.getId()));
    fullNodeIds.addAll(liveNodeIds);
    cluster.destinations().forEach(node -> fullNodeIds.remove(node.getId()));
    statistics = cluster.destinations().stream().mapToDouble(this::getLoad).summaryStatistics();
  }

  double getMinLoad() {
    return statistics.getMin();
  }

  double getMeanLoad() {
    return statistics.getAverage();
  }

  double getMaxLoad() {
    return statistics.getMax();
  }

  /** Moves replicas of {@code partitions}, in that order, off nodes above {@code maxLoad}. */
  List<Move> planMoves(List<Partition> partitions, double maxLoad) {
    return visitGroups(partitions, group -> relieveBusiestHolder(group, maxLoad));
  }

  /** Moves replicas of {@code partitions} to nodes that share less with the other replicas. */
  List<Move> planSeparations(List<Partition> partitions) {
    return visitGroups(
        partitions,
        group -> {
          StorageNode source =
              Collections.max(
                  group.holders(), Comparator.comparingInt(node -> group.getPenalty(node, node)));
          int currentPenalty = group.getPenalty(source, source);
          if (currentPenalty > 0) {
            moveGroup(group, source, node -> group.getPenalty(source, node) < currentPenalty);
          }
        });
  }

  private List<Move> visitGroups(List<Partition> partitions, Consumer<Group> visitor) {
    for (Partition partition : partitions) {
      Map<Set<Long>, List<Integer>> bucketsByNodeIds = new LinkedHashMap<>();
      for (int bucket = 0;
          bucket < partition.layout().getBucketCount() && moves.size() < MAX_MOVES_PER_ROUND;
          bucket++) {
        List<Replica> replicas = partition.layout().getTablet(bucket).replicas();
        Set<Long> nodeIds = new TreeSet<>(Lists.transform(replicas, Replica::nodeId));
        if (replicas.size() == partition.layout().getReplicationFactor()
            && replicas.stream().allMatch(Replica::isVoting)
            && liveNodeIds.containsAll(nodeIds)) {
          bucketsByNodeIds.computeIfAbsent(nodeIds, _ -> new ArrayList<>()).add(bucket);
        }
      }
      bucketsByNodeIds.forEach(
          (nodeIds, buckets) -> {
            List<StorageNode> holders = nodeIds.stream().map(cluster.image()::getNode).toList();
            Lists.partition(buckets, cluster.groupSize())
                .forEach(part -> visitor.accept(new Group(partition, part, holders)));
          });
    }
    return moves;
  }

  private void relieveBusiestHolder(Group group, double maxLoad) {
    StorageNode source =
        Collections.max(group.holders(), Comparator.comparingDouble(this::getLoad));
    if (getLoad(source) > maxLoad) {
      int currentPenalty = group.getPenalty(source, source);
      double maxDestinationLoad = getLoad(source) - getGroupLoad(group) * MIN_GAP_PER_MOVED_LOAD;
      moveGroup(
          group,
          source,
          node ->
              getLoad(node) <= maxDestinationLoad
                  && group.getPenalty(source, node) <= currentPenalty);
    }
  }

  /** Moves the group's replicas on {@code source} to the least loaded eligible node, if any. */
  private void moveGroup(Group group, StorageNode source, Predicate<StorageNode> isEligible) {
    cluster.destinations().stream()
        .filter(node -> isEligible.test(node) && !group.holders().contains(node))
        .min(Comparator.comparingDouble(this::getLoad))
        .ifPresent(
            destination -> {
              fullNodeIds.remove(source.getId());
              loadsByNode.addTo(source.getId(), -getGroupLoad(group));
              loadsByNode.addTo(destination.getId(), getGroupLoad(group));
              for (int bucket : group.buckets()) {
                moves.add(
                    new Move(
                        new TabletKey(group.partition().id(), bucket),
                        source.getId(),
                        destination));
              }
            });
  }

  private double getGroupLoad(Group group) {
    return getReplicaLoad.applyAsDouble(group.partition()) * group.buckets().size();
  }

  private double getLoad(StorageNode node) {
    return fullNodeIds.contains(node.getId())
        ? Double.POSITIVE_INFINITY
        : loadsByNode.get(node.getId());
  }
}
