package io.yardmaster.query.dispatch;

import io.yardmaster.cluster.topology.NodeHealth;
import io.yardmaster.cluster.topology.Topology;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the replica of each tablet so that few nodes are called, because a call costs a node more
 * than scanning thousands of rows. A node that has enough rows to outweigh that cost gets more only
 * if the others are as full, so that large scans run in parallel.
 *
 * <p>This is a one-pass approximation of greedy set cover, linear in the number of replicas.
 *
 * <p>All coordinators prefer the same replica of a tablet, so that the nodes' page caches hold its
 * rows once, and not once for each replica. Only the reads of tiny tablets are spread at random. A
 * node without a free permit gets a tablet only if the other replicas have longer queues.
 *
 * <p>A small tablet is read in the coordinator's own zone, unless that adds a call. So is a large
 * one whose preferred replica is unusable.
 *
 * <p>All preferences yield to load: a replica is avoided while calls wait much longer on its node
 * than on another of the tablet's.
 */
final class ReplicaSelector {
  /** About 5 ms of scanning, which is 20 times the cost of a call. */
  private static final long TARGET_ROWS_PER_NODE = 100_000;

  private static final long MIN_ROW_COUNT_FOR_AFFINITY = 500;

  /** Scanning this many rows costs as much as a call. */
  private static final long MIN_ROW_COUNT_FOR_OWN_CALL = 5_000;

  // A node is overloaded beyond this multiple of the shortest wait, plus the tolerated time.
  private static final double TOLERATED_WAIT_FACTOR = 2;
  private static final double TOLERATED_WAIT_NANOS = 10e6;

  private static final Comparator<Candidate> PREFERENCE =
      Comparator.<Candidate, NodeHealth>comparing(candidate -> candidate.health)
          .thenComparingInt(candidate -> candidate.queuePosition)
          .thenComparing(candidate -> candidate.isOverloaded)
          .thenComparingLong(candidate -> candidate.assignedRowCount / TARGET_ROWS_PER_NODE)
          .thenComparing(candidate -> candidate.assignedTablets.isEmpty())
          .thenComparingInt(candidate -> -candidate.unassignedTabletCount)
          .thenComparing(candidate -> !candidate.isInOwnZone)
          .thenComparingInt(candidate -> candidate.affinityIndex)
          .thenComparingInt(candidate -> candidate.tieBreaker);

  private static final class Candidate {
    final NodeHealth health;
    final boolean isInOwnZone;
    final int queuePosition;
    final double waitNanos;
    final int tieBreaker;
    final List<TabletScan> assignedTablets = new ArrayList<>();
    long assignedRowCount;
    int unassignedTabletCount;

    /** For the tablet that is being assigned; 0 is its preferred replica. */
    int affinityIndex;

    /** Compared with the other replicas of the tablet that is being assigned. */
    boolean isOverloaded;

    Candidate(
        NodeHealth health,
        boolean isInOwnZone,
        int queuePosition,
        double waitNanos,
        int tieBreaker) {
      this.health = health;
      this.isInOwnZone = isInOwnZone;
      this.queuePosition = queuePosition;
      this.waitNanos = waitNanos;
      this.tieBreaker = tieBreaker;
    }
  }

  private final Topology topology;
  private final RandomGenerator random;

  ReplicaSelector(Topology topology, RandomGenerator random) {
    this.topology = topology;
    this.random = random;
  }

  /** Assigns each tablet to exactly one node, or throws {@code REPLICA_UNAVAILABLE}. */
  List<NodeScan> assignTablets(
      List<TabletScan> plannedTablets, DispatchContext context, LongSet excludedNodeIds) {
    List<TabletScan> tablets =
        context.failures().isEmpty()
            ? plannedTablets
            : plannedTablets.stream().map(tablet -> followMoves(tablet, context)).toList();
    Long2ObjectMap<Candidate> candidates = listCandidates(tablets, context);
    for (TabletScan tablet : tablets) {
      TabletLayout layout = tablet.layout();
      long rowCount = tablet.partitionScan().estimateRowsPerTablet();
      double maxWaitNanos = computeToleratedWaitNanos(tablet, candidates);
      Candidate best = null;
      Candidate preferred = null;
      for (int slot = layout.getFirstReplicaIndex(tablet.bucket());
          slot < layout.getEndSlot(tablet.bucket());
          slot++) {
        Candidate candidate = candidates.get(layout.getNodeId(slot));
        candidate.unassignedTabletCount--;
        if (context.failures().findReason(layout, slot) != null
            || excludedNodeIds.contains(layout.getNodeId(slot))) {
          continue;
        }
        candidate.isOverloaded = candidate.waitNanos > maxWaitNanos;
        candidate.affinityIndex =
            rowCount < MIN_ROW_COUNT_FOR_AFFINITY
                ? 0
                : computeAffinityIndex(tablet, slot, rowCount);
        if (best == null || PREFERENCE.compare(candidate, best) < 0) {
          best = candidate;
        }
        if (rowCount >= MIN_ROW_COUNT_FOR_OWN_CALL && candidate.affinityIndex == 0) {
          preferred = candidate;
        }
      }
      if (best == null) {
        throw context.failures().createRefusal(tablet, context.image());
      }
      if (preferred != null
          && preferred.health == best.health
          && preferred.queuePosition == best.queuePosition
          && preferred.isOverloaded == best.isOverloaded
          && preferred.assignedRowCount - best.assignedRowCount
              < Math.max(rowCount, TARGET_ROWS_PER_NODE)) {
        best = preferred;
      }
      best.assignedTablets.add(tablet);
      best.assignedRowCount += rowCount;
    }
    List<NodeScan> scans = new ArrayList<>();
    for (Long2ObjectMap.Entry<Candidate> entry : candidates.long2ObjectEntrySet()) {
      if (!entry.getValue().assignedTablets.isEmpty()) {
        scans.add(new NodeScan(entry.getLongKey(), entry.getValue().assignedTablets));
      }
    }
    return scans;
  }

  /** Returns whether a live node other than {@code excludedNodeIds} may serve {@code tablet}. */
  boolean hasLiveReplica(TabletScan tablet, DispatchContext context, LongSet excludedNodeIds) {
    TabletLayout layout = tablet.layout();
    return IntStream.range(
            layout.getFirstReplicaIndex(tablet.bucket()), layout.getEndSlot(tablet.bucket()))
        .anyMatch(
            slot ->
                context.failures().findReason(layout, slot) == null
                    && !excludedNodeIds.contains(layout.getNodeId(slot))
                    && topology.isAlive(layout.getNodeId(slot)));
  }

  /**
   * Returns from 1 to {@code maxCount} random nodes of the best health that have not failed. They
   * include one of {@code avoidedNodeIds} only if there is no other.
   */
  List<Long> selectWorkers(DispatchContext context, int maxCount, LongSet avoidedNodeIds) {
    TreeMap<NodeHealth, List<Long>> nodeIdsByHealth =
        context.image().nodes().keySet().stream()
            .filter(nodeId -> !context.failures().containsNode(nodeId))
            .collect(Collectors.groupingBy(topology::getHealth, TreeMap::new, Collectors.toList()));
    if (nodeIdsByHealth.isEmpty()) {
      throw new YardmasterException(
          ErrorCode.REPLICA_UNAVAILABLE, "Every storage node has failed a fragment of the query");
    }
    List<Long> nodeIds = new ArrayList<>(nodeIdsByHealth.firstEntry().getValue());
    if (!avoidedNodeIds.containsAll(nodeIds)) {
      nodeIds.removeAll(avoidedNodeIds);
    }
    Collections.shuffle(nodeIds, random);
    return nodeIds.subList(0, Math.min(maxCount, nodeIds.size()));
  }

  /**
   * Takes the newest replicas of {@code tablet} once all its known ones have failed, because a
   * query that has returned rows cannot start again. The version stays. A node that has joined
   * since the query began needs that restart.
   */
  private static TabletScan followMoves(TabletScan tablet, DispatchContext context) {
    if (!context.failures().excludesAllReplicas(tablet)) {
      return tablet;
    }
    Partition newest = context.newestImage().get().partitions().get(tablet.getPartitionId());
    return newest != null
            && newest.layout().getTablet(tablet.bucket()).replicas().stream()
                .allMatch(replica -> context.image().nodes().containsKey(replica.nodeId()))
        ? new TabletScan(tablet.partitionScan(), tablet.bucket(), newest.layout())
        : tablet;
  }

  private static double computeToleratedWaitNanos(
      TabletScan tablet, Long2ObjectMap<Candidate> candidates) {
    TabletLayout layout = tablet.layout();
    double minWaitNanos = Double.POSITIVE_INFINITY;
    for (int slot = layout.getFirstReplicaIndex(tablet.bucket());
        slot < layout.getEndSlot(tablet.bucket());
        slot++) {
      Candidate candidate = candidates.get(layout.getNodeId(slot));
      if (layout.isVoting(slot) && candidate.health == NodeHealth.HEALTHY) {
        minWaitNanos = Math.min(minWaitNanos, candidate.waitNanos);
      }
    }
    return TOLERATED_WAIT_FACTOR * minWaitNanos + TOLERATED_WAIT_NANOS;
  }

  /**
   * Orders a tablet's replicas by node id, and rotates that order whenever consecutive buckets have
   * about {@link #TARGET_ROWS_PER_NODE}. A power of two of them changes rarely as the tablets grow.
   */
  private static int computeAffinityIndex(TabletScan tablet, int slot, long rowCount) {
    TabletLayout layout = tablet.layout();
    int firstReplicaIndex = layout.getFirstReplicaIndex(tablet.bucket());
    int endSlot = layout.getEndSlot(tablet.bucket());
    long position =
        tablet.bucket() / Math.max(1, Long.highestOneBit(TARGET_ROWS_PER_NODE / rowCount));
    for (int otherSlot = firstReplicaIndex; otherSlot < endSlot; otherSlot++) {
      position += layout.getNodeId(otherSlot) < layout.getNodeId(slot) ? 1 : 0;
    }
    return Math.floorMod(
        position + HashCommon.mix(tablet.getPartitionId()), endSlot - firstReplicaIndex);
  }

  private Long2ObjectMap<Candidate> listCandidates(
      List<TabletScan> tablets, DispatchContext context) {
    Long2ObjectMap<Candidate> candidates =
        new Long2ObjectOpenHashMap<>(Math.min(3 * tablets.size(), 256));
    for (TabletScan tablet : tablets) {
      TabletLayout layout = tablet.layout();
      for (int slot = layout.getFirstReplicaIndex(tablet.bucket());
          slot < layout.getEndSlot(tablet.bucket());
          slot++) {
        candidates.computeIfAbsent(
                layout.getNodeId(slot),
                (long nodeId) ->
                    new Candidate(
                        topology.getHealth(nodeId),
                        topology.isInOwnZone(nodeId),
                        context.getQueuePosition(nodeId),
                        topology.getScanMeter().estimateWaitNanos(nodeId),
                        random.nextInt()))
            .unassignedTabletCount++;
      }
    }
    return candidates;
  }
}
