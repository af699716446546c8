package io.yardmaster.master.transaction;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.catalog.ExpiredPartitionCheck;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.repair.RepairScheduler;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.TableNameCheck;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.FormerNames;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.replay.JournalReplay;
import java.util.List;
import java.util.Optional;

/**
 * What the master checks before it journals a commit, because replay cannot: what depends on a
 * setting, a clock, the nodes or the keys of rows. Below {@link Feature#COMMIT_PRECONDITIONS} it
 * also evaluates the preconditions that replay decides from that level on.
 */
public final class CommitAdmission {
  private final MasterContext masterContext;
  private final RepairScheduler repairs;
  private final ExpiredPartitionCheck expiredPartitions;
  private final PrecommitLimit precommitLimit;
  private final LegacyConflictChecker legacyConflicts;
  private final KeyConflicts keyConflicts;

  /** Stands for {@code ClusterState.former_names} below that level. */
  private FormerNames formerNames;

  public CommitAdmission(
      MasterContext masterContext,
      RepairScheduler repairs,
      ExpiredPartitionCheck expiredPartitions) {
    this.masterContext = masterContext;
    this.repairs = repairs;
    this.expiredPartitions = expiredPartitions;
    precommitLimit = new PrecommitLimit(masterContext);
    legacyConflicts = new LegacyConflictChecker(masterContext);
    keyConflicts = new KeyConflicts(masterContext);
    formerNames =
        FormerNames.newBuilder().setStartIndex(masterContext.getImage().journalIndex()).build();
  }

  /** Returns {@code commit} as it is journaled, without the fields that only the master reads. */
  Commit toJournaledCommit(Commit commit) {
    MetadataImage image = masterContext.getImage();
    Commit.Builder result =
        commit.toBuilder()
            .addAllReadVersions(CatalogConflicts.listUnknownPartitions(commit, image))
            .clearMasterChecks();
    if (commit.getLabelsList().stream().anyMatch(LoadLabel::hasKeys)) {
      result.setHasDisjointKeys(keyConflicts.hasDisjointKeys(commit));
    }
    boolean keepsNames = commit.getPrecommitTimeoutMillis() > 0 || replayChecksPreconditions();
    for (LoadLabel.Builder label : result.getLabelsBuilderList()) {
      label.clearKeys();
      if (!keepsNames) {
        label.clearDatabaseName().clearTableName().clearTableReplaceIndex().clearResolutionIndex();
      }
    }
    return result.build();
  }

  /**
   * Returns why {@code commit}, which would be journaled as {@code record}, must be aborted.
   * Otherwise tracks it until {@link #updateTransaction} finds it decided.
   */
  Optional<CommitRejection> tryAdmitCommit(Commit commit, JournalRecord record) {
    Optional<CommitRejection> rejection =
        findFailedPrecondition(commit)
            .or(
                () ->
                    legacyConflicts
                        .findConflict(commit)
                        .or(() -> keyConflicts.findRowSizeConflict(commit))
                        .map(CommitRejection::ofConflict))
            .or(
                () ->
                    describeDivergence(commit.getPartitionsList())
                        .or(() -> describeOverwrite(commit))
                        .or(() -> expiredPartitions.findRefusal(commit))
                        .or(() -> findReplayDefect(record))
                        .or(() -> precommitLimit.tryReserveRowsets(commit))
                        .map(CommitRejection::ofReason));
    if (rejection.isEmpty()) {
      keyConflicts.addCommit(commit);
    }
    return rejection;
  }

  /** Returns why the pre-committed {@code transaction} cannot commit at present. */
  Optional<String> findSecondPhaseRefusal(
      UnfinishedTransaction transaction, CommitPrecommitted record) {
    return describeDivergence(transaction.getStatus().getPartitionsList())
        .or(
            () ->
                findReplayDefect(JournalRecord.newBuilder().setCommitPrecommitted(record).build()));
  }

  /** Follows the state that the image has for {@code txnId}. Idempotent. */
  void updateTransaction(long txnId) {
    UnfinishedTransaction transaction =
        masterContext.getImage().unfinishedTransactions().get(txnId);
    if (transaction != null
        && transaction.getStatus().getState() == TransactionState.PRECOMMITTED) {
      precommitLimit.countRowsets(transaction);
    } else {
      precommitLimit.releaseRowsets(txnId);
      keyConflicts.finishTransaction(txnId);
      legacyConflicts.finishTransaction(txnId, /* isCommitted= */ transaction != null);
    }
  }

  /** Records the names in {@code before} that the replayed {@code command} has changed. */
  void recordFormerNames(Command command, Catalog before) {
    if (!replayChecksPreconditions()) {
      MetadataImage image = masterContext.getImage();
      formerNames =
          new TableNameCheck(before, formerNames)
              .addChangedNames(command, image.catalog(), image.journalIndex());
    }
  }

  private boolean replayChecksPreconditions() {
    return masterContext.getImage().supports(Feature.COMMIT_PRECONDITIONS);
  }

  private Optional<CommitRejection> findFailedPrecondition(Commit commit) {
    MetadataImage image = masterContext.getImage();
    try {
      JournalReplay.checkFeatureLevel(commit, image);
    } catch (YardmasterException e) {
      return Optional.of(CommitRejection.ofReason(String.valueOf(e.getMessage())));
    }
    if (replayChecksPreconditions()) {
      return Optional.empty();
    }
    // A coordinator of an earlier release does not know the cause TABLE_NAME_CHANGED.
    return CommitRejection.findRepeatedAttempts(commit, masterContext.getTransactionStore())
        .or(
            () ->
                new TableNameCheck(image.catalog(), formerNames)
                    .findRefusal(commit)
                    .map(refusal -> CommitRejection.ofReason(refusal.reason())));
  }

  private Optional<String> describeOverwrite(Commit commit) {
    return JournaledPrecommits.isSecondPhase(commit)
        ? Optional.empty()
        : masterContext
            .getCommitGate()
            .findRefusingPartition(commit)
            .map(
                "an INSERT OVERWRITE is replacing partitionId=%d. Retry when it has ended"
                    ::formatted);
  }

  /** Returns a reason if the replay of {@code record} would stop every member. */
  private Optional<String> findReplayDefect(JournalRecord record) {
    try {
      var _ = masterContext.previewRecord(record);
      return Optional.empty();
    } catch (YardmasterException e) {
      return Optional.of("its record cannot be replayed: " + e.getMessage());
    }
  }

  private Optional<String> describeDivergence(List<PartitionWrite> writes) {
    return writes.stream()
        .map(PartitionWrite::getPartitionId)
        .filter(repairs::isDiverged)
        .findFirst()
        .map(
            "a replica of partitionId=%d has a version that the journal never committed"
                ::formatted);
  }
}
