package io.yardmaster.master.repair;

import io.yardmaster.master.placement.FailureDomains;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Plans moves from nodes with too many replicas, or with full disks, to nodes with too few. It
 * samples partitions evenly, so a new node gets its share of large, small, busy and idle tablets.
 *
 * @param liveNodes the nodes that are alive and staying
 * @param destinations those of them that are below the disk watermark
 */
record Rebalancer(
    MetadataImage image, List<StorageNode> liveNodes, List<StorageNode> destinations) {
  private static final int MAX_MOVES_PER_ROUND = 512;

  /** Disk usage shows a move only after the drop, so a full node gives replicas away slowly. */
  private static final int MAX_MOVES_PER_FULL_NODE = 4;

  /** Counts within this fraction of the mean are balanced. */
  private static final double TOLERANCE = 0.1;

  /** Safe off the event loop. */
  List<Move> planMoves(Long2IntOpenHashMap currentCounts) {
    Long2IntOpenHashMap counts = currentCounts.clone();
    double meanCount =
        destinations.stream().mapToInt(node -> counts.get(node.getId())).average().orElse(0);
    boolean isImbalanced =
        destinations.stream()
            .anyMatch(
                node ->
                    Math.abs(counts.get(node.getId()) - meanCount)
                        > Math.max(2, meanCount * TOLERANCE));
    Long2IntOpenHashMap surpluses = new Long2IntOpenHashMap();
    liveNodes.forEach(node -> surpluses.put(node.getId(), MAX_MOVES_PER_FULL_NODE));
    destinations.forEach(
        node ->
            surpluses.put(
                node.getId(),
                isImbalanced ? counts.get(node.getId()) - (int) Math.ceil(meanCount) : 0));
    if (destinations.isEmpty()
        || surpluses.values().intStream().noneMatch(surplus -> surplus > 0)) {
      return List.of();
    }
    List<Partition> partitions = new ArrayList<>(image.partitions().values());
    Collections.shuffle(partitions, new SplittableRandom(image.journalIndex()));
    List<Move> moves = new ArrayList<>();
    for (int bucketOffset = 0; !partitions.isEmpty(); bucketOffset++) {
      int nextOffset = bucketOffset + 1;
      for (Partition partition : partitions) {
        int bucket =
            Math.floorMod(
                partition.id() + image.journalIndex() + bucketOffset,
                partition.layout().getBucketCount());
        planMove(partition, bucket, counts, surpluses).ifPresent(moves::add);
        if (moves.size() == MAX_MOVES_PER_ROUND) {
          return moves;
        }
      }
      partitions.removeIf(partition -> partition.layout().getBucketCount() == nextOffset);
    }
    return moves;
  }

  private Optional<Move> planMove(
      Partition partition, int bucket, Long2IntOpenHashMap counts, Long2IntOpenHashMap surpluses) {
    Tablet tablet = partition.layout().getTablet(bucket);
    long sourceNodeId =
        Collections.max(
                tablet.replicas(),
                Comparator.comparingInt(replica -> surpluses.get(replica.nodeId())))
            .nodeId();
    boolean isHealthy =
        partition.created()
            && tablet.replicas().size() == partition.layout().getReplicationFactor()
            && tablet.replicas().stream()
                .allMatch(replica -> replica.isVoting() && surpluses.containsKey(replica.nodeId()));
    if (surpluses.get(sourceNodeId) <= 0 || !isHealthy) {
      return Optional.empty();
    }
    StorageNode source = image.getNode(sourceNodeId);
    List<StorageNode> staying =
        tablet.replicas().stream()
            .map(replica -> image.getNode(replica.nodeId()))
            .filter(node -> !node.equals(source))
            .toList();
    int currentPenalty = FailureDomains.getSharingPenalty(source, staying);
    int maxCount = destinations.contains(source) ? counts.get(sourceNodeId) - 2 : Integer.MAX_VALUE;
    Optional<StorageNode> destination =
        destinations.stream()
            .filter(
                node ->
                    counts.get(node.getId()) <= maxCount
                        && !tablet.hasReplicaOn(node.getId())
                        && FailureDomains.getSharingPenalty(node, staying) <= currentPenalty)
            .min(Comparator.comparingInt(node -> counts.get(node.getId())));
    destination.ifPresent(
        node -> {
          surpluses.addTo(sourceNodeId, -1);
          counts.addTo(sourceNodeId, -1);
          counts.addTo(node.getId(), 1);
        });
    return destination.map(
        node -> new Move(new TabletKey(partition.id(), bucket), sourceNodeId, node));
  }
}
