package io.yardmaster.master.repair;

import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.repair.RepairStep.Clone;
import io.yardmaster.master.repair.RepairStep.Create;
import io.yardmaster.master.repair.RepairStep.Demote;
import io.yardmaster.master.repair.RepairStep.DropRetired;
import io.yardmaster.master.repair.RepairStep.Publish;
import io.yardmaster.master.repair.RepairStep.Remove;
import io.yardmaster.master.repair.RepairStep.Restage;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.TransactionVersions;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The steps that give a listed replica what it lacks: its files, versions or staged rowsets. */
final class CatchUpRules {
  private final TabletState state;
  private final Tablet tablet;
  private final TabletObservation observation;
  private final TabletState.NodeView nodes;

  CatchUpRules(TabletState state) {
    this.state = state;
    tablet = state.tablet();
    observation = state.observation();
    nodes = state.nodes();
  }

  Optional<RepairStep> findCreation(Replica replica) {
    if (!observation.isMissing(replica)) {
      return Optional.empty();
    }
    if (replica.isVoting() && state.getCommittedVersion() > Partition.INITIAL_VERSION) {
      return Optional.of(new Demote(replica));
    }
    Optional<ReplicaInfo> replicaOnNode = observation.findReplicaOnNode(replica);
    if (replicaOnNode.isEmpty()) {
      return Optional.of(new Create(replica));
    }
    return Optional.of(
        state.transactionStore().isReplicaRetired(replicaOnNode.get())
                || isSupersededLeftover(replicaOnNode.get())
            ? new DropRetired(replica.nodeId(), replicaOnNode.get())
            : new Remove(replica));
  }

  /**
   * Returns whether {@code leftover} is a replica of this tablet that an adoption did not list, and
   * a majority of the voters has all its versions. It would block the tablet on its node for good.
   */
  private boolean isSupersededLeftover(ReplicaInfo leftover) {
    MetadataImage image = state.transactionStore().image();
    long visibleVersion = state.getObservedVisibleVersion();
    return leftover.getReplicaId() < image.nextId()
        && image.findSkippedIds(leftover.getReplicaId()).isEmpty()
        && !image.isPlaced(leftover)
        && leftover.getTableId() == state.partition().tableId()
        && leftover.getPartitionId()
            == state.partition().getStoragePartitionId(observation.bucket())
        && leftover.getMaxVersion() <= visibleVersion
        && tablet.getVoters().stream()
                .filter(voter -> observation.getContiguousVersion(voter) >= visibleVersion)
                .count()
            >= state.partition().layout().getMajority(observation.bucket());
  }

  Optional<RepairStep> findMissedPublish(Replica replica) {
    if (!state.isBehind(replica) || observation.isCorrupt(replica)) {
      return Optional.empty();
    }
    List<TransactionVersions> transactions =
        observation.findInfo(replica).stream()
            .flatMap(info -> info.getStagedTxnIdsList().stream())
            .map(state.transactionStore()::getTransaction)
            .filter(
                status ->
                    status.getState() == TransactionState.COMMITTED
                        || (status.getState() == TransactionState.VISIBLE
                            && !status.getLostRowsDiscarded()))
            .map(
                status ->
                    NodeCommands.toVersions(
                        state.transactionStore().image(), status, replica.nodeId()))
            // Later versions are in flight, and there is always one under continuous load.
            .filter(
                order ->
                    order.getPartitionsList().stream()
                        .anyMatch(
                            item ->
                                item.getPartitionId()
                                        == state
                                            .partition()
                                            .getStoragePartitionId(observation.bucket())
                                    && item.getVersion() <= state.targetVersion()))
            .toList();
    return transactions.isEmpty()
        ? Optional.empty()
        : Optional.of(new Publish(replica, transactions));
  }

  Optional<RepairStep> findClone(Replica replica) {
    long version = observation.getContiguousVersion(replica);
    if (version == 0 || !state.isBehind(replica)) {
      return Optional.empty();
    }
    List<Replica> sources =
        state
            .streamWritableReplicas()
            .filter(source -> observation.getContiguousVersion(source) > version)
            .sorted(Comparator.comparingLong(observation::getContiguousVersion).reversed())
            .toList();
    return nodes
        .chooseSource(replica, sources)
        .map(source -> new Clone(replica, source, observation.getContiguousVersion(source)));
  }

  /**
   * One attempt for each replica, so that failures and new loads delay no later step for long. A
   * committed rowset needs only one copy, which is published and cloned. A tablet without its
   * earlier rows gets none, because a copy would admit a second phase that cannot become visible.
   */
  Optional<RepairStep> findRestaging(Replica replica) {
    if (nodes.hasRestaged(replica)
        || observation.getContiguousVersion(replica) == 0
        || !state.hasSource()) {
      return Optional.empty();
    }
    List<Long> txnIds =
        state.unfinishedWrites().stream()
            .filter(
                write ->
                    write.isPrecommitted()
                        ? !observation.hasRowset(replica, write)
                        : state
                            .streamWritableReplicas()
                            .noneMatch(other -> observation.hasRowset(other, write)))
            .filter(state::hasLiveRedoLog)
            .map(UnfinishedWrite::txnId)
            .toList();
    return txnIds.isEmpty() ? Optional.empty() : Optional.of(new Restage(replica, txnIds));
  }
}
