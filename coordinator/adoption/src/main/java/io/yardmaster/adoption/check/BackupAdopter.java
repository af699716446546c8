package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitBackups;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.PrecommitBackup;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.pcollections.PSortedMap;

/**
 * Keeps the {@link PrecommitBackups} of the adopted transactions. The others belong to finished or
 * forgotten transactions, so they are no finding, and the master drops them.
 */
record BackupAdopter(Map<Long, List<StoredReplica>> replicasByPartitionId) {
  /** Moves the backups out of {@code replicasByPartitionId}. */
  static BackupAdopter extractBackups(Map<Long, List<StoredReplica>> replicasByPartitionId) {
    Map<Long, List<StoredReplica>> backups =
        Maps.filterValues(
            replicasByPartitionId,
            replicas ->
                replicas.stream()
                    .allMatch(replica -> replica.info().getTableId() == PrecommitBackups.TABLE_ID));
    BackupAdopter adopter = new BackupAdopter(new TreeMap<>(backups));
    backups.clear();
    return adopter;
  }

  /** Adds the partitions of the backups that {@code image} lists, and unlists the lost ones. */
  MetadataImage addBackups(MetadataImage image) {
    ClusterState.Builder cluster = image.cluster().toBuilder().clearPrecommitBackups();
    PSortedMap<Long, Partition> partitions = image.partitions();
    for (PrecommitBackup backup : image.cluster().getPrecommitBackupsList()) {
      UnfinishedTransaction transaction = image.unfinishedTransactions().get(backup.getTxnId());
      List<StoredReplica> copies =
          replicasByPartitionId.getOrDefault(backup.getPartitionId(), List.of()).stream()
              .filter(
                  copy -> !copy.info().getCorrupt() && copy.hasPublished(PrecommitBackups.VERSION))
              .toList();
      if (transaction != null && !copies.isEmpty()) {
        Table table =
            requireNonNull(image.catalog().tables().get(transaction.getStatus().getTableId()));
        TabletLayout layout =
            new TabletLayout(
                0, table.definition().getReplicationFactor(), List.of(createTablet(copies)));
        cluster.addPrecommitBackups(backup);
        partitions =
            partitions.plus(
                backup.getPartitionId(),
                PrecommitBackups.createPartition(backup, layout, PrecommitBackups.VERSION));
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
        image.idBlocks());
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
