package io.yardmaster.ingest.transaction;

import io.yardmaster.common.Futures;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.protocol.PartitionVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The transaction of a load that is too large to buffer, as its own thread sees it. That thread
 * parses the next chunk while a worker encodes one, and the event loop writes a window of earlier
 * ones.
 */
public final class StreamingTransaction {
  private final TransactionContext context;
  private final WriteSchema schema;

  private final CompletableFuture<LoadTransaction> transaction;
  private CommitOptions options;
  private CompletableFuture<LoadTransaction> windowOpened;
  private CompletableFuture<?> previousWriteStarted;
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
    previousWriteStarted = transaction;
    previousWrite = transaction;
    // Loads into a randomly distributed table must not all start at the same bucket.
    chunkNumber = context.loop().currentTimeMillis();
  }

  /**
   * Blocks until the window admits another chunk, and throws if an earlier one has failed. It asks
   * for the {@code deadline} after that wait.
   */
  public void writeRows(PartitionedRows rows, LongSupplier deadline) {
    Futures.await(windowOpened);
    long deadlineNanos = deadline.getAsLong();
    CompletableFuture<Chunk> encoded =
        CompletableFuture.supplyAsync(createEncoder(rows), context.workers());
    CompletableFuture<CompletableFuture<LoadTransaction>> started =
        transaction.thenCombineAsync(
            encoded,
            (open, chunk) -> open.writeChunk(chunk, deadlineNanos).thenApply(_ -> open),
            context.loop());
    previousWriteStarted = started;
    windowOpened = started.thenCompose(write -> write);
    previousWrite = windowOpened.thenComposeAsync(LoadTransaction::awaitMajority, context.loop());
  }

  /** Blocks like {@link #writeRows}, and then commits asynchronously. */
  public CompletableFuture<LoadResult> commit(
      PartitionedRows lastRows, LoadLabel label, LongSupplier deadline) {
    Chunk chunk = createEncoder(lastRows).get();
    Futures.await(windowOpened);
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
    // A write that started after the abort would leave its rowsets on the nodes.
    previousWriteStarted
        .handle((_, _) -> transaction)
        .thenCompose(opened -> opened)
        .thenAcceptAsync(open -> open.abort("the load failed before its end"), context.loop());
  }

  private Supplier<Chunk> createEncoder(PartitionedRows rows) {
    MetadataImage image = context.getImage();
    long sequenceNumber = chunkNumber++;
    return () -> Chunk.Rows.encode(schema, rows, image, sequenceNumber);
  }
}
