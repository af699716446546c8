package io.yardmaster.metadata.replay;

import com.google.common.base.Suppliers;
import io.yardmaster.metadata.Columns;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps each partition's bound of its stored sums, which nodes would let wrap (R4). */
record SumBoundReplay(MetadataDelta delta) {
  /**
   * Returns a write that could make a sum wrap. A writer rules that out by reading the stored sums,
   * but cannot read the rows of pre-committed loads, for which their bounds count.
   */
  Optional<PartitionWrite> findUncheckedWrite(Commit commit) {
    Supplier<Map<Long, Double>> precommittedBounds =
        Suppliers.memoize(() -> sumPrecommittedBounds(TransactionTables.listIds(commit)));
    return streamSumWrites(commit)
        .filter(
            write -> delta.getPartition(write.getPartitionId()).mayOverflowSum(write.getSumBound()))
        .filter(
            write ->
                !wasRead(commit, write.getPartitionId())
                    || !fitsBesidePrecommits(commit, write, precommittedBounds.get()))
        .findFirst()
        .or(() -> findUnsafeDeletion(commit));
  }

  /** Returns the total of each partition id. A pre-commit without a bound may have any sums. */
  private Map<Long, Double> sumPrecommittedBounds(List<Long> tableIds) {
    return delta
        .streamWrites(tableIds, TransactionState.PRECOMMITTED)
        .collect(
            Collectors.toMap(
                PartitionWrite::getPartitionId,
                write -> write.getSumBound() > 0 ? write.getSumBound() : Double.POSITIVE_INFINITY,
                (first, second) -> Math.nextUp(first + second)));
  }

  private boolean fitsBesidePrecommits(
      Commit commit, PartitionWrite write, Map<Long, Double> precommittedBounds) {
    Double precommittedBound = precommittedBounds.get(write.getPartitionId());
    return precommittedBound == null
        || (commit.getStoredSumBound() > 0
            && delta.toImage().supports(Feature.STORED_SUM_BOUNDS)
            && commit.getStoredSumBound() + precommittedBound + write.getSumBound()
                < Columns.MAX_SUM_BOUND);
  }

  /** Returns a deletion of stored sums without which those of a pre-commit could wrap. */
  private Optional<PartitionWrite> findUnsafeDeletion(Commit commit) {
    if (!delta.toImage().supports(Feature.SUM_DELETION_CONFLICTS)) {
      return Optional.empty();
    }
    LongPredicate needsStoredSums =
        delta.indexWrites(
            TransactionTables.listIds(commit),
            TransactionState.PRECOMMITTED,
            write -> write.getSumBound() >= 1);
    return commit.getPartitionsList().stream()
        .filter(write -> write.getDeletesKeys() && needsStoredSums.test(write.getPartitionId()))
        .findFirst();
  }

  /** A pre-commit counts at once, since its commit cannot be refused. */
  void addBounds(Commit commit) {
    streamSumWrites(commit)
        .forEach(
            write -> {
              Partition partition = delta.getPartition(write.getPartitionId());
              if (partition.hasSumBound()) {
                putBound(
                    partition, Math.nextUp(partition.writes().sumBound() + write.getSumBound()));
              }
            });
  }

  /** A load that was pre-committed without a bound, as before an upgrade, invalidates the bound. */
  void commitPrecommitted(TransactionStatus committed) {
    for (PartitionWrite write : committed.getPartitionsList()) {
      if (write.getSumBound() == 0) {
        putBound(delta.getPartition(write.getPartitionId()), 0);
      }
    }
  }

  void setMeasuredBound(Command.SetSumBound command) {
    delta.toImage().requireFeature(Feature.SUM_BOUNDS, "A bound of stored sums");
    Partition partition = delta.getPartition(command.getPartitionId());
    if (!partition.hasSumBound() && partition.committedVersion() == command.getVersion()) {
      putBound(
          partition,
          delta
              .streamWrites(List.of(partition.tableId()), TransactionState.PRECOMMITTED)
              .filter(write -> write.getPartitionId() == partition.id())
              .mapToDouble(PartitionWrite::getSumBound)
              .reduce(command.getSumBound(), (total, bound) -> Math.nextUp(total + bound)));
    }
  }

  private void putBound(Partition partition, double bound) {
    delta.putPartition(partition.withWrites(partition.writes().withSumBound(bound)));
  }

  private Stream<PartitionWrite> streamSumWrites(Commit commit) {
    return commit.getPartitionsList().stream()
        .filter(write -> write.getSumBound() > 0 && delta.toImage().supports(Feature.SUM_BOUNDS));
  }

  private static boolean wasRead(Commit commit, long partitionId) {
    return commit.getReadVersionsList().stream()
        .anyMatch(read -> read.getPartitionId() == partitionId);
  }
}
