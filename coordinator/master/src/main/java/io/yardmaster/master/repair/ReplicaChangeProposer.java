package io.yardmaster.master.repair;

import io.yardmaster.master.context.CommitGate;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.ReplicaChange;
import io.yardmaster.metadata.replay.JournalReplay;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Journals the replica changes of one {@link TabletRepair}. Replay accepts a change only with
 * evidence at the visible version (S9), which continuous loads outdate. So a refused change is
 * planned again, and last during a pause of the table's commits.
 */
final class ReplicaChangeProposer {
  private static final int MAX_REFUSAL_COUNT = 3;

  private final RepairContext context;
  private final MasterContext masterContext;
  private final TabletRepair repair;
  private final boolean mayPauseCommits;
  private Runnable pauseRelease = () -> {};
  private boolean hasRequestedPause;
  private boolean awaitsPause;
  private boolean wasPauseDenied;
  private int refusalCount;

  ReplicaChangeProposer(RepairContext context, TabletRepair repair, boolean mayPauseCommits) {
    this.context = context;
    this.repair = repair;
    this.mayPauseCommits = mayPauseCommits;
    masterContext = context.masterContext();
  }

  boolean isWaiting() {
    return awaitsPause;
  }

  boolean hasRequestedPause() {
    return hasRequestedPause;
  }

  boolean wasPauseDenied() {
    return wasPauseDenied;
  }

  /** Adds the evidence to {@code change}, and continues the repair once it is decided. */
  void proposeChange(TabletState state, ReplicaChange.Builder change, Runnable onAccepted) {
    addEvidence(state, change);
    // A pre-committed load can block a removal for days, which must not fill the journal.
    if (!JournalReplay.isAcceptable(masterContext.getTransactionStore(), change.build())) {
      continueAfterRefusal(state, change);
      return;
    }
    Runnable onDecided = context.pins().addPendingChange();
    journalChange(
        state.partition().tableId(),
        change.build(),
        outcome -> {
          onDecided.run();
          if (MasterContext.isAccepted(outcome)) {
            releasePause();
            onAccepted.run();
            repair.observeReplicas();
          } else {
            continueAfterRefusal(state, change);
          }
        });
  }

  /** Observes again during a pause of the table's commits. Returns false if none is allowed. */
  boolean tryPauseCommits(long tableId) {
    wasPauseDenied = !mayPauseCommits;
    if (hasRequestedPause || wasPauseDenied) {
      return false;
    }
    hasRequestedPause = true;
    awaitsPause = true;
    context
        .observationHolds()
        .requestHold(
            tableId,
            release -> {
              awaitsPause = false;
              pauseRelease = release;
              refusalCount = 0;
              repair.observeReplicas();
            });
    return true;
  }

  private void addEvidence(TabletState state, ReplicaChange.Builder change) {
    TabletObservation observation = state.observation();
    change
        .setPartitionId(state.partition().id())
        .setBucket(observation.bucket())
        .setObservedJournalIndex(observation.image().journalIndex());
    for (Replica replica : state.tablet().replicas()) {
      change.putContiguousVersions(replica.id(), observation.getContiguousVersion(replica));
      observation
          .findInfo(replica)
          .filter(info -> info.getStagedTxnIdsCount() > 0)
          .ifPresent(
              info ->
                  change
                      .addStagedRowsetsBuilder()
                      .setReplicaId(replica.id())
                      .addAllTxnIds(info.getStagedTxnIdsList()));
    }
  }

  /** Most refusals only mean that a load has overtaken the observation. */
  private void continueAfterRefusal(TabletState state, ReplicaChange.Builder change) {
    if (++refusalCount < MAX_REFUSAL_COUNT) {
      repair.refreshObservation(state);
    } else if (!isObservationStale(state, change)
        || !tryPauseCommits(state.partition().tableId())) {
      repair.finish(TabletRepair.Result.RETRY_LATER);
    }
  }

  /** Returns whether only the loads since the start of this repair keep {@code change} refused. */
  private boolean isObservationStale(TabletState state, ReplicaChange.Builder change) {
    Partition partition = masterContext.getImage().partitions().get(change.getPartitionId());
    long targetVersion = state.targetVersion();
    ReplicaChange.Builder current = change.clone();
    change
        .getContiguousVersionsMap()
        .forEach(
            (replicaId, version) ->
                current.putContiguousVersions(
                    replicaId, version >= targetVersion ? Long.MAX_VALUE : version));
    return partition != null
        && partition.getCommittedTabletVersion(change.getBucket()) > targetVersion
        && JournalReplay.isAcceptable(masterContext.getTransactionStore(), current.build());
  }

  private void journalChange(long tableId, ReplicaChange change, Consumer<Outcome> callback) {
    masterContext
        .getCommitGate()
        .acquireHold(
            new CommitGate.HoldRequest(
                CommitGate.Reason.REPLICA_CHANGE, Set.of(tableId), /* lease= */ null),
            hold ->
                masterContext.propose(
                    JournalRecord.newBuilder().setReplicaChange(change),
                    outcome -> {
                      hold.release();
                      callback.accept(outcome);
                    }));
  }

  void releasePause() {
    Runnable release = pauseRelease;
    pauseRelease = () -> {};
    release.run();
  }
}
