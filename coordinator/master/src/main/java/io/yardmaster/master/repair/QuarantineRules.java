package io.yardmaster.master.repair;

import io.yardmaster.master.repair.RepairStep.Demote;
import io.yardmaster.master.repair.RepairStep.Finish;
import io.yardmaster.master.repair.RepairStep.Quarantine;
import io.yardmaster.master.repair.RepairStep.StageEmptyRowset;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.metadata.proto.ReplicaState;
import java.util.List;
import java.util.Optional;

/** The steps for replicas whose rows cannot be trusted: diverged, corrupt or discarded. */
final class QuarantineRules {
  private final TabletState state;
  private final Tablet tablet;
  private final TabletObservation observation;
  private final TabletState.NodeView nodes;

  QuarantineRules(TabletState state) {
    this.state = state;
    tablet = state.tablet();
    observation = state.observation();
    nodes = state.nodes();
  }

  /**
   * Quarantines a diverged replica, or else stops the repair, which could copy its versions. Unless
   * a majority lacks them, they may be acknowledged loads that an outdated journal has lost.
   * Recovery would ignore those in a quarantined replica.
   */
  Optional<RepairStep> findDivergenceStep() {
    long intactCount =
        tablet.getVoters().stream()
            .filter(
                voter ->
                    !state.divergedReplicas().contains(voter)
                        && observation.getContiguousVersion(voter)
                            >= state.getObservedVisibleVersion())
            .count();
    int majority = state.partition().layout().getMajority(observation.bucket());
    List<Replica> writable =
        state.divergedReplicas().stream()
            .filter(replica -> replica.state() != ReplicaState.QUARANTINED)
            .toList();
    for (Replica replica : writable) {
      if (intactCount >= (state.awaitsOperator(replica) ? majority : 1)) {
        return Optional.of(new Quarantine(replica, "it has diverged from the journal"));
      }
    }
    return writable.isEmpty() ? Optional.empty() : Optional.of(new Finish());
  }

  Optional<RepairStep> findQuarantine(Replica replica) {
    if (state.replicasWithDiscardedRows().contains(replica)) {
      return Optional.of(new Quarantine(replica, "it may hold discarded rows"));
    }
    // Without a source, only a restored disk can help, and a quarantine would outlast that.
    return observation.isCorrupt(replica) && (state.hasSource() || state.isEmptyTablet())
        ? Optional.of(new Quarantine(replica, "it is corrupt"))
        : Optional.empty();
  }

  /** Lifts the quarantine of a formerly corrupt replica that now has the only copy. */
  Optional<RepairStep> findRestoredReplica() {
    return state.listReplicas(ReplicaState.QUARANTINED).stream()
        .filter(
            replica ->
                nodes.wasQuarantinedAsCorrupt(replica)
                    && !state.divergedReplicas().contains(replica)
                    && !state.hasSource()
                    && observation.getContiguousVersion(replica)
                        >= state.getObservedVisibleVersion()
                    && observation.getMaxVersion(replica) <= state.getCommittedVersion())
        .findFirst()
        .map(Demote::new);
  }

  /** Publishing and cloning spread the empty rowset, like any other. */
  Optional<RepairStep> findDiscardedRowset() {
    for (UnfinishedWrite write : state.unfinishedWrites()) {
      if (!write.transaction().getLostRowsDiscarded()
          || state
              .streamWritableReplicas()
              .anyMatch(
                  replica -> state.mayReturn(replica) || observation.hasRowset(replica, write))) {
        continue;
      }
      Optional<Replica> destination =
          state
              .streamWritableReplicas()
              .filter(
                  replica ->
                      observation.getContiguousVersion(replica)
                          == write.getTabletVersion(observation.bucket()) - 1)
              .findFirst();
      if (destination.isPresent() && !mayQuarantineOnlyCopy()) {
        return state
            .streamWritableReplicas()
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
    return state
            .streamWritableReplicas()
            .anyMatch(replica -> !observation.responses().containsKey(replica.nodeId()))
        && state.unfinishedWrites().stream()
            .filter(write -> !write.transaction().getLostRowsDiscarded())
            .anyMatch(
                write ->
                    state
                        .streamWritableReplicas()
                        .flatMap(replica -> observation.findInfo(replica).stream())
                        .allMatch(info -> write.isMissingFrom(observation.bucket(), info)));
  }
}
