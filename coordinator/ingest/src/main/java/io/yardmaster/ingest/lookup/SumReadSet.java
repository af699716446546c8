package io.yardmaster.ingest.lookup;

import static java.util.Objects.requireNonNull;

import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.metadata.Columns;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sums that a load adds to. They stay in range if the largest one leaves room for the whole
 * load and for all that others have added since. Bounds are fractions of the type's limit.
 */
final class SumReadSet implements ReadSet {
  private final Map<Long, Double> loadBounds = new HashMap<>();
  private final Map<Long, Double> startBounds = new HashMap<>();
  private double maxStoredBound;
  private double maxAddedBound;

  /** Adds the bounds of a chunk by partition id. {@code image} precedes the chunk's lookup. */
  void addChunk(Map<Long, Double> bounds, MetadataImage image) {
    bounds.forEach(
        (partitionId, bound) -> {
          loadBounds.merge(partitionId, bound, Double::sum);
          startBounds.computeIfAbsent(
              partitionId,
              _ -> getStartBound(PartitionGuard.getLivePartition(image, partitionId), image));
        });
  }

  Map<Long, Double> getLoadBounds() {
    return loadBounds;
  }

  /** Returns a bound of the stored sums of all chunks' keys, at the validated versions. */
  double getMaxStoredBound() {
    return maxStoredBound + maxAddedBound;
  }

  /** Records that no stored sum of a chunk's keys exceeds {@code bound}. */
  void addStoredBound(double bound) {
    maxStoredBound = Math.max(maxStoredBound, bound);
  }

  @Override
  public boolean validateAt(Partition partition, MetadataImage image, long deadlineNanos) {
    double addedBound =
        partition.writes().sumBound() - requireNonNull(startBounds.get(partition.id()));
    boolean isValid =
        partition.hasSumBound()
            && addedBound >= 0
            && maxStoredBound + addedBound + requireNonNull(loadBounds.get(partition.id()))
                < Columns.MAX_SUM_BOUND;
    if (isValid) {
      // Replay counts the pre-commits that are still open.
      double precommittedBound =
          listPrecommittedBounds(partition, image).stream().reduce(0.0, Double::sum);
      maxAddedBound = Math.max(maxAddedBound, addedBound - precommittedBound);
    }
    return isValid;
  }

  /**
   * Returns the partition's bound without its pre-commits, which may yet add to the sums, or
   * infinity if sums can grow without the bound.
   */
  private static double getStartBound(Partition partition, MetadataImage image) {
    List<Double> precommittedBounds = listPrecommittedBounds(partition, image);
    double startBound = partition.writes().sumBound();
    for (double bound : precommittedBounds) {
      startBound = Math.nextDown(startBound - bound);
    }
    return partition.hasSumBound() && !precommittedBounds.contains(0.0)
        ? startBound
        : Double.POSITIVE_INFINITY;
  }

  private static List<Double> listPrecommittedBounds(Partition partition, MetadataImage image) {
    return image.unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(
            status ->
                status.getTableId() == partition.tableId()
                    && status.getState() == TransactionState.PRECOMMITTED)
        .flatMap(status -> status.getPartitionsList().stream())
        .filter(write -> write.getPartitionId() == partition.id())
        .map(PartitionWrite::getSumBound)
        .toList();
  }
}
