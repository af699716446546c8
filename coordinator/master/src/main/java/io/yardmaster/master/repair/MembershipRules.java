package io.yardmaster.master.repair;

import io.yardmaster.master.placement.FailureDomains;
import io.yardmaster.master.repair.RepairStep.Add;
import io.yardmaster.master.repair.RepairStep.Demote;
import io.yardmaster.master.repair.RepairStep.Promote;
import io.yardmaster.master.repair.RepairStep.Quarantine;
import io.yardmaster.master.repair.RepairStep.Remove;
import io.yardmaster.master.repair.RepairStep.RetryLater;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The steps that add, promote and remove replicas. */
final class MembershipRules {
  /** Half of the nodes' default {@code max_rowset_count}, which no reply reveals (P6). */
  private static final int BACKLOG_ROWSET_COUNT = 500;

  private final TabletState state;
  private final Tablet tablet;
  private final TabletObservation observation;
  private final TabletState.NodeView nodes;

  MembershipRules(TabletState state) {
    this.state = state;
    tablet = state.tablet();
    observation = state.observation();
    nodes = state.nodes();
  }

  /** Its clone could be refused for ever, and a tablet has only one new replica at a time (S9). */
  Optional<RepairStep> findFullDestination(Replica replica) {
    boolean awaitsFirstClone =
        !replica.isVoting()
            && state.isBehind(replica)
            && state.hasSource()
            && observation.getContiguousVersion(replica) == Partition.INITIAL_VERSION;
    return awaitsFirstClone && nodes.hasNodeBelowWatermark(replica.nodeId(), tablet)
        ? Optional.of(new Remove(replica))
        : Optional.empty();
  }

  Optional<RepairStep> findPromotion(Replica replica) {
    if (replica.isVoting()
        || observation.getContiguousVersion(replica) < state.getObservedVisibleVersion()) {
      return Optional.empty();
    }
    List<Replica> voters = tablet.getVoters();
    if (voters.size() < state.partition().getTargetReplicationFactor()) {
      return Optional.of(
          failsOpenLoad(tablet.withReplica(replica.withState(ReplicaState.VOTING)))
              ? new RetryLater()
              : new Promote(replica, /* replacedReplicaId= */ 0));
    }
    Replica replaced = Collections.max(voters, getRemovalOrder());
    int majority = state.partition().layout().getMajority(observation.bucket());
    if (isDeadAndEvacuating(replaced) && countRemainingVoters(replaced) + 1 < majority) {
      // Replay removes no voter before a majority is complete (S9), so the voters must grow first.
      return Optional.of(new Promote(replica, /* replacedReplicaId= */ 0));
    }
    // A staged rowset cannot be cloned (C3), so a move waits until it is restaged or committed.
    boolean losesCopy =
        state.unfinishedWrites().stream()
            .filter(UnfinishedWrite::isPrecommitted)
            .anyMatch(
                write ->
                    observation.hasRowset(replaced, write)
                        && !observation.hasRowset(replica, write));
    boolean failsLoad =
        nodes.isAlive(replaced.nodeId())
            && state.pins().needsVoter(replaced, replica, voters, majority);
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

  /** Returns whether a streaming load has a majority that it would lack in {@code changed}. */
  private boolean failsOpenLoad(Tablet changed) {
    return state
        .pins()
        .losesMajority(
            tablet.getVoters(),
            changed.getVoters(),
            state.partition().layout().getReplicationFactor());
  }

  private boolean acceptsWrites(Replica voter) {
    return !state.isBehind(voter) && !hasRowsetBacklog(voter);
  }

  /** Staged rowsets do not count: compaction cannot merge them. */
  private boolean hasRowsetBacklog(Replica replica) {
    return observation
        .findInfo(replica)
        .filter(info -> info.getRowsetCount() - info.getStagedTxnIdsCount() >= BACKLOG_ROWSET_COUNT)
        .isPresent();
  }

  Optional<RepairStep> findMembershipChange() {
    List<Replica> voters = tablet.getVoters();
    int replicationFactor = state.partition().getTargetReplicationFactor();
    if (voters.size() > replicationFactor) {
      Replica surplus = Collections.max(voters, getRemovalOrder());
      if (countRemainingVoters(surplus) > (voters.size() - 1) / 2) {
        return Optional.of(
            !needsReplacement(surplus) && failsOpenLoad(tablet.withoutReplica(surplus.id()))
                ? new RetryLater()
                : new Remove(surplus));
      }
    }
    boolean lacksSource =
        state.partition().created()
            && voters.stream()
                .allMatch(
                    voter ->
                        observation.getContiguousVersion(voter)
                            < state.getObservedVisibleVersion());
    if (lacksSource && !state.isEmptyTablet()) {
      // Without a source, a new replica could not catch up, and any other may be the last copy.
      return Optional.empty();
    }
    boolean needsReplica =
        voters.stream().filter(voter -> !needsReplacement(voter)).count() < replicationFactor;
    List<Replica> catchingUp = state.listReplicas(ReplicaState.CATCHING_UP);
    if (!catchingUp.isEmpty()) {
      return catchingUp.stream()
          .filter(
              replica ->
                  nodes.isEvacuating(replica.nodeId())
                      || nodes.isExpired(replica.nodeId())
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
    if (newNode.isEmpty() && voters.size() > replicationFactor && state.isEmptyTablet()) {
      // The voters cannot grow to a live majority. A gone one has no rows, and only raises it.
      Optional<Replica> gone = voters.stream().filter(this::isDeadAndEvacuating).findFirst();
      if (gone.isPresent()) {
        return gone.map(Demote::new);
      }
    }
    // A quarantined replica goes once it is replaced, or when only its node can take the new one.
    return newNode.isPresent()
        ? Optional.of(new Add(newNode.get().getId()))
        : state.listReplicas(ReplicaState.QUARANTINED).stream()
            .filter(replica -> !state.awaitsOperator(replica))
            .findFirst()
            .map(Remove::new);
  }

  /** Without a spare node, a voter is removed before it is rebuilt, if two full copies remain. */
  Optional<RepairStep> findOutdatedVoter() {
    List<Replica> voters = tablet.getVoters();
    boolean hasSpareCopy =
        voters.size() > 2
            && voters.size() == state.partition().getTargetReplicationFactor()
            && voters.size() == tablet.replicas().size()
            && voters.stream().noneMatch(state::isBehind)
            && state.unfinishedWrites().stream()
                .filter(UnfinishedWrite::isPrecommitted)
                .allMatch(state::hasLiveRedoLog);
    return hasSpareCopy
        ? voters.stream()
            .filter(voter -> isOutdated(voter) && !nodes.isEvacuating(voter.nodeId()))
            .findFirst()
            .map(Remove::new)
        : Optional.empty();
  }

  private Optional<StorageNode> chooseNode() {
    return nodes.chooseNode(tablet, observation.getMaxSizeBytes());
  }

  private boolean needsReplacement(Replica voter) {
    return nodes.isEvacuating(voter.nodeId())
        || nodes.hasExceededFailureTimeout(voter)
        || isOutdated(voter);
  }

  /** Returns false until the empty rowset is visible, for which all replicas may be needed. */
  private boolean isOutdated(Replica voter) {
    return nodes.isOutdated(voter)
        && state.unfinishedWrites().stream()
            .noneMatch(write -> write.transaction().getLostRowsDiscarded());
  }

  /** Returns whether the node of {@code voter} is dead, and is not expected to return. */
  private boolean isDeadAndEvacuating(Replica voter) {
    return !nodes.isAlive(voter.nodeId()) && nodes.isEvacuating(voter.nodeId());
  }

  /** Counts the voters other than {@code removed} that are not gone. */
  private long countRemainingVoters(Replica removed) {
    return tablet.getVoters().stream()
        .filter(voter -> !voter.equals(removed) && !isDeadAndEvacuating(voter))
        .count();
  }

  /** Sorts the voter that is most dispensable last. */
  private Comparator<Replica> getRemovalOrder() {
    MetadataImage image = state.transactionStore().image();
    List<StorageNode> voterNodes =
        tablet.getVoters().stream().map(voter -> image.getNode(voter.nodeId())).toList();
    return Comparator.comparing(this::needsReplacement)
        .thenComparing(voter -> !nodes.isAlive(voter.nodeId()))
        .thenComparing(state::isBehind)
        .thenComparingInt(
            voter -> FailureDomains.getSharingPenalty(image.getNode(voter.nodeId()), voterNodes))
        // A new master does not know the source of a move. Most moves spread their partition.
        .thenComparingLong(voter -> countPartitionReplicas(voter.nodeId()));
  }

  private long countPartitionReplicas(long nodeId) {
    return IntStream.range(0, state.partition().layout().getSlotCount())
        .filter(slot -> state.partition().layout().getNodeId(slot) == nodeId)
        .count();
  }
}
