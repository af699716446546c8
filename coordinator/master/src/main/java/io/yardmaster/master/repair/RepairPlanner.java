package io.yardmaster.master.repair;

import io.yardmaster.master.repair.RepairStep.Finish;
import io.yardmaster.master.repair.RepairStep.RetryLater;
import io.yardmaster.metadata.Replica;
import java.util.Optional;
import java.util.function.Function;

/**
 * Chooses the cheapest step that brings one tablet closer to its full set of current replicas:
 * publish again, then clone, then a new replica. It has no side effects, and replay checks each
 * change of replicas again.
 */
final class RepairPlanner {
  private final TabletState state;
  private final TabletObservation observation;
  private final TabletState.NodeView nodes;
  private final QuarantineRules quarantine;
  private final CatchUpRules catchUp;
  private final MembershipRules membership;

  RepairPlanner(TabletState state) {
    this.state = state;
    observation = state.observation();
    nodes = state.nodes();
    quarantine = new QuarantineRules(state);
    catchUp = new CatchUpRules(state);
    membership = new MembershipRules(state);
  }

  RepairStep planStep() {
    return quarantine
        .findDivergenceStep()
        .or(() -> findStep(quarantine::findQuarantine))
        .or(quarantine::findRestoredReplica)
        .or(() -> findCommand(catchUp::findCreation))
        .or(() -> findCommand(catchUp::findMissedPublish))
        .or(() -> findStep(membership::findFullDestination))
        .or(() -> findCommand(catchUp::findClone))
        .or(quarantine::findDiscardedRowset)
        .or(() -> findCommand(catchUp::findRestaging))
        // After the clones, because replay refuses to replace a voter while the others have gaps.
        .or(() -> findStep(membership::findPromotion))
        .or(membership::findMembershipChange)
        .or(membership::findOutdatedVoter)
        .or(() -> findStep(this::findFailingNode))
        .orElseGet(Finish::new);
  }

  /**
   * Like {@link #planStep}, but only fills the gaps of voters other than {@code excludedReplicaId}.
   */
  RepairStep planVoterCatchUp(long excludedReplicaId) {
    return quarantine
        .findDivergenceStep()
        .or(
            () ->
                findCommand(
                    replica ->
                        replica.isVoting() && replica.id() != excludedReplicaId
                            ? catchUp
                                .findMissedPublish(replica)
                                .or(() -> catchUp.findClone(replica))
                            : Optional.empty()))
        .or(() -> findStep(this::findFailingNode))
        .orElseGet(Finish::new);
  }

  private Optional<RepairStep> findStep(Function<Replica, Optional<RepairStep>> rule) {
    return state
        .streamWritableReplicas()
        .flatMap(replica -> rule.apply(replica).stream())
        .findFirst();
  }

  /** Skips the nodes that refuse commands, which must not keep the other replicas from repair. */
  private Optional<RepairStep> findCommand(Function<Replica, Optional<RepairStep>> rule) {
    return findStep(
        replica -> nodes.hasRefused(replica.nodeId()) ? Optional.empty() : rule.apply(replica));
  }

  private Optional<RepairStep> findFailingNode(Replica replica) {
    boolean isUnresponsive =
        nodes.isAlive(replica.nodeId()) && !observation.responses().containsKey(replica.nodeId());
    return isUnresponsive || nodes.hasRefused(replica.nodeId()) || observation.isCorrupt(replica)
        ? Optional.of(new RetryLater())
        : Optional.empty();
  }
}
