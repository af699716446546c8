package io.yardmaster.ingest.stream;

import io.micrometer.core.instrument.Timer;
import io.yardmaster.cluster.MasterClient;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.precommit.SecondPhaseCommitter;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.concurrent.CompletableFuture;

/**
 * The second phase of two-phase loads. Connectors match the messages with patterns, so their
 * wording is part of the contract. Repeating a finished operation succeeds. Thread-safe.
 */
public final class TwoPhaseCommit {
  /** Whether the transaction is in the requested state now. */
  public record Result(boolean success, String message, TransactionState state) {}

  private final MasterClient master;
  private final TransactionContext context;
  private final SecondPhaseCommitter committer;
  private final Timer visibleCommitTimer;

  public TwoPhaseCommit(LoadService loads) {
    master = loads.getTransactionContext().cluster().master();
    context = loads.getTransactionContext();
    committer = loads.getSecondPhaseCommitter();
    visibleCommitTimer =
        loads
            .getTransactionContext()
            .cluster()
            .meterRegistry()
            .timer("yardmaster.load.second.phase");
  }

  /** Commits, and waits up to the publish timeout until the rows are visible. */
  public CompletableFuture<Result> commitTransaction(TransactionStatus before) {
    long txnId = before.getTxnId();
    String outcome =
        before.getState() == TransactionState.PRECOMMITTED
            ? "commit successfully."
            : "is already %s, not pre-committed.".formatted(before.getState());
    Timer.Sample sample = Timer.start();
    return committer
        .commitTransaction(txnId)
        .whenComplete(
            (status, failure) -> {
              if (failure == null
                  && before.getState() == TransactionState.PRECOMMITTED
                  && status.getState() == TransactionState.VISIBLE) {
                sample.stop(visibleCommitTimer);
              }
            })
        .thenApply(
            status ->
                status.getState() == TransactionState.ABORTED
                    ? describeEarlierAbort(false, status)
                    : createResult(true, txnId, outcome, status.getState()))
        .exceptionally(TwoPhaseCommit::describeRefusal);
  }

  /** Returns the result of a commit that the master refused. Throws any other {@code failure}. */
  private static Result describeRefusal(Throwable failure) {
    YardmasterException exception = YardmasterException.from(failure);
    if (exception.getCode() != ErrorCode.REPLICA_UNAVAILABLE) {
      throw exception;
    }
    return new Result(false, exception.getMessage(), TransactionState.PRECOMMITTED);
  }

  public CompletableFuture<Result> abortTransaction(TransactionStatus before, String user) {
    if (before.getState() == TransactionState.ABORTED) {
      return CompletableFuture.completedFuture(describeEarlierAbort(true, before));
    }
    long txnId = before.getTxnId();
    return master
        .abort(
            Abort.newBuilder().setTxnId(txnId).setReason("requested by user " + user).build(),
            context.commitTimeout())
        .thenApply(TransactionStatus::getState)
        .thenApply(
            state ->
                state == TransactionState.ABORTED
                    ? createResult(true, txnId, "abort successfully.", state)
                    : createResult(
                        false, txnId, "is already %s, could not abort.".formatted(state), state));
  }

  private static Result describeEarlierAbort(boolean success, TransactionStatus status) {
    return createResult(
        success,
        status.getTxnId(),
        "is already aborted. abort reason: " + status.getAbortReason(),
        status.getState());
  }

  private static Result createResult(
      boolean success, long txnId, String outcome, TransactionState state) {
    return new Result(success, "transaction [%d] %s".formatted(txnId, outcome), state);
  }
}
