package io.yardmaster.master.repair;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Decides what to even out next: shared hosts and racks, then full disks, then write load, then
 * storage. Storage moves sample all partitions, so a new node gets its share of large and busy
 * ones.
 *
 * @param liveNodes the nodes that are alive and staying
 * @param destinations those of them that are below the disk watermark
 */
record Rebalancer(
    MetadataImage image,
    List<StorageNode> liveNodes,
    List<StorageNode> destinations,
    int groupSize) {
  // Loads within these fractions of the mean are balanced. Write rates are the noisier measure.
  private static final double WRITE_TOLERANCE = 0.1;
  private static final double STORAGE_TOLERANCE = 0.04;

  /** A node that gets fewer rowsets a second than this is not worth a clone. */
  private static final double MIN_HOT_ROWSET_RATE = 20;

  /** Versions a second. Moving a slower partition would mostly follow noise. */
  private static final double MIN_BUSY_RATE = 0.1;

  /** Partitions that one round checks for shared hosts and racks. */
  private static final int SAMPLED_PARTITION_COUNT = 256;

  /** Safe off the event loop. */
  List<Move> planMoves(WriteRates rates) {
    if (destinations.isEmpty()) {
      return List.of();
    }
    List<Move> separatingMoves = separateReplicas(rates.nanoTime());
    if (!separatingMoves.isEmpty()) {
      return separatingMoves;
    }
    List<Move> moves = balanceWrites(rates);
    return moves.isEmpty() || destinations.size() < liveNodes.size()
        ? balanceStorage(rates)
        : moves;
  }

  /** Replicas that were placed during an outage can share a host or rack needlessly. */
  private List<Move> separateReplicas(long seed) {
    return new MovePlanner(this, _ -> 1)
        .planSeparations(shufflePartitions(seed).limit(SAMPLED_PARTITION_COUNT).toList());
  }

  private List<Move> balanceWrites(WriteRates rates) {
    MovePlanner planner = new MovePlanner(this, rates::getRate);
    double hotLoad = Math.max(MIN_HOT_ROWSET_RATE, planner.getMeanLoad() * (1 + WRITE_TOLERANCE));
    return planner.getMaxLoad() > hotLoad
        ? planner.planMoves(
            shufflePartitions(rates.nanoTime())
                .filter(partition -> rates.getRate(partition) >= MIN_BUSY_RATE)
                .toList(),
            hotLoad)
        : List.of();
  }

  /** Replica count and size weigh equally, with loaded rows standing in for size. */
  private List<Move> balanceStorage(WriteRates rates) {
    Collection<Partition> partitions = image.partitions().values();
    double meanTabletRowCount =
        1
            + partitions.stream().mapToDouble(Partition::rowCount).sum()
                / Math.max(
                    1,
                    partitions.stream()
                        .mapToInt(partition -> partition.layout().getBucketCount())
                        .sum());
    MovePlanner planner =
        new MovePlanner(
            this,
            partition ->
                1
                    + partition.rowCount()
                        / meanTabletRowCount
                        / partition.layout().getBucketCount());
    double meanLoad = planner.getMeanLoad();
    boolean isBalanced =
        destinations.size() == liveNodes.size()
            && planner.getMaxLoad() <= meanLoad * (1 + STORAGE_TOLERANCE)
            && planner.getMinLoad() >= meanLoad * (1 - STORAGE_TOLERANCE);
    return isBalanced
        ? List.of()
        : planner.planMoves(shufflePartitions(rates.nanoTime()).toList(), meanLoad);
  }

  private Stream<Partition> shufflePartitions(long seed) {
    List<Partition> partitions = new ArrayList<>(image.partitions().values());
    Collections.shuffle(partitions, new SplittableRandom(seed));
    return partitions.stream().filter(Partition::created);
  }
}
