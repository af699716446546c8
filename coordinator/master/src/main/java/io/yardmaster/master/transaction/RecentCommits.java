package io.yardmaster.master.transaction;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Some of the commits that this master has proposed, as their writers sent them. The state is soft.
 */
final class RecentCommits {
  private static final long MAX_FINISHED_BYTES = 2 << 20;

  /** {@code commit} was committed at {@code journalIndex} at the latest. */
  private record FinishedCommit(Commit commit, long journalIndex) {}

  private final MasterContext masterContext;

  /** The commits in flight, and the pre-commits. */
  private final Map<Long, Commit> pendingByTxnId = new LinkedHashMap<>();

  private final Deque<FinishedCommit> finishedCommits = new ArrayDeque<>();
  private long finishedBytes;
  private long startIndex;

  RecentCommits(MasterContext masterContext) {
    this.masterContext = masterContext;
    startIndex = masterContext.getImage().journalIndex();
  }

  void addCommit(Commit commit) {
    pendingByTxnId.put(commit.getTxnId(), commit.toBuilder().clearRows().clearStaged().build());
  }

  /** Idempotent. */
  void finishTransaction(long txnId) {
    Commit commit = pendingByTxnId.remove(txnId);
    if (commit == null
        || masterContext.getTransactionStore().getTransaction(txnId).getState()
            == TransactionState.ABORTED) {
      return;
    }
    finishedCommits.addFirst(new FinishedCommit(commit, masterContext.getImage().journalIndex()));
    finishedBytes += commit.getSerializedSize();
    while (finishedBytes > MAX_FINISHED_BYTES) {
      FinishedCommit oldest = finishedCommits.removeLast();
      finishedBytes -= oldest.commit().getSerializedSize();
      startIndex = oldest.journalIndex();
    }
  }

  /** Returns whether every commit after {@code journalIndex} is still known. */
  boolean isCompleteSince(long journalIndex) {
    return journalIndex >= startIndex;
  }

  /**
   * Returns the commits into a partition of {@code commit} that are pending or follow {@code
   * journalIndex}.
   */
  Stream<Commit> streamConcurrentCommits(Commit commit, long journalIndex) {
    Set<Long> partitionIds =
        commit.getPartitionsList().stream()
            .filter(write -> !Companions.isSegmentWrite(write))
            .map(PartitionWrite::getPartitionId)
            .collect(Collectors.toSet());
    Rewrites rewrites = masterContext.getImage().catalog().rewrites();
    return Stream.concat(
            pendingByTxnId.values().stream(),
            finishedCommits.stream()
                .takeWhile(finished -> finished.journalIndex() > journalIndex)
                .map(FinishedCommit::commit))
        .filter(
            other ->
                other.getPartitionsList().stream()
                    .anyMatch(
                        write ->
                            partitionIds.contains(rewrites.resolveId(write.getPartitionId()))));
  }
}
