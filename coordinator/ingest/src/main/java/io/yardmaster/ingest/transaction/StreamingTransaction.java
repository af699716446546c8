package io.yardmaster.ingest.transaction;

import io.yardmaster.common.Futures;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.protocol.PartitionVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * The transaction of a load that is too large to buffer, as its own thread sees it. That thread
 * parses and encodes the next chunk while the event loop writes the previous one.
 */
public final class StreamingTransaction {
  private final TransactionContext context;
  private final WriteSchema schema;

  private final CompletableFuture<LoadTransaction> transaction;
  private CommitOptions options;
  private CompletableFuture<?> previousWrite;
  private long chunkNumber;

  public StreamingTransaction(
      TransactionContext context, WriteSchema schema, CommitOptions options) {
    this.context = context;
    this.schema = schema;
    this.options = options;
    transaction =
        LoadTransaction.begin(context, LoadTransaction.Kind.UNGROUPED, schema, options.twoPhase());
    previousWrite = transaction;
    // Loads into a randomly distributed table must not all start at the same bucket.
    chunkNumber = context.loop().currentTimeMillis();
  }

  /**
   * Blocks until the replicas have taken the previous chunk, and throws if they have not. It asks
   * for the {@code deadline} after that wait.
   */
  public void writeRows(PartitionedRows rows, LongSupplier deadline) {
    Chunk chunk = prepareChunk(rows);
    long deadlineNanos = deadline.getAsLong();
    previousWrite =
        transaction.thenComposeAsync(open -> open.writeChunk(chunk, deadlineNanos), context.loop());
  }

  /** Blocks like {@link #writeRows}, and then commits asynchronously. */
  public CompletableFuture<LoadResult> commit(
      PartitionedRows lastRows, LoadLabel label, LongSupplier deadline) {
    Chunk chunk = prepareChunk(lastRows);
    long deadlineNanos = deadline.getAsLong();
    return transaction
        .thenComposeAsync(
            open -> open.commit(chunk, List.of(label), options, deadlineNanos), context.loop())
        .thenCompose(decision -> decision.findResult(label).orElseThrow(decision::createFailure));
  }

  /** Returns what the next call would block on, for a caller that must not block. */
  public CompletableFuture<?> getPreviousWrite() {
    return previousWrite;
  }

  /** Makes the commit fail with {@code CONFLICT} if one of the versions is outdated by then. */
  public void setReadVersions(List<PartitionVersion> readVersions, double storedSumBound) {
    options = options.withReadVersions(readVersions, storedSumBound);
  }

  public void abort() {
    transaction.thenAcceptAsync(
        open -> open.abort("the load failed before its end"), context.loop());
  }

  private Chunk prepareChunk(PartitionedRows rows) {
    Chunk chunk = Chunk.Rows.encode(schema, rows, context.getImage(), chunkNumber++);
    Futures.await(previousWrite);
    return chunk;
  }
}
