package io.yardmaster.master.catalog;

import com.google.common.collect.Maps;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.term.Term;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitBackups;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.protocol.ReplicaInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Drops the replicas of purged {@link PrecommitBackups} without waiting for the nodes' reports,
 * which still reveal those that it misses.
 */
public final class PrecommitBackupCleaner {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Term term;
  private final NodeCommands nodeCommands;

  /** By partition id: the last state in which each backup was seen. */
  private final Map<Long, Partition> backups = new TreeMap<>();

  public PrecommitBackupCleaner(Term term, NodeCommands nodeCommands) {
    this.term = term;
    this.nodeCommands = nodeCommands;
  }

  void start() {
    term.scheduleRepeatedly(INTERVAL, this::dropPurgedReplicas);
  }

  /** Has no effect unless the partition is a backup. */
  void trackPartition(long partitionId) {
    Partition partition = term.getImage().partitions().get(partitionId);
    if (partition != null && PrecommitBackups.isBackup(partition)) {
      backups.put(partitionId, partition);
    }
  }

  private void dropPurgedReplicas() {
    MetadataImage image = term.getImage();
    Map<Long, Partition> purged =
        Maps.filterKeys(backups, id -> !image.partitions().containsKey(id));
    Map<Long, List<ReplicaInfo>> replicasByNodeId = new TreeMap<>();
    for (Partition partition : purged.values()) {
      Tablet tablet = partition.layout().getTablet(0);
      for (Replica replica : tablet.replicas()) {
        replicasByNodeId
            .computeIfAbsent(replica.nodeId(), _ -> new ArrayList<>())
            .add(
                ReplicaInfo.newBuilder()
                    .setTabletId(tablet.id())
                    .setReplicaId(replica.id())
                    .build());
      }
    }
    purged.clear();
    replicasByNodeId.forEach(
        (nodeId, replicas) -> nodeCommands.dropReplicas(nodeId, replicas, _ -> {}));
    image
        .cluster()
        .getPrecommitBackupsList()
        .forEach(backup -> trackPartition(backup.getPartitionId()));
  }
}
