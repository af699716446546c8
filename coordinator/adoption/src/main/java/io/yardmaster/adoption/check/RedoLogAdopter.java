package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;

/**
 * Keeps the {@link PrecommitRedoLogs} of the adopted transactions. The others belong to finished or
 * forgotten transactions, so they are no finding, and the master drops them.
 */
record RedoLogAdopter(Map<Long, List<StoredReplica>> replicasByPartitionId) {
  /** Moves the redo logs out of {@code replicasByPartitionId}. */
  static RedoLogAdopter extractRedoLogs(Map<Long, List<StoredReplica>> replicasByPartitionId) {
    return new RedoLogAdopter(
        StoredReplica.extractTable(replicasByPartitionId, PrecommitRedoLogs.TABLE_ID));
  }

  /** Returns whether reached nodes have all extents of {@code transaction}, which may have none. */
  boolean hasLoggedRows(UnfinishedTransaction transaction, ClusterState cluster) {
    return transaction.getLoggedRows().getExtentsList().stream()
        .allMatch(
            extent ->
                extent.getVersion()
                    <= findVersion(SharedRedoLogs.findRedoLog(cluster, extent).orElseThrow()));
  }

  /** Reads the stream of a transaction that has passed {@link #hasLoggedRows}. */
  ByteString readStream(StorageTier tier, LoggedRows rows, ClusterState cluster) {
    ByteString stream = ByteString.EMPTY;
    for (LoggedRows.Extent extent : rows.getExtentsList()) {
      long partitionId = SharedRedoLogs.findRedoLog(cluster, extent).orElseThrow().getPartitionId();
      stream =
          stream.concat(
              new RedoLogScanner(tier, findNewestCopy(partitionId).orElseThrow())
                  .readBytes(rows.getStreamId(), stream.size(), extent.getByteCount()));
    }
    return stream;
  }

  /** Returns one copy of each redo log on the nodes. */
  List<StoredReplica> listNewestCopies() {
    return replicasByPartitionId.keySet().stream()
        .flatMap(id -> findNewestCopy(id).stream())
        .toList();
  }

  /** Returns {@code target} without the pre-commits whose logged rows no reached node has. */
  TargetState removeLostPrecommits(
      TargetState target, ClusterState cluster, Consumer<TransactionStatus> onLoss) {
    List<UnfinishedTransaction> keptTransactions = new ArrayList<>();
    Set<Long> lostTxnIds = new HashSet<>(target.lostTxnIds());
    for (UnfinishedTransaction transaction : target.transactions()) {
      if (hasLoggedRows(transaction, cluster)) {
        keptTransactions.add(transaction);
      } else {
        lostTxnIds.add(transaction.getStatus().getTxnId());
        onLoss.accept(transaction.getStatus());
      }
    }
    return new TargetState(
        target.partitions(),
        keptTransactions,
        target.versions(),
        lostTxnIds,
        target.emptiedTableIds());
  }

  /** Adds the partitions of the redo logs that {@code image} needs, and unlists the others. */
  MetadataImage addRedoLogs(MetadataImage image) {
    Map<Long, UnfinishedTransaction> usersByRedoLogTxnId =
        new HashMap<>(image.unfinishedTransactions());
    for (UnfinishedTransaction transaction : image.unfinishedTransactions().values()) {
      transaction
          .getLoggedRows()
          .getExtentsList()
          .forEach(extent -> usersByRedoLogTxnId.put(extent.getRedoLogTxnId(), transaction));
    }
    ClusterState.Builder cluster = image.cluster().toBuilder().clearPrecommitRedoLogs();
    PSortedMap<Long, Partition> partitions = image.partitions();
    for (PrecommitRedoLog redoLog : image.cluster().getPrecommitRedoLogsList()) {
      UnfinishedTransaction transaction = usersByRedoLogTxnId.get(redoLog.getTxnId());
      long version = findVersion(redoLog);
      if (transaction != null && version >= PrecommitRedoLogs.VERSION) {
        Table table =
            requireNonNull(image.catalog().tables().get(transaction.getStatus().getTableId()));
        // Repair completes the copies that are behind. One with a later version would diverge.
        List<StoredReplica> copies =
            streamIntactCopies(redoLog.getPartitionId())
                .filter(
                    copy ->
                        copy.hasPublished(PrecommitRedoLogs.VERSION)
                            && copy.info().getMaxVersion() <= version)
                .toList();
        TabletLayout layout =
            new TabletLayout(
                0, table.definition().getReplicationFactor(), List.of(createTablet(copies)));
        cluster.addPrecommitRedoLogs(redoLog);
        partitions =
            partitions.plus(
                redoLog.getPartitionId(),
                PrecommitRedoLogs.createPartition(redoLog, layout, version));
      }
    }
    return new MetadataImage(
        image.journalIndex(),
        cluster.build(),
        image.nodes(),
        image.catalog(),
        image.accounts(),
        partitions,
        image.unfinishedTransactions(),
        image.idBlocks(),
        image.jobs());
  }

  /** Returns 0 if no reached node has a usable copy. */
  private long findVersion(PrecommitRedoLog redoLog) {
    return findNewestCopy(redoLog.getPartitionId())
        .map(copy -> copy.info().getMaxVersion())
        .orElse(0L);
  }

  /** Returns the copy with the highest version among those without a gap. */
  private Optional<StoredReplica> findNewestCopy(long partitionId) {
    return streamIntactCopies(partitionId)
        .filter(copy -> copy.info().getContiguousVersion() == copy.info().getMaxVersion())
        .max(Comparator.comparingLong(copy -> copy.info().getMaxVersion()));
  }

  private Stream<StoredReplica> streamIntactCopies(long partitionId) {
    return replicasByPartitionId.getOrDefault(partitionId, List.of()).stream()
        .filter(copy -> !copy.info().getCorrupt());
  }

  private static Tablet createTablet(List<StoredReplica> copies) {
    return new Tablet(
        copies.getFirst().info().getTabletId(),
        copies.stream()
            .map(
                copy ->
                    new Replica(copy.info().getReplicaId(), copy.node().id(), ReplicaState.VOTING))
            .toList());
  }
}
