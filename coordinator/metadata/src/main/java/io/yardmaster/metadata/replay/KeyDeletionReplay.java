package io.yardmaster.metadata.replay;

import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;

/**
 * Keeps a deletion from taking effect between a partial update's lookup and its commit, where the
 * update would create the key again without its omitted columns. Other writes do not conflict.
 */
record KeyDeletionReplay(MetadataDelta delta) {
  boolean hasConflict(PartitionWrite write) {
    return (write.getKeysReadIndex() > 0 && hasUnreadDeletion(write))
        || (write.getDeletesKeys()
            && delta
                .streamWrites(write.getPartitionId(), TransactionState.PRECOMMITTED)
                .anyMatch(pending -> pending.getKeysReadIndex() > 0));
  }

  void markVisible(PartitionWrite write) {
    if (write.getDeletesKeys()) {
      Partition partition = delta.getPartition(write.getPartitionId());
      delta.putPartition(
          partition.withWrites(partition.writes().withLastDeletionIndex(delta.journalIndex)));
    }
  }

  private boolean hasUnreadDeletion(PartitionWrite write) {
    long partitionId = write.getPartitionId();
    return delta.getPartition(partitionId).writes().lastDeletionIndex() > write.getKeysReadIndex()
        || delta
            .streamWrites(partitionId, TransactionState.PRECOMMITTED)
            .anyMatch(PartitionWrite::getDeletesKeys)
        || delta
            .streamWrites(partitionId, TransactionState.COMMITTED)
            .anyMatch(PartitionWrite::getDeletesKeys);
  }
}
