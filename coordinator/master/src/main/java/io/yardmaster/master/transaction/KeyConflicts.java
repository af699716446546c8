package io.yardmaster.master.transaction;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Columns;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.LoadKeys;
import io.yardmaster.metadata.proto.LoadKeys.EnlargedRow;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.KeyModel;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Compares the {@link LoadKeys} of concurrent writes. Only the master that received a commit knows
 * its keys, so an inherited pre-commit, which has no labels here, may have any.
 */
final class KeyConflicts {
  private static final long ANY_KEY_HASH = 0;

  private final MasterContext masterContext;
  private final RecentCommits deletionsAndUpdates;
  private final RecentCommits enlargements;

  KeyConflicts(MasterContext masterContext) {
    this.masterContext = masterContext;
    deletionsAndUpdates = new RecentCommits(masterContext);
    enlargements = new RecentCommits(masterContext);
    masterContext.getImage().unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(status -> status.getState() == TransactionState.PRECOMMITTED)
        .forEach(this::inheritPrecommit);
  }

  private void inheritPrecommit(TransactionStatus precommit) {
    addCommit(
        Commit.newBuilder()
            .setTxnId(precommit.getTxnId())
            .setTableId(precommit.getTableId())
            .addAllPartitions(precommit.getPartitionsList())
            .build());
  }

  void addCommit(Commit commit) {
    if (JournaledPrecommits.isSecondPhase(commit)) {
      return; // The pre-commits stand for their second phase.
    }
    if (Rewrites.writesOnlyTargets(commit, masterContext.getImage())) {
      return; // It repeats commits into their sources.
    }
    if (deletesKeys(commit) || getKeysReadIndex(commit) > 0) {
      deletionsAndUpdates.addCommit(commit);
    }
    if (commit.getLabelsCount() == 0
        || commit.getLabelsList().stream()
            .anyMatch(label -> label.getKeys().getEnlargedRowsCount() > 0)) {
      enlargements.addCommit(commit);
    }
  }

  void finishTransaction(long txnId) {
    deletionsAndUpdates.finishTransaction(txnId);
    enlargements.finishTransaction(txnId);
  }

  /** Returns {@code Commit.has_disjoint_keys}, which is false if it does not matter. */
  boolean hasDisjointKeys(Commit commit) {
    boolean deletesKeys = deletesKeys(commit);
    long readIndex = getKeysReadIndex(commit);
    if (!deletesKeys && readIndex == 0) {
      return false;
    }
    if (deletesKeys
        && deletionsAndUpdates
            .streamConcurrentCommits(commit, Long.MAX_VALUE)
            .anyMatch(other -> mayDeleteRequiredKey(commit, other))) {
      return false;
    }
    return readIndex == 0
        || (deletionsAndUpdates.isCompleteSince(readIndex)
            && deletionsAndUpdates
                .streamConcurrentCommits(commit, readIndex)
                .noneMatch(other -> mayDeleteRequiredKey(other, commit)));
  }

  /**
   * Returns a reason if strings that the lookups of {@code commit} missed could make a row too
   * large.
   */
  Optional<String> findRowSizeConflict(Commit commit) {
    if (JournaledPrecommits.isSecondPhase(commit)) {
      return Optional.empty(); // It was checked at its pre-commits.
    }
    return commit.getLabelsList().stream()
        .filter(
            label -> label.getKeys().getEnlargedRowsCount() > 0 && mayExceedRowSize(commit, label))
        .findFirst()
        .map(
            label ->
                "together with a concurrent or pre-committed write, the strings of a row with label=%s could exceed %d bytes"
                    .formatted(label.getLabel(), Columns.MAX_CHECKED_STRING_BYTES));
  }

  private boolean mayExceedRowSize(Commit commit, LoadLabel label) {
    List<Commit> concurrent =
        Stream.concat(
                Stream.of(commit),
                enlargements.streamConcurrentCommits(commit, label.getResolutionIndex()))
            .toList();
    if (!enlargements.isCompleteSince(label.getResolutionIndex())
        || concurrent.stream().anyMatch(other -> other.getLabelsCount() == 0)) {
      return true;
    }
    ListMultimap<Long, EnlargedRow> otherRowsByKeyHash = ArrayListMultimap.create();
    concurrent.stream()
        .flatMap(other -> other.getLabelsList().stream())
        .filter(other -> !other.getLabel().equals(label.getLabel()))
        .flatMap(other -> other.getKeys().getEnlargedRowsList().stream())
        .forEach(row -> otherRowsByKeyHash.put(row.getKeyHash(), row));
    boolean hasFullRows =
        TransactionTables.listIds(commit).stream()
            .flatMap(tableId -> masterContext.getImage().catalog().findTable(tableId).stream())
            .anyMatch(table -> table.definition().getKeyModel() == KeyModel.UNIQUE);
    return label.getKeys().getEnlargedRowsList().stream()
        .anyMatch(
            row ->
                computeMaxStringBytes(row, findRowsOfSameKey(row, otherRowsByKeyHash), hasFullRows)
                    > Columns.MAX_CHECKED_STRING_BYTES);
  }

  private static Collection<EnlargedRow> findRowsOfSameKey(
      EnlargedRow row, ListMultimap<Long, EnlargedRow> rowsByKeyHash) {
    return row.getKeyHash() == ANY_KEY_HASH
        ? rowsByKeyHash.values()
        : Stream.of(row.getKeyHash(), ANY_KEY_HASH)
            .flatMap(keyHash -> rowsByKeyHash.get(keyHash).stream())
            .toList();
  }

  /**
   * Full rows are not tracked, so with {@code hasFullRows} one of the maximum size may have
   * replaced the row that the lookup read. Together with a single update it always fits.
   */
  private static long computeMaxStringBytes(
      EnlargedRow row, Collection<EnlargedRow> otherRows, boolean hasFullRows) {
    Map<Integer, Integer> writtenBytes = row.getWrittenBytesByColumnIdMap();
    long bytesWithStoredRow =
        row.getStringBytes()
            + computeAddedBytes(
                row.getKeyHash() == ANY_KEY_HASH ? Map.of() : writtenBytes, otherRows);
    if (!hasFullRows || otherRows.isEmpty()) {
      return bytesWithStoredRow;
    }
    long bytesWithFullRow =
        Columns.MAX_WRITTEN_STRING_BYTES
            + sumBytes(writtenBytes)
            + computeAddedBytes(writtenBytes, otherRows);
    return Math.max(bytesWithStoredRow, bytesWithFullRow);
  }

  /** Returns by how much the longest values of {@code rows} exceed the counted ones in total. */
  private static long computeAddedBytes(
      Map<Integer, Integer> countedBytesByColumnId, Collection<EnlargedRow> rows) {
    Map<Integer, Integer> addedBytesByColumnId = new HashMap<>();
    for (EnlargedRow row : rows) {
      row.getWrittenBytesByColumnIdMap()
          .forEach(
              (columnId, byteCount) ->
                  addedBytesByColumnId.merge(
                      columnId,
                      Math.max(0, byteCount - countedBytesByColumnId.getOrDefault(columnId, 0)),
                      Math::max));
    }
    return sumBytes(addedBytesByColumnId);
  }

  private static long sumBytes(Map<Integer, Integer> bytesByColumnId) {
    return bytesByColumnId.values().stream().mapToLong(Integer::longValue).sum();
  }

  private boolean mayDeleteRequiredKey(Commit deletion, Commit update) {
    if (!deletesKeys(deletion) || getKeysReadIndex(update) == 0) {
      return false;
    }
    if (update.getLabelsCount() != 1
        || !update.getLabels(0).getKeys().hasRequired()
        || deletion.getLabelsCount() == 0
        || precedesRewrite(deletion)
        || precedesRewrite(update)) {
      return true;
    }
    List<Long> requiredHashes = update.getLabels(0).getKeys().getRequired().getValuesList();
    return deletion.getLabelsList().stream()
        .map(LoadLabel::getKeys)
        .anyMatch(
            keys ->
                !keys.hasDeleted()
                    || keys.getDeleted().getValuesList().stream()
                        .anyMatch(hash -> Collections.binarySearch(requiredHashes, hash) >= 0));
  }

  /** The hashes of such a commit may be those of other key columns. */
  private boolean precedesRewrite(Commit commit) {
    Rewrites rewrites = masterContext.getImage().catalog().rewrites();
    return commit.getPartitionsList().stream()
        .anyMatch(write -> rewrites.hasSuccessor(write.getPartitionId()));
  }

  private static boolean deletesKeys(Commit commit) {
    return commit.getPartitionsList().stream().anyMatch(PartitionWrite::getDeletesKeys);
  }

  /** Returns the earliest one of its partitions, or 0 if no write needs keys. */
  private static long getKeysReadIndex(Commit commit) {
    return commit.getPartitionsList().stream()
        .mapToLong(PartitionWrite::getKeysReadIndex)
        .filter(index -> index > 0)
        .min()
        .orElse(0);
  }
}
