package io.yardmaster.master.repair;

import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.placement.FailureDomains;
import io.yardmaster.master.repair.RepairStep.Add;
import io.yardmaster.master.repair.RepairStep.Clone;
import io.yardmaster.master.repair.RepairStep.Create;
import io.yardmaster.master.repair.RepairStep.Demote;
import io.yardmaster.master.repair.RepairStep.DropRetired;
import io.yardmaster.master.repair.RepairStep.Finish;
import io.yardmaster.master.repair.RepairStep.Promote;
import io.yardmaster.master.repair.RepairStep.Publish;
import io.yardmaster.master.repair.RepairStep.Quarantine;
import io.yardmaster.master.repair.RepairStep.Remove;
import io.yardmaster.master.repair.RepairStep.Restage;
import io.yardmaster.master.repair.RepairStep.RetryLater;
import io.yardmaster.master.repair.RepairStep.StageEmptyRowset;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.TransactionVersions;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the cheapest step that brings one tablet closer to its full set of current replicas:
 * publish again, then clone, then a new replica. It has no side effects, and replay checks each
 * change of replicas again.
 *
 * @param targetVersion what voting replicas must reach. It is fixed for one repair, which would
 *     otherwise chase the publishes in flight for ever.
 * @param divergedReplicas those that were ever seen with a version that the journal never committed
 * @param replicasWithDiscardedRows those that may have published rows that an operator discarded
 * @param unfinishedWrites those into {@code tablet}
 */
record RepairPlanner(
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
  /** Half of the nodes' default {@code max_rowset_count}, which no reply reveals (P6). */
  private static final int BACKLOG_ROWSET_COUNT = 500;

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
    boolean isDraining(long nodeId);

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

  RepairStep planStep() {
    return findDivergenceStep()
        .or(() -> findStep(this::findQuarantine))
        .or(this::findRestoredReplica)
        .or(() -> findCommand(this::findCreation))
        .or(() -> findCommand(this::findMissedPublish))
        .or(() -> findStep(this::findFullDestination))
        .or(() -> findCommand(this::findClone))
        .or(this::findDiscardedRowset)
        .or(() -> findCommand(this::findRestaging))
        // After the clones, because replay refuses to replace a voter while the others have gaps.
        .or(() -> findStep(this::findPromotion))
        .or(this::findMembershipChange)
        .or(this::findOutdatedVoter)
        .or(() -> findStep(this::findFailingNode))
        .orElseGet(Finish::new);
  }

  /**
   * Like {@link #planStep}, but only fills the gaps of voters other than {@code excludedReplicaId}.
   */
  RepairStep planVoterCatchUp(long excludedReplicaId) {
    return findDivergenceStep()
        .or(
            () ->
                findCommand(
                    replica ->
                        replica.isVoting() && replica.id() != excludedReplicaId
                            ? findMissedPublish(replica).or(() -> findClone(replica))
                            : Optional.empty()))
        .or(() -> findStep(this::findFailingNode))
        .orElseGet(Finish::new);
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

  private Stream<Replica> streamWritableReplicas() {
    return tablet.replicas().stream()
        .filter(replica -> replica.state() != ReplicaState.QUARANTINED);
  }

  private Optional<RepairStep> findStep(Function<Replica, Optional<RepairStep>> rule) {
    return streamWritableReplicas().flatMap(replica -> rule.apply(replica).stream()).findFirst();
  }

  /** Skips the nodes that refuse commands, which must not keep the other replicas from repair. */
  private Optional<RepairStep> findCommand(Function<Replica, Optional<RepairStep>> rule) {
    return findStep(
        replica -> nodes.hasRefused(replica.nodeId()) ? Optional.empty() : rule.apply(replica));
  }

  /** Returns whether {@code replica} is unobserved, on a node that has not been given up. */
  private boolean mayReturn(Replica replica) {
    long nodeId = replica.nodeId();
    return !observation.responses().containsKey(nodeId) && !nodes.isExpired(nodeId);
  }

  /**
   * Quarantines a diverged replica, or else stops the repair, which could copy its versions. Unless
   * a majority lacks them, they may be acknowledged loads that an outdated journal has lost.
   * Recovery would ignore those in a quarantined replica.
   */
  private Optional<RepairStep> findDivergenceStep() {
    long intactCount =
        tablet.getVoters().stream()
            .filter(
                voter ->
                    !divergedReplicas.contains(voter)
                        && observation.getContiguousVersion(voter) >= getObservedVisibleVersion())
            .count();
    int majority = partition.layout().getMajority(observation.bucket());
    List<Replica> writable =
        divergedReplicas.stream()
            .filter(replica -> replica.state() != ReplicaState.QUARANTINED)
            .toList();
    for (Replica replica : writable) {
      if (intactCount >= (awaitsOperator(replica) ? majority : 1)) {
        return Optional.of(new Quarantine(replica, "it has diverged from the journal"));
      }
    }
    return writable.isEmpty() ? Optional.empty() : Optional.of(new Finish());
  }

  /**
   * Returns whether {@code replica} may still hold versions that only an operator may delete (S10).
   */
  private boolean awaitsOperator(Replica replica) {
    return divergedReplicas.contains(replica)
        && (mayReturn(replica) || observation.getMaxVersion(replica) > getCommittedVersion());
  }

  /** Publishing and cloning spread the empty rowset, like any other. */
  private Optional<RepairStep> findDiscardedRowset() {
    for (UnfinishedWrite write : unfinishedWrites) {
      if (!write.transaction().getLostRowsDiscarded()
          || streamWritableReplicas()
              .anyMatch(replica -> mayReturn(replica) || observation.hasRowset(replica, write))) {
        continue;
      }
      Optional<Replica> destination =
          streamWritableReplicas()
              .filter(
                  replica ->
                      observation.getContiguousVersion(replica)
                          == write.getTabletVersion(observation.bucket()) - 1)
              .findFirst();
      if (destination.isPresent() && !mayQuarantineOnlyCopy()) {
        return streamWritableReplicas()
            .filter(replica -> !observation.responses().containsKey(replica.nodeId()))
            .<RepairStep>map(replica -> new Quarantine(replica, "it may hold discarded rows"))
            .findFirst()
            .or(() -> Optional.of(new StageEmptyRowset(destination.get(), write.txnId())));
      }
    }
    return Optional.empty();
  }

  /** Returns whether only an unobserved replica may hold a rowset that nobody has discarded. */
  private boolean mayQuarantineOnlyCopy() {
    return streamWritableReplicas()
            .anyMatch(replica -> !observation.responses().containsKey(replica.nodeId()))
        && unfinishedWrites.stream()
            .filter(write -> !write.transaction().getLostRowsDiscarded())
            .anyMatch(
                write ->
                    streamWritableReplicas()
                        .flatMap(replica -> observation.findInfo(replica).stream())
                        .allMatch(info -> write.isMissingFrom(observation.bucket(), info)));
  }

  private Optional<RepairStep> findQuarantine(Replica replica) {
    if (replicasWithDiscardedRows.contains(replica)) {
      return Optional.of(new Quarantine(replica, "it may hold discarded rows"));
    }
    // Without a source, only a restored disk can help, and a quarantine would outlast that.
    return observation.isCorrupt(replica) && (hasSource() || isEmptyTablet())
        ? Optional.of(new Quarantine(replica, "it is corrupt"))
        : Optional.empty();
  }

  /** Lifts the quarantine of a formerly corrupt replica that now has the only copy. */
  private Optional<RepairStep> findRestoredReplica() {
    return listReplicas(ReplicaState.QUARANTINED).stream()
        .filter(
            replica ->
                nodes.wasQuarantinedAsCorrupt(replica)
                    && !divergedReplicas.contains(replica)
                    && !hasSource()
                    && observation.getContiguousVersion(replica) >= getObservedVisibleVersion()
                    && observation.getMaxVersion(replica) <= getCommittedVersion())
        .findFirst()
        .map(Demote::new);
  }

  /** Its clone could be refused for ever, and a tablet has only one new replica at a time (S9). */
  private Optional<RepairStep> findFullDestination(Replica replica) {
    boolean awaitsFirstClone =
        !replica.isVoting()
            && isBehind(replica)
            && hasSource()
            && observation.getContiguousVersion(replica) == Partition.INITIAL_VERSION;
    return awaitsFirstClone && nodes.hasNodeBelowWatermark(replica.nodeId(), tablet)
        ? Optional.of(new Remove(replica))
        : Optional.empty();
  }

  private Optional<RepairStep> findCreation(Replica replica) {
    if (!observation.isMissing(replica)) {
      return Optional.empty();
    }
    if (replica.isVoting() && getCommittedVersion() > Partition.INITIAL_VERSION) {
      return Optional.of(new Demote(replica));
    }
    Optional<ReplicaInfo> replicaOnNode = observation.findReplicaOnNode(replica);
    if (replicaOnNode.isEmpty()) {
      return Optional.of(new Create(replica));
    }
    return Optional.of(
        transactionStore.isReplicaRetired(replicaOnNode.get())
                || isSupersededLeftover(replicaOnNode.get())
            ? new DropRetired(replica.nodeId(), replicaOnNode.get())
            : new Remove(replica));
  }

  /**
   * Returns whether {@code leftover} is a replica of this tablet that an adoption did not list, and
   * a majority of the voters has all its versions. It would block the tablet on its node for good.
   */
  private boolean isSupersededLeftover(ReplicaInfo leftover) {
    MetadataImage image = transactionStore.image();
    long visibleVersion = getObservedVisibleVersion();
    return leftover.getReplicaId() < image.nextId()
        && image.findSkippedIds(leftover.getReplicaId()).isEmpty()
        && !image.isPlaced(leftover)
        && leftover.getTableId() == partition.tableId()
        && leftover.getPartitionId() == partition.getStoragePartitionId(observation.bucket())
        && leftover.getMaxVersion() <= visibleVersion
        && tablet.getVoters().stream()
                .filter(voter -> observation.getContiguousVersion(voter) >= visibleVersion)
                .count()
            >= partition.layout().getMajority(observation.bucket());
  }

  private Optional<RepairStep> findMissedPublish(Replica replica) {
    if (!isBehind(replica) || observation.isCorrupt(replica)) {
      return Optional.empty();
    }
    List<TransactionVersions> transactions =
        observation.findInfo(replica).stream()
            .flatMap(info -> info.getStagedTxnIdsList().stream())
            .map(transactionStore::getTransaction)
            .filter(
                status ->
                    status.getState() == TransactionState.COMMITTED
                        || (status.getState() == TransactionState.VISIBLE
                            && !status.getLostRowsDiscarded()))
            .map(
                status ->
                    NodeCommands.toVersions(transactionStore.image(), status, replica.nodeId()))
            // Later versions are in flight, and there is always one under continuous load.
            .filter(
                order ->
                    order.getPartitionsList().stream()
                        .anyMatch(
                            item ->
                                item.getPartitionId()
                                        == partition.getStoragePartitionId(observation.bucket())
                                    && item.getVersion() <= targetVersion))
            .toList();
    return transactions.isEmpty()
        ? Optional.empty()
        : Optional.of(new Publish(replica, transactions));
  }

  /**
   * One attempt for each replica, so that failures and new loads delay no later step for long. A
   * committed rowset needs only one copy, which is published and cloned. A tablet without its
   * earlier rows gets none, because a copy would admit a second phase that cannot become visible.
   */
  private Optional<RepairStep> findRestaging(Replica replica) {
    if (nodes.hasRestaged(replica)
        || observation.getContiguousVersion(replica) == 0
        || !hasSource()) {
      return Optional.empty();
    }
    List<Long> txnIds =
        unfinishedWrites.stream()
            .filter(
                write ->
                    write.isPrecommitted()
                        ? !observation.hasRowset(replica, write)
                        : streamWritableReplicas()
                            .noneMatch(other -> observation.hasRowset(other, write)))
            .filter(this::hasLiveRedoLog)
            .map(UnfinishedWrite::txnId)
            .toList();
    return txnIds.isEmpty() ? Optional.empty() : Optional.of(new Restage(replica, txnIds));
  }

  private boolean hasLiveRedoLog(UnfinishedWrite write) {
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

  private Optional<RepairStep> findPromotion(Replica replica) {
    if (replica.isVoting()
        || observation.getContiguousVersion(replica) < getObservedVisibleVersion()) {
      return Optional.empty();
    }
    List<Replica> voters = tablet.getVoters();
    if (voters.size() < partition.layout().getReplicationFactor()) {
      return Optional.of(new Promote(replica, /* replacedReplicaId= */ 0));
    }
    Replica replaced = Collections.max(voters, getRemovalOrder());
    int majority = partition.layout().getMajority(observation.bucket());
    if (isDeadAndDraining(replaced) && countRemainingVoters(replaced) + 1 < majority) {
      // Replay removes no voter before a majority is complete (S9), so the voters must grow first.
      return Optional.of(new Promote(replica, /* replacedReplicaId= */ 0));
    }
    // A staged rowset cannot be cloned (C3), so a move waits until it is restaged or committed.
    boolean losesCopy =
        unfinishedWrites.stream()
            .filter(UnfinishedWrite::isPrecommitted)
            .anyMatch(
                write ->
                    observation.hasRowset(replaced, write)
                        && !observation.hasRowset(replica, write));
    boolean failsLoad =
        nodes.isAlive(replaced.nodeId()) && pins.needsVoter(replaced, replica, voters, majority);
    // A first clone can exceed max_rowset_count (C2, C4), and refuses writes until it is compacted.
    boolean awaitsCompaction =
        hasRowsetBacklog(replica)
            && acceptsWrites(replaced)
            && voters.stream().filter(this::acceptsWrites).count() == majority
            && nodes.tryDelayPromotion(replica);
    return Optional.of(
        losesCopy || failsLoad || awaitsCompaction
            ? new RetryLater()
            : new Promote(replica, replaced.id()));
  }

  private boolean acceptsWrites(Replica voter) {
    return !isBehind(voter) && !hasRowsetBacklog(voter);
  }

  /** Staged rowsets do not count: compaction cannot merge them. */
  private boolean hasRowsetBacklog(Replica replica) {
    return observation
        .findInfo(replica)
        .filter(info -> info.getRowsetCount() - info.getStagedTxnIdsCount() >= BACKLOG_ROWSET_COUNT)
        .isPresent();
  }

  private Optional<RepairStep> findClone(Replica replica) {
    long version = observation.getContiguousVersion(replica);
    if (version == 0 || !isBehind(replica)) {
      return Optional.empty();
    }
    List<Replica> sources =
        streamWritableReplicas()
            .filter(source -> observation.getContiguousVersion(source) > version)
            .sorted(Comparator.comparingLong(observation::getContiguousVersion).reversed())
            .toList();
    return nodes
        .chooseSource(replica, sources)
        .map(source -> new Clone(replica, source, observation.getContiguousVersion(source)));
  }

  private Optional<RepairStep> findFailingNode(Replica replica) {
    boolean isUnresponsive =
        nodes.isAlive(replica.nodeId()) && !observation.responses().containsKey(replica.nodeId());
    return isUnresponsive || nodes.hasRefused(replica.nodeId()) || observation.isCorrupt(replica)
        ? Optional.of(new RetryLater())
        : Optional.empty();
  }

  private Optional<RepairStep> findMembershipChange() {
    List<Replica> voters = tablet.getVoters();
    int replicationFactor = partition.layout().getReplicationFactor();
    if (voters.size() > replicationFactor) {
      Replica surplus = Collections.max(voters, getRemovalOrder());
      if (countRemainingVoters(surplus) > (voters.size() - 1) / 2) {
        return Optional.of(new Remove(surplus));
      }
    }
    boolean lacksSource =
        partition.created()
            && voters.stream()
                .allMatch(
                    voter -> observation.getContiguousVersion(voter) < getObservedVisibleVersion());
    if (lacksSource && !isEmptyTablet()) {
      // Without a source, a new replica could not catch up, and any other may be the last copy.
      return Optional.empty();
    }
    boolean needsReplica =
        voters.stream().filter(voter -> !needsReplacement(voter)).count() < replicationFactor;
    List<Replica> catchingUp = listReplicas(ReplicaState.CATCHING_UP);
    if (!catchingUp.isEmpty()) {
      return catchingUp.stream()
          .filter(
              replica ->
                  nodes.isDraining(replica.nodeId())
                      || (nodes.hasExceededFailureTimeout(replica)
                          && (!needsReplica || chooseNode().isPresent())))
          .findFirst()
          // Replay removes no replica before a voter is complete.
          .map(
              replica ->
                  lacksSource
                      ? new Quarantine(replica, "its node cannot keep it")
                      : new Remove(replica));
    }
    Optional<StorageNode> newNode = needsReplica ? chooseNode() : Optional.empty();
    if (newNode.isEmpty() && voters.size() > replicationFactor && isEmptyTablet()) {
      // The voters cannot grow to a live majority. A gone one has no rows, and only raises it.
      Optional<Replica> gone = voters.stream().filter(this::isDeadAndDraining).findFirst();
      if (gone.isPresent()) {
        return gone.map(Demote::new);
      }
    }
    // A quarantined replica goes once it is replaced, or when only its node can take the new one.
    return newNode.isPresent()
        ? Optional.of(new Add(newNode.get().getId()))
        : listReplicas(ReplicaState.QUARANTINED).stream()
            .filter(replica -> !awaitsOperator(replica))
            .findFirst()
            .map(Remove::new);
  }

  /** Without a spare node, a voter is removed before it is rebuilt, if two full copies remain. */
  private Optional<RepairStep> findOutdatedVoter() {
    List<Replica> voters = tablet.getVoters();
    boolean hasSpareCopy =
        voters.size() > 2
            && voters.size() == partition.layout().getReplicationFactor()
            && voters.size() == tablet.replicas().size()
            && voters.stream().noneMatch(this::isBehind)
            && unfinishedWrites.stream()
                .filter(UnfinishedWrite::isPrecommitted)
                .allMatch(this::hasLiveRedoLog);
    return hasSpareCopy
        ? voters.stream()
            .filter(voter -> isOutdated(voter) && !nodes.isDraining(voter.nodeId()))
            .findFirst()
            .map(Remove::new)
        : Optional.empty();
  }

  private Optional<StorageNode> chooseNode() {
    return nodes.chooseNode(tablet, observation.getMaxSizeBytes());
  }

  /** Returns whether a newly created replica lacks none of the tablet's rows. */
  private boolean isEmptyTablet() {
    return partition.getVisibleTabletVersion(observation.bucket()) == Partition.INITIAL_VERSION
        && unfinishedWrites.stream()
            .allMatch(write -> write.transaction().getLostRowsDiscarded() || hasLiveRedoLog(write));
  }

  private boolean needsReplacement(Replica voter) {
    return nodes.isDraining(voter.nodeId())
        || nodes.hasExceededFailureTimeout(voter)
        || isOutdated(voter);
  }

  /** Returns false until the empty rowset is visible, for which all replicas may be needed. */
  private boolean isOutdated(Replica voter) {
    return nodes.isOutdated(voter)
        && unfinishedWrites.stream().noneMatch(write -> write.transaction().getLostRowsDiscarded());
  }

  /** Returns whether the node of {@code voter} is dead, and is not expected to return. */
  private boolean isDeadAndDraining(Replica voter) {
    return !nodes.isAlive(voter.nodeId()) && nodes.isDraining(voter.nodeId());
  }

  /** Counts the voters other than {@code removed} that are not gone. */
  private long countRemainingVoters(Replica removed) {
    return tablet.getVoters().stream()
        .filter(voter -> !voter.equals(removed) && !isDeadAndDraining(voter))
        .count();
  }

  /** Sorts the voter that is most dispensable last. */
  private Comparator<Replica> getRemovalOrder() {
    MetadataImage image = transactionStore.image();
    List<StorageNode> voterNodes =
        tablet.getVoters().stream().map(voter -> image.getNode(voter.nodeId())).toList();
    return Comparator.comparing(this::needsReplacement)
        .thenComparing(voter -> !nodes.isAlive(voter.nodeId()))
        .thenComparing(this::isBehind)
        .thenComparingInt(
            voter -> FailureDomains.getSharingPenalty(image.getNode(voter.nodeId()), voterNodes))
        // A new master does not know the source of a move. Most moves spread their partition.
        .thenComparingLong(voter -> countPartitionReplicas(voter.nodeId()));
  }

  private long countPartitionReplicas(long nodeId) {
    return IntStream.range(0, partition.layout().getSlotCount())
        .filter(slot -> partition.layout().getNodeId(slot) == nodeId)
        .count();
  }

  /** A new replica needs the committed versions too: they may be waiting for its vote. */
  private boolean isBehind(Replica replica) {
    return observation.getContiguousVersion(replica)
        < Math.max(targetVersion, replica.isVoting() ? 0 : getObservedVisibleVersion());
  }

  private long getObservedVisibleVersion() {
    return observation
        .image()
        .getPartition(partition.id())
        .getVisibleTabletVersion(observation.bucket());
  }

  private long getCommittedVersion() {
    return partition.getCommittedTabletVersion(observation.bucket());
  }

  private List<Replica> listReplicas(ReplicaState state) {
    return tablet.replicas().stream().filter(replica -> replica.state() == state).toList();
  }
}
