package io.yardmaster.ingest.precommit;

import io.yardmaster.common.Backoff;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Commits pre-committed loads. A staged one needs only a journal record. The rows of a journaled
 * one are written like a small load, and the commit of their group decides it: until then it is
 * still pre-committed, so a crash leaves nothing to complete. Thread-safe.
 *
 * @param groupCommitter takes the loads that are made of journaled rows
 */
public record SecondPhaseCommitter(
    TransactionContext context, LoadCommitter groupCommitter, RandomGenerator random) {
  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(20), 2, Duration.ofSeconds(1));

  /**
   * Returns the transaction's status once it is aborted or visible, or at the publish timeout.
   * Fails with {@code REPLICA_UNAVAILABLE} if this call leaves it pre-committed. A read barrier
   * must precede the call.
   */
  public CompletableFuture<TransactionStatus> commitTransaction(long txnId) {
    return runAttempt(txnId, context.createDeadline(context.commitTimeout()), /* retryCount= */ 0);
  }

  private CompletableFuture<TransactionStatus> runAttempt(
      long txnId, long deadlineNanos, int retryCount) {
    MetadataImage image = context.getImage();
    UnfinishedTransaction precommit = image.unfinishedTransactions().get(txnId);
    if (precommit == null || !hasUnwrittenRows(precommit, image)) {
      return commitWithoutWrite(txnId);
    }
    BufferedLoad load =
        JournaledRowsCodec.decodeSecondPhase(precommit, image, random.nextLong(), deadlineNanos);
    return CompletableFuture.completedFuture(load)
        .thenCompose(groupCommitter::commitLoad)
        .thenCompose(result -> toStatus(precommit.getStatus(), result))
        .exceptionallyCompose(
            failure ->
                retryAttempt(txnId, deadlineNanos, retryCount, YardmasterException.from(failure)));
  }

  static boolean hasUnwrittenRows(UnfinishedTransaction precommit, MetadataImage image) {
    return JournaledPrecommits.isJournaled(precommit)
        && precommit.getStatus().getPartitionsList().stream()
            .anyMatch(write -> image.partitions().containsKey(write.getPartitionId()));
  }

  private CompletableFuture<TransactionStatus> commitWithoutWrite(long txnId) {
    return context
        .cluster()
        .master()
        .commitPrecommitted(txnId, context.commitTimeout())
        .thenCompose(
            status ->
                context
                    .awaitResult(txnId, status.getState(), /* duplicate= */ false)
                    .thenApply(result -> status.toBuilder().setState(result.state()).build()));
  }

  private CompletableFuture<TransactionStatus> toStatus(
      TransactionStatus precommit, LoadResult result) {
    if (result.duplicate() && result.txnId() != precommit.getTxnId()) {
      // It is another commit of this load, or another load that took the label after an abort.
      throw new YardmasterException(
          ErrorCode.CONFLICT, "A concurrent request has label=" + precommit.getFirstLabel());
    }
    // Only the master's reply has the reason of an abort.
    return result.state() == TransactionState.ABORTED
        ? commitWithoutWrite(precommit.getTxnId())
        : CompletableFuture.completedFuture(precommit.toBuilder().setState(result.state()).build());
  }

  /** Connectors restart their job after a refused commit, so refusals are repeated here first. */
  private CompletableFuture<TransactionStatus> retryAttempt(
      long txnId, long deadlineNanos, int retryCount, YardmasterException failure) {
    if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
        || failure.getCode() == ErrorCode.INTERNAL_ERROR) {
      throw failure;
    }
    Duration delay = BACKOFF.getDelay(retryCount);
    if (context.getRemainingTime(deadlineNanos).compareTo(delay) <= 0) {
      throw new YardmasterException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "Cannot commit txnId=%d, which stays pre-committed: %s"
              .formatted(txnId, failure.getMessage()),
          failure);
    }
    Executor afterDelay =
        task -> context.loop().schedule(delay, () -> context.workers().execute(task));
    return CompletableFuture.completedFuture(retryCount + 1)
        .thenComposeAsync(count -> runAttempt(txnId, deadlineNanos, count), afterDelay);
  }
}
