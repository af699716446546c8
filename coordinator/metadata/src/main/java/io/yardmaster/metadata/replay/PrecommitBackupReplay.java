package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitBackups;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PrecommitBackup;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.TransactionState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Creates and purges the partitions of {@link PrecommitBackups}. */
record PrecommitBackupReplay(MetadataDelta delta) {
  /** Returns the id of the new partition. */
  long createBackup(Command.CreatePrecommitBackup command) {
    delta.toImage().requireFeature(Feature.PRECOMMIT_BACKUPS, "A backup of a pre-commit");
    long txnId = command.getTxnId();
    require(
        delta.history.getTransaction(txnId).getState() == TransactionState.UNKNOWN
            && delta.toImage().isIdBlockOpen(txnId),
        ErrorCode.TRANSACTION_ABORTED,
        "txnId=%d was aborted before its pre-commit",
        txnId);
    require(
        delta.partitions.containsKey(command.getPartitionId()),
        ErrorCode.TRANSACTION_ABORTED,
        "partitionId=%d was dropped or truncated during the load",
        command.getPartitionId());
    int index = PrecommitBackups.findIndex(delta.cluster, txnId);
    require(index < 0, ErrorCode.INVALID_ARGUMENT, "txnId=%d already has a backup", txnId);
    PrecommitBackup backup =
        PrecommitBackup.newBuilder().setTxnId(txnId).setPartitionId(delta.allocateIds(1)).build();
    TabletLayout layout =
        copyPlacement(delta.getPartition(command.getPartitionId()).layout(), command.getBucket());
    delta.putPartition(PrecommitBackups.createPartition(backup, layout, Partition.INITIAL_VERSION));
    delta.cluster = delta.cluster.toBuilder().addPrecommitBackups(-index - 1, backup).build();
    return backup.getPartitionId();
  }

  void purgeBackup(long txnId) {
    int index = PrecommitBackups.findIndex(delta.cluster, txnId);
    if (index >= 0) {
      delta.purgePartition(delta.cluster.getPrecommitBackups(index).getPartitionId());
      delta.cluster = delta.cluster.toBuilder().removePrecommitBackups(index).build();
    }
  }

  /** Purges the backups of the loads that were still open when their id block was closed. */
  void purgeOrphanedBackups() {
    MetadataImage image = delta.toImage();
    for (PrecommitBackup backup : image.cluster().getPrecommitBackupsList()) {
      long txnId = backup.getTxnId();
      if (!delta.transactions.containsKey(txnId) && !image.isIdBlockOpen(txnId)) {
        purgeBackup(txnId);
      }
    }
  }

  /** On nodes of a written partition, the backup has a live majority whenever the load has. */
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
