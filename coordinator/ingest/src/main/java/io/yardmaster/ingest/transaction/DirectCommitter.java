package io.yardmaster.ingest.transaction;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.LoadLabel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Commits each load at once, in a transaction of its own. Thread-safe. */
public final class DirectCommitter implements LoadCommitter {
  private static final int MAX_ATTEMPTS = 5;

  private final TransactionContext context;

  public DirectCommitter(TransactionContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    Chunk chunk;
    try {
      chunk =
          Chunk.Rows.encode(
              load.schema(), load.rows(), context.getImage(), load.label().getAttemptId());
    } catch (YardmasterException e) {
      return CompletableFuture.failedFuture(e);
    }
    return commitChunk(load.schema(), chunk, load.label(), load.options(), load.deadlineNanos());
  }

  /** Commits a transaction of one chunk, under a new txn_id if replay refuses one by a race. */
  public CompletableFuture<LoadResult> commitChunk(
      WriteSchema schema, Chunk chunk, LoadLabel label, CommitOptions options, long deadlineNanos) {
    return runAttempts(
        () ->
            LoadTransaction.begin(
                    context, LoadTransaction.Kind.UNGROUPED, schema, options.twoPhase())
                .thenComposeAsync(
                    transaction ->
                        transaction.commit(chunk, List.of(label), options, deadlineNanos),
                    context.loop()),
        label,
        MAX_ATTEMPTS);
  }

  private static CompletableFuture<LoadResult> runAttempts(
      Supplier<CompletableFuture<CommitDecision>> attempt, LoadLabel label, int attemptCount) {
    return attempt
        .get()
        .thenCompose(
            decision ->
                decision
                    .findResult(label)
                    .orElseGet(
                        () ->
                            decision.isRetryable() && attemptCount > 1
                                ? runAttempts(attempt, label, attemptCount - 1)
                                : CompletableFuture.failedFuture(decision.createFailure())));
  }
}
