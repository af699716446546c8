package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.pcollections.PSortedMap;

/**
 * Keeps the {@link PrecommitRedoLogs} of the adopted transactions. The others belong to finished or
 * forgotten transactions, so they are no finding, and the master drops them.
 */
record RedoLogAdopter(Map<Long, List<StoredReplica>> replicasByPartitionId) {
  /** Moves the redo logs out of {@code replicasByPartitionId}. */
  static RedoLogAdopter extractRedoLogs(Map<Long, List<StoredReplica>> replicasByPartitionId) {
    Map<Long, List<StoredReplica>> redoLogs =
        Maps.filterValues(
            replicasByPartitionId,
            replicas ->
                replicas.stream()
                    .allMatch(
                        replica -> replica.info().getTableId() == PrecommitRedoLogs.TABLE_ID));
    RedoLogAdopter adopter = new RedoLogAdopter(new TreeMap<>(redoLogs));
    redoLogs.clear();
    return adopter;
  }

  /** Adds the partitions of the redo logs that {@code image} lists, and unlists the lost ones. */
  MetadataImage addRedoLogs(MetadataImage image) {
    ClusterState.Builder cluster = image.cluster().toBuilder().clearPrecommitRedoLogs();
    PSortedMap<Long, Partition> partitions = image.partitions();
    for (PrecommitRedoLog redoLog : image.cluster().getPrecommitRedoLogsList()) {
      UnfinishedTransaction transaction = image.unfinishedTransactions().get(redoLog.getTxnId());
      List<StoredReplica> copies =
          replicasByPartitionId.getOrDefault(redoLog.getPartitionId(), List.of()).stream()
              .filter(
                  copy -> !copy.info().getCorrupt() && copy.hasPublished(PrecommitRedoLogs.VERSION))
              .toList();
      if (transaction != null && !copies.isEmpty()) {
        Table table =
            requireNonNull(image.catalog().tables().get(transaction.getStatus().getTableId()));
        TabletLayout layout =
            new TabletLayout(
                0, table.definition().getReplicationFactor(), List.of(createTablet(copies)));
        cluster.addPrecommitRedoLogs(redoLog);
        partitions =
            partitions.plus(
                redoLog.getPartitionId(),
                PrecommitRedoLogs.createPartition(redoLog, layout, PrecommitRedoLogs.VERSION));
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
