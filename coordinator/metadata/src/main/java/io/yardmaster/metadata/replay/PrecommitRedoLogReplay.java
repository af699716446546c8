package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.TransactionState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Creates and purges the partitions of {@link PrecommitRedoLogs}. */
record PrecommitRedoLogReplay(MetadataDelta delta) {
  /** Returns the id of the new partition. */
  long createRedoLog(Command.CreatePrecommitRedoLog command) {
    delta.toImage().requireFeature(Feature.PRECOMMIT_REDO_LOGS, "A backup of a pre-commit");
    long txnId = command.getTxnId();
    require(
        delta.transactionStore.getTransaction(txnId).getState() == TransactionState.UNKNOWN
            && delta.toImage().isIdBlockOpen(txnId),
        ErrorCode.TRANSACTION_ABORTED,
        "txnId=%d was aborted before its pre-commit",
        txnId);
    require(
        delta.partitions.containsKey(command.getPartitionId()),
        ErrorCode.TRANSACTION_ABORTED,
        "partitionId=%d was dropped or truncated during the load",
        command.getPartitionId());
    int index = PrecommitRedoLogs.findIndex(delta.cluster, txnId);
    require(index < 0, ErrorCode.INVALID_ARGUMENT, "txnId=%d already has a backup", txnId);
    PrecommitRedoLog redoLog =
        PrecommitRedoLog.newBuilder().setTxnId(txnId).setPartitionId(delta.allocateIds(1)).build();
    TabletLayout layout =
        copyPlacement(delta.getPartition(command.getPartitionId()).layout(), command.getBucket());
    delta.putPartition(
        PrecommitRedoLogs.createPartition(redoLog, layout, Partition.INITIAL_VERSION));
    delta.cluster = delta.cluster.toBuilder().addPrecommitRedoLogs(-index - 1, redoLog).build();
    return redoLog.getPartitionId();
  }

  void purgeRedoLog(long txnId) {
    int index = PrecommitRedoLogs.findIndex(delta.cluster, txnId);
    if (index >= 0) {
      delta.purgePartition(delta.cluster.getPrecommitRedoLogs(index).getPartitionId());
      delta.cluster = delta.cluster.toBuilder().removePrecommitRedoLogs(index).build();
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
