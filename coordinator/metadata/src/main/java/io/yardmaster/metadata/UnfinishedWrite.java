package io.yardmaster.metadata;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.ReplicaInfo;

/**
 * The rowsets of a pre-committed or committed transaction in one partition, before they are
 * visible.
 *
 * @param version 0 while the transaction is pre-committed
 */
public record UnfinishedWrite(TransactionStatus transaction, long version) {
  /** Returns the rowsets of all unfinished transactions of {@code image}, by partition id. */
  public static ListMultimap<Long, UnfinishedWrite> indexByPartition(MetadataImage image) {
    ListMultimap<Long, UnfinishedWrite> writes = ArrayListMultimap.create();
    for (UnfinishedTransaction transaction : image.unfinishedTransactions().values()) {
      if (JournaledPrecommits.isJournaled(transaction)) {
        continue;
      }
      for (PartitionWrite write : transaction.getStatus().getPartitionsList()) {
        writes.put(
            write.getPartitionId(),
            new UnfinishedWrite(transaction.getStatus(), write.getVersion()));
      }
    }
    return writes;
  }

  public long txnId() {
    return transaction.getTxnId();
  }

  public boolean isPrecommitted() {
    return transaction.getState() == TransactionState.PRECOMMITTED;
  }

  /**
   * Returns whether {@code replica} certainly lacks its rowset. A replica with a gap below {@code
   * version} and rowsets above it may have published it.
   */
  public boolean isMissingFrom(ReplicaInfo replica) {
    boolean mayBePublished =
        !isPrecommitted()
            && replica.getMaxVersion() >= version
            && replica.getContiguousVersion() != version - 1;
    return replica.getCorrupt()
        || !(mayBePublished || replica.getStagedTxnIdsList().contains(txnId()));
  }
}
