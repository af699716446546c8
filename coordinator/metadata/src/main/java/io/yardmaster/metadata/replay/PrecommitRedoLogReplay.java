package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Creates and purges the partitions of {@link PrecommitRedoLogs}. */
record PrecommitRedoLogReplay(MetadataDelta delta) {
  /** Returns the id of the new partition. */
  long createRedoLog(Command.CreatePrecommitRedoLog command) {
    delta.toImage().requireFeature(Feature.PRECOMMIT_REDO_LOGS, "A backup of a pre-commit");
    if (command.getIsShared()) {
      delta.toImage().requireFeature(Feature.SHARED_REDO_LOGS, "A shared redo log");
    }
    long txnId = command.getTxnId();
    require(
        delta.transactionStore.getTransaction(txnId).getState() == TransactionState.UNKNOWN
            && delta.toImage().isIdBlockOpen(txnId),
        ErrorCode.TRANSACTION_ABORTED,
        "txnId=%d was aborted before its pre-commit",
        txnId);
    long partitionId = delta.catalog.rewrites().resolveId(command.getPartitionId());
    require(
        delta.partitions.containsKey(partitionId),
        ErrorCode.TRANSACTION_ABORTED,
        "partitionId=%d was dropped or truncated during the load",
        command.getPartitionId());
    int index = PrecommitRedoLogs.findIndex(delta.cluster, txnId);
    require(index < 0, ErrorCode.INVALID_ARGUMENT, "txnId=%d already has a backup", txnId);
    PrecommitRedoLog redoLog =
        PrecommitRedoLog.newBuilder()
            .setTxnId(txnId)
            .setPartitionId(delta.allocateIds(1))
            .setIsShared(command.getIsShared())
            .build();
    TabletLayout layout =
        copyPlacement(
            delta.getPartition(partitionId).layout(),
            partitionId == command.getPartitionId() ? command.getBucket() : 0);
    delta.putPartition(
        PrecommitRedoLogs.createPartition(redoLog, layout, Partition.INITIAL_VERSION));
    delta.cluster = delta.cluster.toBuilder().addPrecommitRedoLogs(-index - 1, redoLog).build();
    return redoLog.getPartitionId();
  }

  /** Purges the redo log of {@code txnId}. A shared one is only sealed while it has references. */
  void purgeRedoLog(long txnId) {
    int index = PrecommitRedoLogs.findIndex(delta.cluster, txnId);
    if (index < 0) {
      return;
    }
    PrecommitRedoLog redoLog = delta.cluster.getPrecommitRedoLogs(index);
    ClusterState.Builder cluster;
    if (redoLog.getReferenceCount() > 0) {
      cluster =
          delta.cluster.toBuilder()
              .setPrecommitRedoLogs(index, redoLog.toBuilder().setIsSealed(true));
    } else {
      delta.purgePartition(redoLog.getPartitionId());
      cluster = delta.cluster.toBuilder().removePrecommitRedoLogs(index);
    }
    delta.cluster = cluster.build();
  }

  /** Removes a transaction that is decided, and purges the sealed redo logs that only it needed. */
  void removeTransaction(long txnId) {
    UnfinishedTransaction transaction = delta.transactions.get(txnId);
    delta.removeTransaction(txnId);
    if (transaction != null) {
      purgeUnreferencedRedoLogs(transaction.getLoggedRows());
    }
  }

  void relocateRows(Command.RelocateLoggedRows command) {
    delta.toImage().requireFeature(Feature.SHARED_REDO_LOGS, "A shared redo log");
    UnfinishedTransaction precommit =
        delta.transactions.getOrDefault(
            command.getTxnId(), UnfinishedTransaction.getDefaultInstance());
    LoggedRows previous = precommit.getLoggedRows();
    require(
        precommit.hasLoggedRows()
            && previous.getStreamId() == command.getRows().getStreamId()
            && SharedRedoLogs.sumBytes(previous) == SharedRedoLogs.sumBytes(command.getRows()),
        ErrorCode.CONFLICT,
        "txnId=%d is not pre-committed with streamId=%d",
        command.getTxnId(),
        command.getRows().getStreamId());
    require(
        SharedRedoLogs.areExtentsVisible(delta.toImage(), command.getRows()),
        ErrorCode.CONFLICT,
        "The copy of the rows of txnId=%d was purged, or is not visible",
        command.getTxnId());
    delta.putTransaction(precommit.toBuilder().setLoggedRows(command.getRows()).build());
    purgeUnreferencedRedoLogs(previous);
  }

  private void purgeUnreferencedRedoLogs(LoggedRows removedRows) {
    for (LoggedRows.Extent extent : removedRows.getExtentsList()) {
      SharedRedoLogs.findRedoLog(delta.cluster, extent)
          .filter(redoLog -> redoLog.getIsSealed() && redoLog.getReferenceCount() == 0)
          .ifPresent(redoLog -> purgeRedoLog(redoLog.getTxnId()));
    }
  }

  /** Purges the redo logs of the loads that were still open when their id block was closed. */
  void purgeOrphanedRedoLogs() {
    MetadataImage image = delta.toImage();
    for (PrecommitRedoLog redoLog : image.cluster().getPrecommitRedoLogsList()) {
      long txnId = redoLog.getTxnId();
      if (!delta.transactions.containsKey(txnId) && !image.isIdBlockOpen(txnId)) {
        purgeRedoLog(txnId);
      }
    }
  }

  /** On nodes of a written partition, the redo log has a live majority whenever the load has. */
  private TabletLayout copyPlacement(TabletLayout source, int bucket) {
    Tablet tablet = source.getTablet(bucket);
    long tabletId = delta.allocateIds(1);
    List<Replica> replicas = new ArrayList<>();
    for (Replica replica :
        tablet.replicas().stream()
            .sorted(Comparator.comparing(Replica::isVoting).reversed())
            .toList()) {
      if (replica.isVoting() || replicas.size() < source.getReplicationFactor()) {
        replicas.add(new Replica(delta.allocateIds(1), replica.nodeId(), ReplicaState.VOTING));
      }
    }
    return new TabletLayout(
        delta.journalIndex,
        source.getReplicationFactor(),
        List.of(new Tablet(tabletId, List.copyOf(replicas))));
  }
}
