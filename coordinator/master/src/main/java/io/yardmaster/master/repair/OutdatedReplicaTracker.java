package io.yardmaster.master.repair;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.OutdatedReplicas;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The replicas that are older than a discard of their tablet's rows. A lost disk can hold those
 * rows under the same replica id, and no report shows them once they are compacted. So repair
 * replaces each of these replicas, and a returned disk then has only a retired one.
 */
final class OutdatedReplicaTracker {
  private final MasterContext masterContext;

  /** A tablet's replicas with lower ids are outdated. */
  private final Map<TabletKey, Long> replicaIdLimits = new LinkedHashMap<>();

  OutdatedReplicaTracker(MasterContext masterContext) {
    this.masterContext = masterContext;
    for (OutdatedReplicas outdated : masterContext.getImage().cluster().getOutdatedReplicasList()) {
      replicaIdLimits.put(
          new TabletKey(outdated.getPartitionId(), outdated.getBucket()),
          outdated.getReplicaIdLimit());
    }
  }

  /** Marks all current replicas of the tablet. */
  void markReplicas(TabletKey key, Tablet tablet, Runnable onMarked) {
    if (tablet.replicas().stream().allMatch(replica -> isOutdated(key, replica))) {
      onMarked.run();
      return;
    }
    replicaIdLimits.put(key, masterContext.getImage().nextId());

    JournalRecord.Builder record = JournalRecord.newBuilder();
    record
        .getReplicaChangeBuilder()
        .setPartitionId(key.partitionId())
        .setBucket(key.bucket())
        .setMarkOutdated(true);
    masterContext.propose(record, _ -> onMarked.run());
  }

  boolean isOutdated(TabletKey key, Replica replica) {
    return replica.id() < replicaIdLimits.getOrDefault(key, 0L);
  }

  /** Lists the tablets that still have an outdated replica. */
  List<TabletKey> listTablets() {
    replicaIdLimits.keySet().removeIf(key -> !hasOutdatedReplica(key));
    return List.copyOf(replicaIdLimits.keySet());
  }

  private boolean hasOutdatedReplica(TabletKey key) {
    Partition partition = masterContext.getImage().partitions().get(key.partitionId());
    return partition != null
        && partition.layout().getTablet(key.bucket()).replicas().stream()
            .anyMatch(replica -> isOutdated(key, replica));
  }
}
