package io.yardmaster.metadata.replay;

import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.Optional;
import java.util.stream.Stream;

/** Keeps each partition's bound of its stored sums, which nodes would let wrap (R4). */
record SumBoundReplay(MetadataDelta delta, Commit commit) {

  /**
   * Returns a write that could make a sum wrap. A writer rules that out by reading the stored sums,
   * but cannot read the rows of a pre-committed load.
   */
  Optional<PartitionWrite> findUncheckedWrite() {
    return streamSumWrites()
        .filter(
            write -> delta.getPartition(write.getPartitionId()).mayOverflowSum(write.getSumBound()))
        .filter(write -> !wasRead(write.getPartitionId()) || hasPrecommit(write.getPartitionId()))
        .findFirst();
  }

  /** A pre-commit counts at once, since its commit cannot be refused. */
  void addBounds() {
    streamSumWrites()
        .forEach(
            write ->
                delta.putPartition(
                    delta
                        .getPartition(write.getPartitionId())
                        .withSumBoundAdded(write.getSumBound())));
  }

  private Stream<PartitionWrite> streamSumWrites() {
    return commit.getPartitionsList().stream()
        .filter(write -> write.getSumBound() > 0 && delta.toImage().supports(Feature.SUM_BOUNDS));
  }

  private boolean wasRead(long partitionId) {
    return commit.getReadVersionsList().stream()
        .anyMatch(read -> read.getPartitionId() == partitionId);
  }

  private boolean hasPrecommit(long partitionId) {
    return delta.transactions.values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(status -> status.getState() == TransactionState.PRECOMMITTED)
        .flatMap(status -> status.getPartitionsList().stream())
        .anyMatch(write -> write.getPartitionId() == partitionId);
  }
}
