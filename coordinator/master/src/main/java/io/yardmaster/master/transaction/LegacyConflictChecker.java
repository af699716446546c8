package io.yardmaster.master.transaction;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Columns;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Applies replay's rules for deletions and sums to the writes of which the journal lacks the
 * necessary fields: those at feature level 1, and pre-commits from before an upgrade or an
 * adoption. The state is soft, so a new master assumes the worst of the pre-commits that it
 * inherits.
 */
final class LegacyConflictChecker {
  private static final double UNKNOWN_BOUND = Double.POSITIVE_INFINITY;

  private record PendingWrite(long txnId, boolean isPrecommit, PartitionWrite write) {}

  private final MasterContext masterContext;
  private final KeyConflicts keyConflicts;

  /**
   * A deletion that committed at level 1 up to this journal index may be unknown to this master.
   */
  private final long unknownDeletionIndex;

  /** The writes of commits in flight, and of pre-commits. */
  private final ListMultimap<Long, PendingWrite> pendingByTxnId = ArrayListMultimap.create();

  private final ListMultimap<Long, PendingWrite> pendingByPartitionId = ArrayListMultimap.create();
  private final Map<Long, Long> deletionIndexesByPartitionId = new HashMap<>();

  /** The bounds of the committed sums, for the partitions that this master has seen empty. */
  private final Map<Long, Double> sumBoundsByPartitionId = new HashMap<>();

  LegacyConflictChecker(MasterContext masterContext) {
    this.masterContext = masterContext;
    keyConflicts = new KeyConflicts(masterContext);
    MetadataImage image = masterContext.getImage();
    unknownDeletionIndex = image.journalIndex();
    image.unfinishedTransactions().values().stream()
        .filter(transaction -> transaction.getStatus().getState() == TransactionState.PRECOMMITTED)
        .forEach(this::inheritPrecommit);
  }

  /** Returns {@code commit} with its described writes, if the feature level has risen meanwhile. */
  static Commit applyDescribedWrites(Commit commit, MetadataImage image) {
    List<PartitionWrite> described = commit.getMasterChecks().getDescribedWritesList();
    return described.isEmpty() || !image.supports(Feature.KEY_DELETION_CONFLICTS)
        ? commit
        : commit.toBuilder().clearPartitions().addAllPartitions(described).build();
  }

  /** Returns {@code commit} with the result of comparing its keys, instead of the keys. */
  Commit replaceKeysWithResult(Commit commit) {
    if (commit.getLabelsList().stream().noneMatch(LoadLabel::hasKeys)) {
      return commit;
    }
    Commit.Builder result =
        commit.toBuilder().setHasDisjointKeys(keyConflicts.hasDisjointKeys(commit));
    result.getLabelsBuilderList().forEach(LoadLabel.Builder::clearKeys);
    return result.build();
  }

  Optional<String> findConflict(Commit commit) {
    if (commit.getLabelsList().stream().anyMatch(label -> label.getPrecommitTxnId() != 0)) {
      return Optional.empty(); // A second phase was checked at its pre-commits.
    }
    return listWrites(commit).stream()
        .flatMap(
            write ->
                findDeletionConflict(commit, write)
                    .or(() -> findSumConflict(commit, write))
                    .stream())
        .findFirst()
        .or(() -> keyConflicts.findRowSizeConflict(commit));
  }

  /** Tracks a commit that is being journaled, until {@link #finishTransaction}. */
  void addCommit(Commit commit) {
    keyConflicts.addCommit(commit);
    boolean isDescribed = commit.getMasterChecks().getDescribedWritesCount() > 0;
    boolean isPrecommit = commit.getPrecommitTimeoutMillis() > 0;
    for (PartitionWrite write : listWrites(commit)) {
      if (isDescribed && write.getSumBound() > 0 && isUnloaded(write.getPartitionId())) {
        sumBoundsByPartitionId.putIfAbsent(write.getPartitionId(), 0.0);
      }
      if (isDescribed || (isPrecommit && hasUnprotectedSums(write))) {
        addPendingWrite(new PendingWrite(commit.getTxnId(), isPrecommit, write));
      }
    }
  }

  /** Idempotent. */
  void finishTransaction(long txnId, boolean isCommitted) {
    keyConflicts.finishTransaction(txnId);
    for (PendingWrite pending : pendingByTxnId.removeAll(txnId)) {
      PartitionWrite write = pending.write();
      pendingByPartitionId.remove(write.getPartitionId(), pending);
      if (isCommitted) {
        sumBoundsByPartitionId.computeIfPresent(
            write.getPartitionId(), (_, bound) -> Math.nextUp(bound + write.getSumBound()));
        if (write.getDeletesKeys()) {
          deletionIndexesByPartitionId.put(
              write.getPartitionId(), masterContext.getImage().journalIndex());
        }
      }
    }
  }

  private Optional<String> findDeletionConflict(Commit commit, PartitionWrite write) {
    boolean beganAtLevelOne =
        commit.getLabelsList().stream()
            .anyMatch(label -> label.getResolutionFeatureLevel() == FeatureLevel.LOWEST);
    long partitionId = write.getPartitionId();
    boolean needsKeys = write.getKeysReadIndex() > 0;
    if (needsKeys
        && deletionIndexesByPartitionId.getOrDefault(
                partitionId, beganAtLevelOne ? unknownDeletionIndex : 0)
            > write.getKeysReadIndex()) {
      return Optional.of(
          "in partitionId=%d, a concurrent deletion may have removed keys of this partial update, which omits a NOT NULL or time-default column"
              .formatted(partitionId));
    }
    return pendingByPartitionId.get(partitionId).stream()
        .filter(
            other ->
                (needsKeys && other.write().getDeletesKeys())
                    || (write.getDeletesKeys() && needsStoredRows(other)))
        .findFirst()
        .map(
            other ->
                "in partitionId=%d, it conflicts with the unfinished txnId=%d: one may delete rows that the other needs"
                    .formatted(partitionId, other.txnId()));
  }

  private static boolean needsStoredRows(PendingWrite pending) {
    PartitionWrite write = pending.write();
    return pending.isPrecommit() && (write.getKeysReadIndex() > 0 || write.getSumBound() >= 1);
  }

  private Optional<String> findSumConflict(Commit commit, PartitionWrite write) {
    if (write.getSumBound() == 0) {
      return Optional.empty();
    }
    long partitionId = write.getPartitionId();
    double pendingBound = 0;
    for (PendingWrite other : pendingByPartitionId.get(partitionId)) {
      if (other.write().getSumBound() == UNKNOWN_BOUND) {
        return Optional.of(
            "together with the pre-committed txnId=%d, whose sums are unknown, a SUM in partitionId=%d could exceed its type. Commit or abort that transaction first"
                .formatted(other.txnId(), partitionId));
      }
      pendingBound += other.write().getSumBound();
    }
    boolean wasRead =
        commit.getReadVersionsList().stream()
            .anyMatch(read -> read.getPartitionId() == partitionId);
    boolean isDescribed = commit.getMasterChecks().getDescribedWritesCount() > 0;
    if (pendingBound == 0 && (wasRead || !isDescribed)) {
      return Optional.empty(); // Replay or the writer's lookup decides.
    }
    double storedBound =
        wasRead
            ? commit.getMasterChecks().getStoredSumBound()
            : sumBoundsByPartitionId.getOrDefault(
                partitionId, isUnloaded(partitionId) ? 0 : UNKNOWN_BOUND);
    // After a raise of the level, neither replay nor this class knows all bounds.
    return isDescribed && Math.nextUp(storedBound + pendingBound + write.getSumBound()) < 1
        ? Optional.empty()
        : Optional.of(
            "together with a concurrent or pre-committed load, a SUM in partitionId=%d could exceed its type"
                .formatted(partitionId));
  }

  private void inheritPrecommit(UnfinishedTransaction transaction) {
    TransactionStatus precommit = transaction.getStatus();
    keyConflicts.inheritPrecommit(precommit);
    Table table = masterContext.getImage().catalog().tables().get(precommit.getTableId());
    if (table == null) {
      return;
    }
    TableDefinition definition = table.definition();
    boolean mayLackEffects = mayLackEffects(transaction);
    boolean mayNeedKeys = mayLackEffects && table.hasKeyDependentUpdates();
    boolean hasSums =
        definition.getColumnsList().stream()
            .map(ColumnDefinition::getColumn)
            .anyMatch(Columns::isExactSum);
    for (PartitionWrite write : precommit.getPartitionsList()) {
      PartitionWrite.Builder assumed = write.toBuilder();
      if (mayNeedKeys) {
        assumed.setDeletesKeys(true).setKeysReadIndex(unknownDeletionIndex);
      } else if (mayLackEffects && hasSums && write.getSumBound() == 0) {
        assumed.setSumBound(UNKNOWN_BOUND);
      } else if (!hasUnprotectedSums(write)) {
        continue;
      }
      addPendingWrite(
          new PendingWrite(precommit.getTxnId(), /* isPrecommit= */ true, assumed.build()));
    }
  }

  /** Returns whether {@code precommit} may be from level 1, or adopted without its effects. */
  private boolean mayLackEffects(UnfinishedTransaction precommit) {
    TransactionStatus status = precommit.getStatus();
    // Only level 3 journals the table's name, which a manifest keeps.
    return status.getPartitionsList().stream()
            .noneMatch(write -> write.getDeletesKeys() || write.getKeysReadIndex() > 0)
        && (status.getTxnId() < masterContext.getImage().cluster().getFirstTxnId()
            || (precommit.getTableName().isEmpty()
                && status.getJournalIndex() <= masterContext.getMaxLevelOneIndex()));
  }

  /** Returns whether replay would accept a deletion of stored sums that a pre-commit needs. */
  private boolean hasUnprotectedSums(PartitionWrite write) {
    return write.getSumBound() >= 1
        && !masterContext.getImage().supports(Feature.SUM_DELETION_CONFLICTS);
  }

  private boolean isUnloaded(long partitionId) {
    Partition partition = masterContext.getImage().partitions().get(partitionId);
    return partition == null || partition.committedVersion() == Partition.INITIAL_VERSION;
  }

  private void addPendingWrite(PendingWrite pending) {
    pendingByTxnId.put(pending.txnId(), pending);
    pendingByPartitionId.put(pending.write().getPartitionId(), pending);
  }

  private static List<PartitionWrite> listWrites(Commit commit) {
    List<PartitionWrite> described = commit.getMasterChecks().getDescribedWritesList();
    return described.isEmpty() ? commit.getPartitionsList() : described;
  }
}
