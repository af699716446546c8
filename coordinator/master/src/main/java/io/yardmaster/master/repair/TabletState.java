package io.yardmaster.master.repair;

import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What one step of a repair knows about its tablet.
 *
 * @param targetVersion what voting replicas must reach. It is fixed for one repair, which would
 *     otherwise chase the publishes in flight for ever.
 * @param divergedReplicas those that were ever seen with a version that the journal never committed
 * @param replicasWithDiscardedRows those that may have published rows that an operator discarded
 * @param unfinishedWrites those into {@code tablet}
 */
record TabletState(
    TransactionStore transactionStore,
    Partition partition,
    Tablet tablet,
    TabletObservation observation,
    long targetVersion,
    List<Replica> divergedReplicas,
    List<Replica> replicasWithDiscardedRows,
    List<UnfinishedWrite> unfinishedWrites,
    PinRegistry pins,
    NodeView nodes) {
  /** The planner's view of the nodes. */
  interface NodeView {
    boolean isAlive(long nodeId);

    /** Returns whether the node has refused a command of this repair. */
    boolean hasRefused(long nodeId);

    /** Returns whether this repair has already tried to restage rowsets on {@code replica}. */
    boolean hasRestaged(Replica replica);

    /** Returns whether the node is dropped, or has been dead for its grace period. */
    boolean isExpired(long nodeId);

    /** Returns whether this tablet's replica should leave the node. */
    boolean isEvacuating(long nodeId);

    /** Returns whether the repairs of {@code replica} have failed for long enough to replace it. */
    boolean hasExceededFailureTimeout(Replica replica);

    /** See {@link OutdatedReplicaTracker}. */
    boolean isOutdated(Replica replica);

    /** Returns whether {@code replica} is known to be quarantined only because it was corrupt. */
    boolean wasQuarantinedAsCorrupt(Replica replica);

    /** See {@link PromotionDelays}. */
    boolean tryDelayPromotion(Replica replica);

    /**
     * Returns whether the node's disk is above the watermark, and another could take the replica.
     */
    boolean hasNodeBelowWatermark(long nodeId, Tablet tablet);

    Optional<StorageNode> chooseNode(Tablet tablet, long sizeBytes);

    /** Returns the first of the {@code sources} from which a clone is most likely to succeed. */
    Optional<Replica> chooseSource(Replica destination, List<Replica> sources);
  }

  /** Returns whether a replica was seen with the visible version. */
  boolean hasSource() {
    return streamWritableReplicas()
        .anyMatch(
            replica -> observation.getContiguousVersion(replica) >= getObservedVisibleVersion());
  }

  /** Returns whether no replica has the loaded rows, except on nodes past their grace period. */
  boolean hasLostData() {
    return getObservedVisibleVersion() > Partition.INITIAL_VERSION
        && !hasSource()
        && !observation.responses().isEmpty()
        && tablet.replicas().stream().noneMatch(this::mayReturn);
  }

  Stream<Replica> streamWritableReplicas() {
    return tablet.replicas().stream()
        .filter(replica -> replica.state() != ReplicaState.QUARANTINED);
  }

  List<Replica> listReplicas(ReplicaState state) {
    return tablet.replicas().stream().filter(replica -> replica.state() == state).toList();
  }

  /** Returns whether {@code replica} is unobserved, on a node that has not been given up. */
  boolean mayReturn(Replica replica) {
    long nodeId = replica.nodeId();
    return !observation.responses().containsKey(nodeId) && !nodes.isExpired(nodeId);
  }

  /**
   * Returns whether {@code replica} may still hold versions that only an operator may delete (S10).
   */
  boolean awaitsOperator(Replica replica) {
    return divergedReplicas.contains(replica)
        && (mayReturn(replica) || observation.getMaxVersion(replica) > getCommittedVersion());
  }

  boolean hasLiveRedoLog(UnfinishedWrite write) {
    return !write.transaction().getLostRowsDiscarded()
        && PrecommitRedoLogs.findRedoLog(transactionStore.image(), write.txnId()).stream()
            .flatMap(redoLog -> redoLog.layout().getTablet(0).getVoters().stream())
            .map(Replica::nodeId)
            .anyMatch(
                nodeId ->
                    tablet.hasReplicaOn(nodeId)
                        ? observation.responses().containsKey(nodeId)
                        : nodes.isAlive(nodeId));
  }

  /** Returns whether a newly created replica lacks none of the tablet's rows. */
  boolean isEmptyTablet() {
    return partition.getVisibleTabletVersion(observation.bucket()) == Partition.INITIAL_VERSION
        && unfinishedWrites.stream()
            .allMatch(write -> write.transaction().getLostRowsDiscarded() || hasLiveRedoLog(write));
  }

  /** A new replica needs the committed versions too: they may be waiting for its vote. */
  boolean isBehind(Replica replica) {
    return observation.getContiguousVersion(replica)
        < Math.max(targetVersion, replica.isVoting() ? 0 : getObservedVisibleVersion());
  }

  long getObservedVisibleVersion() {
    return observation
        .image()
        .getPartition(partition.id())
        .getVisibleTabletVersion(observation.bucket());
  }

  long getCommittedVersion() {
    return partition.getCommittedTabletVersion(observation.bucket());
  }
}
