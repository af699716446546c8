package io.yardmaster.master.transaction;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Bounds the rowsets of staged pre-commits (S12). Nodes and coordinators keep them on their heaps,
 * for days if a job abandons its loads.
 */
final class PrecommitLimit {
  /** Whatever the node count, this keeps them below about 140 MB of each coordinator's heap. */
  private static final long MAX_TOTAL_ROWSET_COUNT = 5_000_000;

  /** Counted for each transaction's status and label, which also bounds those without rows. */
  private static final int OVERHEAD_ROWSET_COUNT = 20;

  /** One table leaves a fifth of the limit to the others. */
  private static final int MAX_MULTIPLE_OF_FREE_COUNT = 4;

  private record Usage(long tableId, int rowsetCount) {}

  private final MasterContext masterContext;
  private final Map<Long, Usage> usagesByTxnId = new HashMap<>();
  private final Multiset<Long> rowsetsByTableId = HashMultiset.create();

  PrecommitLimit(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  /**
   * Reserves the rowsets of {@code commit} if it is a staged pre-commit, or returns why it cannot.
   * Idempotent.
   */
  Optional<String> tryReserveRowsets(Commit commit) {
    if (commit.getPrecommitTimeoutMillis() == 0
        || !commit.getRows().isEmpty()
        || usagesByTxnId.containsKey(commit.getTxnId())) {
      return Optional.empty();
    }
    Usage usage = measureUsage(commit.getTableId(), commit.getPartitionsList());
    long maxCountPerNode =
        masterContext.getSetting(MasterSettings.MAX_PRECOMMITTED_ROWSETS_PER_NODE);
    long maxCount =
        Math.min(MAX_TOTAL_ROWSET_COUNT, maxCountPerNode * masterContext.getImage().nodes().size());
    long freeCount = maxCount - rowsetsByTableId.size() - usage.rowsetCount();
    if (rowsetsByTableId.count(usage.tableId()) > MAX_MULTIPLE_OF_FREE_COUNT * freeCount) {
      return Optional.of(
          "rowsetCount=%d does not fit: pre-committed loads hold %d rowsets in this table and %d in all, of the %d that max_precommitted_rowsets_per_node=%d allows. Commit or abort them"
              .formatted(
                  usage.rowsetCount(),
                  rowsetsByTableId.count(usage.tableId()),
                  rowsetsByTableId.size(),
                  maxCount,
                  maxCountPerNode));
    }
    addUsage(commit.getTxnId(), usage);
    return Optional.empty();
  }

  /**
   * Counts a pre-committed {@code transaction}, which an earlier master may have accepted.
   * Idempotent.
   */
  void countRowsets(UnfinishedTransaction transaction) {
    TransactionStatus status = transaction.getStatus();
    if (!JournaledPrecommits.isJournaled(transaction)
        && !usagesByTxnId.containsKey(status.getTxnId())) {
      addUsage(status.getTxnId(), measureUsage(status.getTableId(), status.getPartitionsList()));
    }
  }

  /** Idempotent. */
  void releaseRowsets(long txnId) {
    Usage usage = usagesByTxnId.remove(txnId);
    if (usage != null) {
      rowsetsByTableId.remove(usage.tableId(), usage.rowsetCount());
    }
  }

  private void addUsage(long txnId, Usage usage) {
    usagesByTxnId.put(txnId, usage);
    rowsetsByTableId.add(usage.tableId(), usage.rowsetCount());
  }

  private Usage measureUsage(long tableId, List<PartitionWrite> writes) {
    int rowsetCount = OVERHEAD_ROWSET_COUNT;
    for (PartitionWrite write : writes) {
      Partition partition = masterContext.getImage().partitions().get(write.getPartitionId());
      if (partition != null) {
        rowsetCount +=
            partition.listWrittenBuckets(write).length * partition.layout().getReplicationFactor();
      }
    }
    return new Usage(tableId, rowsetCount);
  }
}
