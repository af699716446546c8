package io.yardmaster.ingest.transaction;

import io.yardmaster.common.Futures;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.protocol.PartitionVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * The transaction of a load that is too large to buffer, as its own thread sees it. That thread
 * parses and encodes the next chunk while the event loop writes a window of earlier ones.
 */
public final class StreamingTransaction {
  private final TransactionContext context;
  private final WriteSchema schema;

  private final CompletableFuture<LoadTransaction> transaction;
  private CommitOptions options;
  private CompletableFuture<LoadTransaction> windowOpened;
  private CompletableFuture<?> previousWrite;
  private long chunkNumber;

  public StreamingTransaction(
      TransactionContext context, WriteSchema schema, CommitOptions options) {
    this.context = context;
    this.schema = schema;
    this.options = options;
    transaction =
        LoadTransaction.begin(context, LoadTransaction.Kind.STREAM, schema, options.twoPhase());
    windowOpened = transaction;
    previousWrite = transaction;
    // Loads into a randomly distributed table must not all start at the same bucket.
    chunkNumber = context.loop().currentTimeMillis();
  }

  /**
   * Blocks until the window admits another chunk, and throws if an earlier one has failed. It asks
   * for the {@code deadline} after that wait.
   */
  public void writeRows(PartitionedRows rows, LongSupplier deadline) {
    Chunk chunk = prepareChunk(rows);
    long deadlineNanos = deadline.getAsLong();
    windowOpened =
        transaction.thenComposeAsync(
            open -> open.writeChunk(chunk, deadlineNanos).thenApply(_ -> open), context.loop());
    previousWrite = windowOpened.thenComposeAsync(LoadTransaction::awaitMajority, context.loop());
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
  public CompletableFuture<?> getWindowOpened() {
    return windowOpened;
  }

  /** Returns what completes when a majority of each tablet's replicas has all earlier chunks. */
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
    Futures.await(windowOpened);
    return chunk;
  }
}
