package io.yardmaster.metadata.replay;

import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Keeps a deletion from taking effect between a partial update's lookup and its commit, where the
 * update would create the key again without its omitted columns. Other writes do not conflict.
 */
record KeyDeletionReplay(MetadataDelta delta) {
  Optional<PartitionWrite> findConflictingWrite(Commit commit) {
    if (commit.getHasDisjointKeys() && delta.toImage().supports(Feature.DISJOINT_KEYS)) {
      return Optional.empty();
    }
    List<Long> tableIds = TransactionTables.listIds(commit);
    LongPredicate hasPendingUpdate =
        delta.indexWrites(
            tableIds, TransactionState.PRECOMMITTED, write -> write.getKeysReadIndex() > 0);
    LongPredicate hasPendingDeletion =
        delta
            .indexWrites(tableIds, TransactionState.PRECOMMITTED, PartitionWrite::getDeletesKeys)
            .or(
                delta.indexWrites(
                    tableIds, TransactionState.COMMITTED, PartitionWrite::getDeletesKeys));
    return commit.getPartitionsList().stream()
        .filter(
            write ->
                hasUnreadDeletion(write, hasPendingDeletion)
                    || (write.getDeletesKeys() && hasPendingUpdate.test(write.getPartitionId())))
        .findFirst();
  }

  void markVisible(PartitionWrite write) {
    if (write.getDeletesKeys()) {
      Partition partition = delta.getPartition(write.getPartitionId());
      delta.putPartition(
          partition.withWrites(partition.writes().withLastDeletionIndex(delta.journalIndex)));
    }
  }

  private boolean hasUnreadDeletion(PartitionWrite write, LongPredicate hasPendingDeletion) {
    long partitionId = write.getPartitionId();
    return write.getKeysReadIndex() > 0
        && (delta.getPartition(partitionId).writes().lastDeletionIndex() > write.getKeysReadIndex()
            || hasPendingDeletion.test(partitionId));
  }
}
