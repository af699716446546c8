package io.yardmaster.master.repair;

import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.protocol.ReplicaInfo;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's replica list differs from an image.
 *
 * @param suspectTablets by tablet id: placed on the node, but missing, corrupt, behind or ahead
 * @param unplacedReplicas on the node, but not placed there
 * @param uncompactableTablets whose compaction limit is below the visible version
 */
record ReportDifferences(
    Map<Long, TabletKey> suspectTablets,
    List<ReplicaInfo> unplacedReplicas,
    LongSet stagedTxnIds,
    List<TabletKey> uncompactableTablets) {

  ReportDifferences() {
    this(new LinkedHashMap<>(), new ArrayList<>(), new LongOpenHashSet(), new ArrayList<>());
  }

  static boolean isSuspect(Partition partition, int bucket, @Nullable ReplicaInfo replica) {
    return replica == null
        || replica.getCorrupt()
        || replica.getContiguousVersion() < partition.getVisibleTabletVersion(bucket)
        || replica.getMaxVersion() > partition.getCommittedTabletVersion(bucket);
  }

  /** Adds the differences of a placed replica, which is null if the node lacks it. */
  void compareReplica(Partition partition, int bucket, @Nullable ReplicaInfo replica) {
    if (partition.created() && isSuspect(partition, bucket, replica)) {
      suspectTablets.put(
          partition.layout().getTabletId(bucket), new TabletKey(partition.id(), bucket));
    }
    if (replica != null) {
      for (int index = 0; index < replica.getStagedTxnIdsCount(); index++) {
        stagedTxnIds.add(replica.getStagedTxnIds(index));
      }
      // Compaction would hide discarded rows on a returned disk before repair has seen them.
      if (replica.getRowsetCount() > 1
          && !PrecommitRedoLogs.isRedoLog(partition)
          && replica.getCompactionLimit() < partition.getVisibleTabletVersion(bucket)
          && partition
              .layout()
              .getTablet(bucket)
              .findReplica(replica.getReplicaId())
              .filter(Replica::isVoting)
              .isPresent()) {
        uncompactableTablets.add(new TabletKey(partition.id(), bucket));
      }
    }
  }
}
