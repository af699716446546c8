package io.yardmaster.metadata.replay;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.FormatMethod;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.DivergedReplica;
import io.yardmaster.metadata.proto.IdBlock;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.OutdatedReplicas;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;

/**
 * The state while one record is applied. A record is refused by throwing {@link
 * YardmasterException}; its delta is then discarded, so it takes effect wholly or not at all.
 */
final class MetadataDelta {
  final long journalIndex;
  final long timeMillis;
  ClusterState cluster;
  PSortedMap<Long, StorageNode> nodes;
  Catalog catalog;
  Accounts accounts;
  PSortedMap<Long, Partition> partitions;
  PSortedMap<Long, UnfinishedTransaction> transactions;
  PSortedMap<String, IdBlock> idBlocks;
  PSortedMap<Long, Job> jobs;

  /** The history before this record. */
  final TransactionStore transactionStore;

  final List<VersionChange> versionChanges = new ArrayList<>();

  private final List<Consumer<TransactionStore>> transactionStoreWrites = new ArrayList<>();

  MetadataDelta(TransactionStore transactionStore, long journalIndex, long timeMillis) {
    MetadataImage image = transactionStore.image();
    this.transactionStore = transactionStore;
    this.journalIndex = journalIndex;
    this.timeMillis = timeMillis;
    cluster = image.cluster();
    nodes = image.nodes();
    catalog = image.catalog();
    accounts = image.accounts();
    partitions = image.partitions();
    transactions = image.unfinishedTransactions();
    idBlocks = image.idBlocks();
    jobs = image.jobs();
  }

  /** Refuses the record unless {@code condition} holds. */
  @FormatMethod
  static void require(boolean condition, ErrorCode code, String format, Object... arguments) {
    if (!condition) {
      throw new YardmasterException(code, format.formatted(arguments));
    }
  }

  /** Returns the first of {@code count} new consecutive object ids. */
  long allocateIds(int count) {
    long firstId = cluster.getNextId();
    cluster = cluster.toBuilder().setNextId(firstId + count).build();
    return firstId;
  }

  Partition getPartition(long partitionId) {
    return toImage().getPartition(partitionId);
  }

  /**
   * Returns what the unfinished transactions in {@code state} write, if they have one of {@code
   * tableIds}.
   */
  Stream<PartitionWrite> streamWrites(List<Long> tableIds, TransactionState state) {
    return transactions.values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(
            status -> status.getState() == state && TransactionTables.includesAny(status, tableIds))
        .flatMap(status -> status.getPartitionsList().stream());
  }

  /**
   * Returns a test of whether a partition id has one of {@link #streamWrites} that satisfies {@code
   * filter}. Only its first use visits the transactions.
   */
  LongPredicate indexWrites(
      List<Long> tableIds, TransactionState state, Predicate<PartitionWrite> filter) {
    Supplier<Set<Long>> partitionIds =
        Suppliers.memoize(
            () ->
                streamWrites(tableIds, state)
                    .filter(filter)
                    .map(PartitionWrite::getPartitionId)
                    .collect(Collectors.toSet()));
    return partitionId -> partitionIds.get().contains(partitionId);
  }

  void putPartition(Partition partition) {
    partitions = partitions.plus(partition.id(), partition);
  }

  /** Removes the partition and retires its replicas. */
  void purgePartition(long partitionId) {
    TabletLayout layout = getPartition(partitionId).layout();
    partitions = partitions.minus(partitionId);
    removeDivergedReplicas(diverged -> diverged.getPartitionId() == partitionId);
    removeOutdatedReplicas(outdated -> outdated.getPartitionId() == partitionId);
    writeTransactionStore(
        store ->
            IntStream.range(0, layout.getSlotCount())
                .mapToLong(layout::getReplicaId)
                .forEach(store::putRetiredReplica));
  }

  void putTransaction(UnfinishedTransaction transaction) {
    long txnId = transaction.getStatus().getTxnId();
    removeTransaction(txnId);
    transactions = transactions.plus(txnId, transaction);
    countUnwrittenRows(transaction, /* sign= */ 1);
  }

  void removeTransaction(long txnId) {
    UnfinishedTransaction transaction = transactions.get(txnId);
    if (transaction != null) {
      transactions = transactions.minus(txnId);
      countUnwrittenRows(transaction, /* sign= */ -1);
    }
  }

  private void countUnwrittenRows(UnfinishedTransaction transaction, int sign) {
    if (!JournaledPrecommits.isJournaled(transaction)) {
      return;
    }
    long byteCount =
        JournaledPrecommits.computeRetainedBytes(
            transaction.getRows(), transaction.getLoggedRows());
    ClusterState.Builder builder =
        cluster.toBuilder()
            .setJournaledPrecommitBytes(cluster.getJournaledPrecommitBytes() + sign * byteCount);
    for (LoggedRows.Extent extent : transaction.getLoggedRows().getExtentsList()) {
      int index = PrecommitRedoLogs.findIndex(cluster, extent.getRedoLogTxnId());
      PrecommitRedoLog redoLog = builder.getPrecommitRedoLogs(index);
      builder.setPrecommitRedoLogs(
          index, redoLog.toBuilder().setReferenceCount(redoLog.getReferenceCount() + sign));
    }
    cluster = builder.build();
  }

  void putNode(StorageNode node) {
    nodes = nodes.plus(node.getId(), node);
  }

  void removeDivergedReplicas(Predicate<DivergedReplica> isRemoved) {
    List<DivergedReplica> remaining =
        cluster.getDivergedReplicasList().stream().filter(isRemoved.negate()).toList();
    cluster = cluster.toBuilder().clearDivergedReplicas().addAllDivergedReplicas(remaining).build();
  }

  void removeOutdatedReplicas(Predicate<OutdatedReplicas> isRemoved) {
    List<OutdatedReplicas> remaining =
        cluster.getOutdatedReplicasList().stream().filter(isRemoved.negate()).toList();
    cluster = cluster.toBuilder().clearOutdatedReplicas().addAllOutdatedReplicas(remaining).build();
  }

  /** Defers {@code write} until the record is accepted. */
  void writeTransactionStore(Consumer<TransactionStore> write) {
    transactionStoreWrites.add(write);
  }

  /** Accepts the record, and returns the image after it. */
  MetadataImage accept() {
    transactionStoreWrites.forEach(write -> write.accept(transactionStore));
    return toImage();
  }

  MetadataImage toImage() {
    return new MetadataImage(
        journalIndex, cluster, nodes, catalog, accounts, partitions, transactions, idBlocks, jobs);
  }
}
