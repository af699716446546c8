package io.yardmaster.master.transaction;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Columns;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Applies replay's rules for deletions and sums to the pre-commits whose records lack the necessary
 * fields: those from feature level 1, and adopted ones. It assumes the worst of each.
 */
final class LegacyConflictChecker {
  /** What a pre-commit may do to its partitions. */
  private enum Effect {
    DELETES_AND_NEEDS_KEYS,
    ADDS_SUMS
  }

  private record Precommit(long txnId, Effect effect, List<Long> partitionIds) {}

  private final MasterContext masterContext;
  private final Map<Long, Precommit> precommitsByTxnId = new HashMap<>();
  private final SetMultimap<Long, Precommit> precommitsByPartitionId = LinkedHashMultimap.create();

  /** When such a pre-commit, which may have deleted keys, last committed. */
  private final Map<Long, Long> deletionIndexesByPartitionId = new HashMap<>();

  LegacyConflictChecker(MasterContext masterContext) {
    this.masterContext = masterContext;
    masterContext.getImage().unfinishedTransactions().values().stream()
        .filter(transaction -> transaction.getStatus().getState() == TransactionState.PRECOMMITTED)
        .filter(this::mayLackEffects)
        .forEach(transaction -> inheritPrecommit(transaction.getStatus()));
  }

  Optional<String> findConflict(Commit commit) {
    if (JournaledPrecommits.isSecondPhase(commit)) {
      return Optional.empty(); // It was checked at its pre-commits.
    }
    return commit.getPartitionsList().stream()
        .flatMap(write -> findConflict(write).stream())
        .findFirst();
  }

  private Optional<String> findConflict(PartitionWrite write) {
    long partitionId = write.getPartitionId();
    boolean needsKeys = write.getKeysReadIndex() > 0;
    if (needsKeys
        && deletionIndexesByPartitionId.getOrDefault(partitionId, 0L) > write.getKeysReadIndex()) {
      return Optional.of(
          "in partitionId=%d, a concurrent deletion may have removed keys of this partial update, which omits a NOT NULL or time-default column"
              .formatted(partitionId));
    }
    for (Precommit precommit : precommitsByPartitionId.get(partitionId)) {
      if (write.getDeletesKeys()
          || (needsKeys && precommit.effect() == Effect.DELETES_AND_NEEDS_KEYS)) {
        return Optional.of(
            "in partitionId=%d, it conflicts with the unfinished txnId=%d: one may delete rows that the other needs"
                .formatted(partitionId, precommit.txnId()));
      }
      if (write.getSumBound() > 0 && precommit.effect() == Effect.ADDS_SUMS) {
        return Optional.of(
            "together with the pre-committed txnId=%d, whose sums are unknown, a SUM in partitionId=%d could exceed its type. Commit or abort that transaction first"
                .formatted(precommit.txnId(), partitionId));
      }
    }
    return Optional.empty();
  }

  /** Idempotent. */
  void finishTransaction(long txnId, boolean isCommitted) {
    Precommit precommit = precommitsByTxnId.remove(txnId);
    if (precommit == null) {
      return;
    }
    for (long partitionId : precommit.partitionIds()) {
      precommitsByPartitionId.remove(partitionId, precommit);
      if (isCommitted && precommit.effect() == Effect.DELETES_AND_NEEDS_KEYS) {
        deletionIndexesByPartitionId.put(partitionId, masterContext.getImage().journalIndex());
      }
    }
  }

  private void inheritPrecommit(TransactionStatus status) {
    Table table = masterContext.getImage().catalog().tables().get(status.getTableId());
    if (table == null) {
      return;
    }
    if (table.hasKeyDependentUpdates()) {
      addPrecommit(status, Effect.DELETES_AND_NEEDS_KEYS, _ -> true);
    } else if (table.definition().getColumnsList().stream()
        .map(ColumnDefinition::getColumn)
        .anyMatch(Columns::isExactSum)) {
      addPrecommit(status, Effect.ADDS_SUMS, write -> write.getSumBound() == 0);
    }
  }

  private void addPrecommit(
      TransactionStatus status, Effect effect, Predicate<PartitionWrite> hasEffect) {
    Precommit precommit =
        new Precommit(
            status.getTxnId(),
            effect,
            status.getPartitionsList().stream()
                .filter(hasEffect)
                .map(PartitionWrite::getPartitionId)
                .toList());
    precommitsByTxnId.put(precommit.txnId(), precommit);
    precommit.partitionIds().forEach(id -> precommitsByPartitionId.put(id, precommit));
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
}
