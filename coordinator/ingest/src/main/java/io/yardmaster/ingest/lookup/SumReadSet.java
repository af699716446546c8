package io.yardmaster.ingest.lookup;

import static java.util.Objects.requireNonNull;

import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.HashMap;
import java.util.Map;

/**
 * The sums that a load adds to. They stay in range if the largest one leaves room for the whole
 * load and for all that others have added since. Bounds are fractions of the type's limit.
 */
final class SumReadSet implements ReadSet {
  /** Leaves room for the rounding errors of the bounds. */
  private static final double MAX_BOUND = 1 - 1e-9;

  private final Map<Long, Double> loadBounds = new HashMap<>();
  private final Map<Long, Double> startBounds = new HashMap<>();
  private double maxStoredBound;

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

  double getMaxStoredBound() {
    return maxStoredBound;
  }

  /** Records that no stored sum of a chunk's keys exceeds {@code bound}. */
  void addStoredBound(double bound) {
    maxStoredBound = Math.max(maxStoredBound, bound);
  }

  @Override
  public boolean validateAt(Partition partition, MetadataImage image, long deadlineNanos) {
    double addedBound =
        partition.writes().sumBound() - requireNonNull(startBounds.get(partition.id()));
    return partition.hasSumBound()
        && addedBound >= 0
        && maxStoredBound + addedBound + requireNonNull(loadBounds.get(partition.id())) < MAX_BOUND;
  }

  /** Returns infinity if sums can grow without the bound, which includes pre-commits already. */
  private static double getStartBound(Partition partition, MetadataImage image) {
    return partition.hasSumBound()
            && image.unfinishedTransactions().values().stream()
                .map(UnfinishedTransaction::getStatus)
                .noneMatch(
                    status ->
                        status.getTableId() == partition.tableId()
                            && status.getState() == TransactionState.PRECOMMITTED)
        ? partition.writes().sumBound()
        : Double.POSITIVE_INFINITY;
  }
}
