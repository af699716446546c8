package io.yardmaster.metadata;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.ReplicaInfo;
import java.util.Collection;
import java.util.stream.Stream;

/**
 * The rowsets of a pre-committed or committed transaction in one partition, before they are
 * visible.
 */
public record UnfinishedWrite(TransactionStatus transaction, PartitionWrite write) {
  /** Returns the rowsets of all unfinished transactions of {@code image}, by partition id. */
  public static ListMultimap<Long, UnfinishedWrite> indexByPartition(MetadataImage image) {
    ListMultimap<Long, UnfinishedWrite> writes = ArrayListMultimap.create();
    for (UnfinishedTransaction transaction : image.unfinishedTransactions().values()) {
      if (JournaledPrecommits.isJournaled(transaction)) {
        continue;
      }
      for (PartitionWrite write : transaction.getStatus().getPartitionsList()) {
        writes.put(write.getPartitionId(), new UnfinishedWrite(transaction.getStatus(), write));
      }
    }
    return writes;
  }

  /** Like one key of {@link #indexByPartition}, but visits only the writes into the same table. */
  public static Stream<UnfinishedWrite> streamInPartition(
      MetadataImage image, Partition partition) {
    return image.unfinishedTransactions().values().stream()
        .filter(transaction -> !JournaledPrecommits.isJournaled(transaction))
        .map(UnfinishedTransaction::getStatus)
        .filter(status -> TransactionTables.includes(status, partition.tableId()))
        .flatMap(
            status ->
                status.getPartitionsList().stream()
                    .filter(write -> write.getPartitionId() == partition.id())
                    .map(write -> new UnfinishedWrite(status, write)));
  }

  public long txnId() {
    return transaction.getTxnId();
  }

  public boolean isPrecommitted() {
    return transaction.getState() == TransactionState.PRECOMMITTED;
  }

  public boolean includesBucket(int bucket) {
    return PartitionWrites.includesBucket(write, bucket);
  }

  /** Returns the version in a written bucket, or 0 while the transaction is pre-committed. */
  public long getTabletVersion(int bucket) {
    return PartitionWrites.getTabletVersion(write, bucket);
  }

  /**
   * Returns whether a replica of a written bucket certainly lacks its rowset. A replica with a gap
   * below the version and rowsets above it may have published it.
   */
  public boolean isMissingFrom(int bucket, ReplicaInfo replica) {
    return isMissingFrom(bucket, replica, replica.getStagedTxnIdsList());
  }

  /** For checking many writes, with a set of the replica's {@code stagedTxnIds}. */
  public boolean isMissingFrom(int bucket, ReplicaInfo replica, Collection<Long> stagedTxnIds) {
    long version = getTabletVersion(bucket);
    boolean mayBePublished =
        !isPrecommitted()
            && replica.getMaxVersion() >= version
            && replica.getContiguousVersion() != version - 1;
    return replica.getCorrupt() || !(mayBePublished || stagedTxnIds.contains(txnId()));
  }
}
