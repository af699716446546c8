package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionWrites;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.DivergedReplica;
import io.yardmaster.metadata.proto.OutdatedReplicas;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.ReplicaChange;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.stream.IntStream;

/** Decides one change to a tablet's replicas (S9). */
final class ReplicaReplay {
  private final MetadataDelta delta;
  private final ReplicaChange change;
  private final Partition partition;
  private final Tablet tablet;
  private final long visibleVersion;

  ReplicaReplay(MetadataDelta delta, ReplicaChange change) {
    this.delta = delta;
    this.change = change;
    partition = delta.getPartition(change.getPartitionId());
    tablet = partition.layout().getTablet(change.getBucket());
    visibleVersion = partition.getVisibleTabletVersion(change.getBucket());
  }

  /** Has no effect if the replica has been removed, or is listed already. */
  static void markDiverged(MetadataDelta delta, DivergedReplica record) {
    delta.toImage().requireFeature(Feature.DIVERGED_REPLICAS, "Journaling a diverged replica");
    TabletLayout layout = delta.getPartition(record.getPartitionId()).layout();
    if (IntStream.range(0, layout.getSlotCount())
            .anyMatch(slot -> layout.getReplicaId(slot) == record.getReplicaId())
        && !delta.cluster.getDivergedReplicasList().contains(record)) {
      delta.cluster = delta.cluster.toBuilder().addDivergedReplicas(record).build();
    }
  }

  void applyChange() {
    Tablet changedTablet =
        switch (change.getKindCase()) {
          case ADD_NODE_ID -> addReplica(change.getAddNodeId());
          case PROMOTE_REPLICA_ID -> promoteReplica(getReplica(change.getPromoteReplicaId()));
          case DEMOTE_REPLICA_ID ->
              tablet.withReplica(
                  getReplica(change.getDemoteReplicaId()).withState(ReplicaState.CATCHING_UP));
          case QUARANTINE_REPLICA_ID ->
              quarantineReplica(getReplica(change.getQuarantineReplicaId()));
          case REMOVE_REPLICA_ID -> removeReplica(tablet, getReplica(change.getRemoveReplicaId()));
          case MARK_OUTDATED -> {
            markOutdated();
            yield tablet;
          }
          case KIND_NOT_SET -> throw JournalReplay.createUnknownKindError(change, "journal record");
        };
    delta.putPartition(
        partition.withLayout(
            replaceTablet(changedTablet)
                .approachReplicationFactor(
                    delta.journalIndex, partition.getTargetReplicationFactor())));
  }

  private void markOutdated() {
    delta.toImage().requireFeature(Feature.OUTDATED_REPLICAS, "Journaling outdated replicas");
    delta.removeOutdatedReplicas(this::matchesTablet);
    OutdatedReplicas.Builder outdated =
        OutdatedReplicas.newBuilder()
            .setPartitionId(partition.id())
            .setBucket(change.getBucket())
            .setReplicaIdLimit(delta.cluster.getNextId());
    delta.cluster = delta.cluster.toBuilder().addOutdatedReplicas(outdated).build();
  }

  private boolean matchesTablet(OutdatedReplicas outdated) {
    return outdated.getPartitionId() == partition.id()
        && outdated.getBucket() == change.getBucket();
  }

  private Tablet addReplica(long nodeId) {
    require(
        delta.nodes.containsKey(nodeId) && !tablet.hasReplicaOn(nodeId),
        ErrorCode.CONFLICT,
        "nodeId=%d is unknown or already holds tabletId=%d",
        nodeId,
        tablet.id());
    require(
        tablet.replicas().stream()
            .noneMatch(replica -> replica.state() == ReplicaState.CATCHING_UP),
        ErrorCode.CONFLICT,
        "tabletId=%d already has a replica that is catching up",
        tablet.id());
    return tablet.withReplica(new Replica(delta.allocateIds(1), nodeId, ReplicaState.CATCHING_UP));
  }

  private Tablet quarantineReplica(Replica replica) {
    if (delta.toImage().supports(Feature.QUARANTINE_CAUSES)) {
      boolean isOnlyCorrupt = change.getIsCorrupt() && replica.state() != ReplicaState.QUARANTINED;
      delta.writeTransactionStore(
          transactionStore -> transactionStore.putQuarantineCause(replica.id(), isOnlyCorrupt));
    }
    return tablet.withReplica(replica.withState(ReplicaState.QUARANTINED));
  }

  private Tablet promoteReplica(Replica replica) {
    require(
        replica.state() == ReplicaState.CATCHING_UP
            && getObservedVersion(replica.id(), replica.nodeId()) >= visibleVersion,
        ErrorCode.CONFLICT,
        "replicaId=%d has not caught up with visibleVersion=%d",
        replica.id(),
        visibleVersion);
    Tablet promoted = tablet.withReplica(replica.withState(ReplicaState.VOTING));
    return change.getReplacedReplicaId() == 0
        ? promoted
        : removeReplica(promoted, getReplica(change.getReplacedReplicaId()));
  }

  private Tablet removeReplica(Tablet current, Replica replica) {
    Tablet remainingTablet = current.withoutReplica(replica.id());
    TabletLayout remaining = replaceTablet(remainingTablet);
    int bucket = change.getBucket();
    long completeCount =
        IntStream.range(remaining.getFirstReplicaIndex(bucket), remaining.getEndSlot(bucket))
            .filter(slot -> remaining.isVoting(slot) && isComplete(remaining, slot))
            .count();
    // A replica that does not vote is in no majority. It may go as long as a full copy stays, which
    // lets a tablet with two corrupt replicas recover on three nodes.
    int requiredCount = replica.isVoting() ? remaining.getMajority(bucket) : 1;
    require(
        completeCount >= requiredCount || !partition.created(),
        ErrorCode.CONFLICT,
        "Cannot remove replicaId=%d: %d other replicas of tabletId=%d are complete, expected %d",
        replica.id(),
        completeCount,
        tablet.id(),
        requiredCount);
    delta.writeTransactionStore(
        transactionStore -> transactionStore.putRetiredReplica(replica.id()));
    delta.removeDivergedReplicas(diverged -> diverged.getReplicaId() == replica.id());
    delta.removeOutdatedReplicas(
        outdated ->
            matchesTablet(outdated)
                && remainingTablet.replicas().stream()
                    .allMatch(other -> other.id() >= outdated.getReplicaIdLimit()));
    return remainingTablet;
  }

  /** Returns whether a replica holds every visible version and every unfinished transaction. */
  private boolean isComplete(TabletLayout layout, int slot) {
    long version = getObservedVersion(layout.getReplicaId(slot), layout.getNodeId(slot));
    for (UnfinishedTransaction transaction : delta.transactions.values()) {
      for (PartitionWrite write : transaction.getStatus().getPartitionsList()) {
        if (write.getPartitionId() != partition.id()
            || JournaledPrecommits.isJournaled(transaction)
            || !PartitionWrites.includesBucket(write, change.getBucket())) {
          continue;
        }
        boolean isPublished =
            transaction.getStatus().getState() == TransactionState.COMMITTED
                && version >= PartitionWrites.getTabletVersion(write, change.getBucket());
        if (!isPublished
            && !wasObservedStaged(layout.getReplicaId(slot), transaction.getStatus().getTxnId())
            && !new StagedAcknowledgments(transaction.getStaged(), delta.nodes)
                .isStaged(layout, slot)) {
          return false;
        }
      }
    }
    return version >= visibleVersion;
  }

  /** A restart voids a node's acknowledgment of a write (S3), so its next process must be asked. */
  private boolean wasObservedStaged(long replicaId, long txnId) {
    return delta.toImage().supports(Feature.OBSERVED_STAGED_ROWSETS)
        && change.getStagedRowsetsList().stream()
            .anyMatch(
                staged ->
                    staged.getReplicaId() == replicaId && staged.getTxnIdsList().contains(txnId));
  }

  /** Returns 0 if the replica was not observed, or if its node has restarted since (S3). */
  private long getObservedVersion(long replicaId, long nodeId) {
    return delta.toImage().getNode(nodeId).getRegistrationIndex()
            <= change.getObservedJournalIndex()
        ? change.getContiguousVersionsOrDefault(replicaId, 0)
        : 0;
  }

  private Replica getReplica(long replicaId) {
    return tablet
        .findReplica(replicaId)
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.CONFLICT,
                    "tabletId=%d has no replicaId=%d".formatted(tablet.id(), replicaId)));
  }

  private TabletLayout replaceTablet(Tablet changedTablet) {
    return partition
        .layout()
        .mapTablets(delta.journalIndex, other -> other.id() == tablet.id() ? changedTablet : other);
  }
}
