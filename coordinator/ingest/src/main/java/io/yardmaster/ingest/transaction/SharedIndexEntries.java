package io.yardmaster.ingest.transaction;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.TransactionState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The index entries of groups that write different partitions, in one transaction without rows. So
 * the groups take one version of each segment together, but each commits its own rows, and a stuck
 * partition stalls no other. See journal/bugs/index-stalls-partitions.md.
 *
 * @param indexWrites what the chunk of each group carries instead of its entries
 * @param visible must complete before a group commits. It completes on the event loop, or fails
 *     with {@code REPLICA_UNAVAILABLE}.
 */
public record SharedIndexEntries(IndexWrites indexWrites, CompletableFuture<Void> visible) {

  /**
   * Starts to write the entries of {@code loads}, which have one schema. Completes once they are
   * encoded, or fails like {@link #visible}.
   */
  public static CompletableFuture<SharedIndexEntries> startWrite(
      TransactionContext context, List<BufferedLoad> loads) {
    WriteSchema schema = loads.getFirst().schema();
    long rowBytes = loads.stream().mapToLong(load -> load.rows().byteCount()).sum();
    long deadlineNanos = loads.stream().mapToLong(BufferedLoad::deadlineNanos).max().orElseThrow();
    return CompletableFuture.supplyAsync(
            () -> {
              PartitionedRows rows =
                  PartitionedRows.concatenate(schema, Lists.transform(loads, BufferedLoad::rows));
              IndexWrites writes = IndexWrites.ofRows(schema, rows, context.getImage());
              return new SharedIndexEntries(
                  new IndexWrites(writes.maintainedIds(), Map.of()),
                  commitEntries(context, schema, writes, deadlineNanos));
            },
            context.getRowExecutor(rowBytes))
        .exceptionally(SharedIndexEntries::throwRetryableFailure);
  }

  /** Replay refuses a commit without rows if one of its segments has been purged. */
  private static CompletableFuture<Void> commitEntries(
      TransactionContext context, WriteSchema schema, IndexWrites writes, long deadlineNanos) {
    if (writes.segments().isEmpty()) {
      return CompletableFuture.allOf();
    }
    return LoadTransaction.commitRows(
            context,
            schema,
            Chunk.Rows.ofEntries(writes),
            /* labels= */ List.of(),
            CommitOptions.UNCONDITIONAL,
            /* commitPermit= */ CompletableFuture.allOf(),
            deadlineNanos)
        .thenCompose(SharedIndexEntries::awaitVisibility)
        .thenRunAsync(() -> {}, context.loop())
        .exceptionally(SharedIndexEntries::throwRetryableFailure);
  }

  /** Fails unless the transaction of entries that {@code decision} belongs to becomes visible. */
  static CompletableFuture<Void> awaitVisibility(CommitDecision decision) {
    return decision
        .findSharedResult()
        .orElseThrow(decision::createFailure)
        .thenAccept(
            result -> {
              if (result.state() != TransactionState.VISIBLE) {
                throw new YardmasterException(
                    ErrorCode.TIMEOUT,
                    "The index entries of txnId=%d are not yet visible".formatted(result.txnId()));
              }
            });
  }

  /** No rows have been committed, so even an unknown outcome of the entries allows a retry. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  private static <T> T throwRetryableFailure(Throwable failure) {
    throw new YardmasterException(
        ErrorCode.REPLICA_UNAVAILABLE,
        "Cannot write the index entries: " + YardmasterException.from(failure).getMessage(),
        failure);
  }
}
