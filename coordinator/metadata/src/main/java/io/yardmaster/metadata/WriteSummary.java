package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.CopyState;
import io.yardmaster.metadata.proto.RetainedPredicates;
import java.util.List;

/**
 * What replay has derived from the writes into one partition, to check later commits against.
 *
 * @param sumBound no stored integer or decimal SUM exceeds this fraction of its type's limit; 0 if
 *     no bound is known
 * @param lastDeletionIndex the journal index at which the last deletion of a key became visible
 * @param retainedPredicates oldest first
 * @param firstLoadIndex the earliest journal index at which one of its loads began; 0 if unknown
 * @param lastLoadIndex the journal index at which its last load became visible, or at which it was
 *     installed or recovered; 0 if unknown
 * @param commitLogIds its {@link CommitLogs}, oldest first
 */
public record WriteSummary(
    double sumBound,
    long lastDeletionIndex,
    List<RetainedPredicates> retainedPredicates,
    long firstLoadIndex,
    long lastLoadIndex,
    List<Long> commitLogIds,
    CopyState copyState) {
  public static final WriteSummary EMPTY =
      new WriteSummary(0, 0, List.of(), 0, 0, List.of(), CopyState.getDefaultInstance());

  public WriteSummary withSumBound(double newBound) {
    return new WriteSummary(
        newBound,
        lastDeletionIndex,
        retainedPredicates,
        firstLoadIndex,
        lastLoadIndex,
        commitLogIds,
        copyState);
  }

  public WriteSummary withLastDeletionIndex(long newIndex) {
    return new WriteSummary(
        sumBound,
        newIndex,
        retainedPredicates,
        firstLoadIndex,
        lastLoadIndex,
        commitLogIds,
        copyState);
  }

  public WriteSummary withRetainedPredicates(List<RetainedPredicates> entries) {
    return new WriteSummary(
        sumBound,
        lastDeletionIndex,
        List.copyOf(entries),
        firstLoadIndex,
        lastLoadIndex,
        commitLogIds,
        copyState);
  }

  public WriteSummary withLoadIndexes(long firstIndex, long lastIndex) {
    return new WriteSummary(
        sumBound,
        lastDeletionIndex,
        retainedPredicates,
        firstIndex,
        lastIndex,
        commitLogIds,
        copyState);
  }

  public WriteSummary withCommitLogIds(List<Long> logIds) {
    return new WriteSummary(
        sumBound,
        lastDeletionIndex,
        retainedPredicates,
        firstLoadIndex,
        lastLoadIndex,
        List.copyOf(logIds),
        copyState);
  }

  public WriteSummary withCopyState(CopyState newState) {
    return new WriteSummary(
        sumBound,
        lastDeletionIndex,
        retainedPredicates,
        firstLoadIndex,
        lastLoadIndex,
        commitLogIds,
        newState);
  }

  /** Returns the bytes of one replica of each tablet. */
  public static long sumHeapBytes(List<RetainedPredicates> entries) {
    return entries.stream()
        .flatMap(entry -> entry.getHeapBytesList().stream())
        .mapToLong(Long::longValue)
        .sum();
  }
}
