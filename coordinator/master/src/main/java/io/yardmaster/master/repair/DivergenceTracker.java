package io.yardmaster.master.repair;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.DivergedReplica;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.protocol.ReplicaInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The replicas that were seen with a version that the journal never committed (S10). A replica
 * stays diverged for as long as it is placed: once a load has reused the version, no report can
 * tell.
 */
final class DivergenceTracker {
  private final MasterContext masterContext;

  /** By partition id and replica id. It has the journaled replicas, and those not yet journaled. */
  private final Map<Long, Map<Long, DivergedReplica>> replicasByPartition = new HashMap<>();

  private final Set<Long> journaledReplicaIds = new HashSet<>();

  /** Below level 3, the journal does not tell these from replicas quarantined for foreign rows. */
  private final Set<Long> corruptReplicaIds = new HashSet<>();

  DivergenceTracker(MasterContext masterContext) {
    this.masterContext = masterContext;
    for (DivergedReplica replica : masterContext.getImage().cluster().getDivergedReplicasList()) {
      journaledReplicaIds.add(replica.getReplicaId());
      recordDivergence(replica);
    }
  }

  void recordObservation(Partition partition, Tablet tablet, TabletObservation observation) {
    for (Replica replica : tablet.replicas()) {
      long maxVersion = observation.getMaxVersion(replica);
      // A replica that was quarantined for another cause is removed without an operator.
      if (maxVersion > partition.getCommittedTabletVersion(observation.bucket())
          && (replica.state() != ReplicaState.QUARANTINED || isDiverged(partition.id(), replica))) {
        recordDivergence(
            DivergedReplica.newBuilder()
                .setPartitionId(partition.id())
                .setTabletId(tablet.id())
                .setReplicaId(replica.id())
                .setNodeId(replica.nodeId())
                .setMaxVersion(maxVersion)
                .build());
      }
    }
  }

  List<Replica> listDivergedReplicas(long partitionId, Tablet tablet) {
    return tablet.replicas().stream().filter(replica -> isDiverged(partitionId, replica)).toList();
  }

  /** Sets whether {@code replica} is quarantined for corruption and no other cause. */
  void setQuarantinedAsCorrupt(Replica replica, boolean isCorrupt) {
    if (isCorrupt) {
      corruptReplicaIds.add(replica.id());
    } else {
      corruptReplicaIds.remove(replica.id());
    }
  }

  boolean wasQuarantinedAsCorrupt(Replica replica) {
    return corruptReplicaIds.contains(replica.id())
        || masterContext.getTransactionStore().wasQuarantinedAsCorrupt(replica.id());
  }

  boolean hasDivergedReplica(long partitionId) {
    Map<Long, DivergedReplica> replicas = replicasByPartition.get(partitionId);
    return replicas != null
        && replicas.values().stream()
            .anyMatch(replica -> isPlaced(masterContext.getImage(), replica));
  }

  /** Raises an alert, and journals {@code replica} if the feature level allows it. Idempotent. */
  private void recordDivergence(DivergedReplica replica) {
    replicasByPartition
        .computeIfAbsent(replica.getPartitionId(), _ -> new HashMap<>())
        .put(replica.getReplicaId(), replica);
    masterContext.raiseAlert(
        "diverged replica " + replica.getReplicaId(),
        image -> isPlaced(image, replica),
        "Loads into partitionId=%d are stopped: tabletId=%d on nodeId=%d has version=%d, which the journal never committed"
            .formatted(
                replica.getPartitionId(),
                replica.getTabletId(),
                replica.getNodeId(),
                replica.getMaxVersion()));
    if (journaledReplicaIds.add(replica.getReplicaId())) {
      masterContext.propose(JournalRecord.newBuilder().setDivergedReplica(replica), _ -> {});
    }
  }

  private boolean isDiverged(long partitionId, Replica replica) {
    return replicasByPartition.getOrDefault(partitionId, Map.of()).containsKey(replica.id());
  }

  private static boolean isPlaced(MetadataImage image, DivergedReplica replica) {
    return image.isPlaced(
        ReplicaInfo.newBuilder()
            .setPartitionId(replica.getPartitionId())
            .setTabletId(replica.getTabletId())
            .setReplicaId(replica.getReplicaId())
            .build());
  }
}
