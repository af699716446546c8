package io.yardmaster.master.catalog;

import com.google.common.collect.Maps;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.protocol.ReplicaInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Drops the replicas of purged {@link PrecommitRedoLogs} without waiting for the nodes' reports,
 * which still reveal those that it misses.
 */
public final class PrecommitRedoLogCleaner {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final MasterContext masterContext;
  private final NodeCommands nodeCommands;

  /** By partition id: the last state in which each redo log was seen. */
  private final Map<Long, Partition> redoLogs = new TreeMap<>();

  public PrecommitRedoLogCleaner(MasterContext masterContext, NodeCommands nodeCommands) {
    this.masterContext = masterContext;
    this.nodeCommands = nodeCommands;
  }

  void start() {
    masterContext.scheduleRepeatedly(INTERVAL, this::dropPurgedReplicas);
  }

  /** Has no effect unless the partition is a redo log. */
  void trackPartition(long partitionId) {
    Partition partition = masterContext.getImage().partitions().get(partitionId);
    if (partition != null && PrecommitRedoLogs.isRedoLog(partition)) {
      redoLogs.put(partitionId, partition);
    }
  }

  private void dropPurgedReplicas() {
    MetadataImage image = masterContext.getImage();
    Map<Long, Partition> purged =
        Maps.filterKeys(redoLogs, id -> !image.partitions().containsKey(id));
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
        .getPrecommitRedoLogsList()
        .forEach(redoLog -> trackPartition(redoLog.getPartitionId()));
  }
}
