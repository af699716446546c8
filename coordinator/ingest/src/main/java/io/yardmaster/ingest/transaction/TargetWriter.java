package io.yardmaster.ingest.transaction;

import io.yardmaster.admission.Budget;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.Futures;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.protocol.DeletePredicate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One transaction of a rewrite into its targets. It maintains no index and tells no cache, because
 * both start anew at the switch. Blocks, and is used by one thread.
 */
public final class TargetWriter implements AutoCloseable {
  private static final long MAX_CHUNK_BYTES = 16 << 20;
  private static final int MIN_CHUNKS_PER_BUDGET = 32;

  /** One chunk is buffered while another is encoded. */
  private static final int RESERVED_CHUNK_COUNT = 3;

  private final TransactionContext context;
  private final WriteSchema schema;
  private final RowBuffer buffer;
  private final Reservation memory;
  private final long chunkBytes;
  private final CompletableFuture<LoadTransaction> transaction;
  private CompletableFuture<?> previousWrite;
  private @Nullable Chunk deletion;
  private boolean hasRows;
  private long chunkNumber;

  /** With {@code isUrgent}, loads are waiting, so it passes the version rate limiter. */
  public TargetWriter(
      TransactionContext context, Budget budget, WriteSchema schema, boolean isUrgent) {
    this.context = context;
    this.schema = schema;
    buffer = new RowBuffer(schema);
    memory = new Reservation(budget);
    chunkBytes = Math.min(MAX_CHUNK_BYTES, budget.getLimit() / MIN_CHUNKS_PER_BUDGET);
    transaction =
        LoadTransaction.begin(
            context,
            isUrgent ? LoadTransaction.Kind.GROUP : LoadTransaction.Kind.STREAM,
            schema,
            /* twoPhase= */ false);
    previousWrite = transaction;
    chunkNumber = context.loop().currentTimeMillis();
  }

  public WriteSchema getSchema() {
    return schema;
  }

  /** Throws {@code OVERLOADED} if the budget has no room for the rows. */
  public void appendRows(long targetId, Batch rows) {
    if (rows.getRowCount() == 0) {
      return;
    }
    hasRows = true;
    buffer.appendRows(targetId, rows);
    memory.growTo(RESERVED_CHUNK_COUNT * buffer.getByteCount());
    if (buffer.getByteCount() >= chunkBytes) {
      Futures.await(previousWrite);
      long deadlineNanos = createDeadline();
      previousWrite =
          transaction
              .thenCombineAsync(
                  CompletableFuture.supplyAsync(takeChunk(), context.workers()),
                  (open, chunk) -> open.writeChunk(chunk, deadlineNanos),
                  context.loop())
              .thenCompose(window -> window);
    }
  }

  /** Makes {@code predicate} the transaction's only content (W5). */
  public void deleteRows(Partition target, DeletePredicate predicate) {
    deletion =
        new Chunk.Deletion(
            predicate, Map.of(target.id(), TabletPredicates.ofAllBuckets(target, predicate)));
  }

  /** Returns once {@code progress} has been journaled, together with the rows if there are any. */
  public void commit(JobUpdate progress) {
    if (!hasRows && deletion == null) {
      Futures.await(
          context.cluster().master().execute(Command.newBuilder().setUpdateJob(progress).build()));
      return;
    }
    Chunk chunk = deletion == null ? takeChunk().get() : deletion;
    Futures.await(previousWrite);
    LoadTransaction open = Futures.await(transaction);
    CommitDecision decision =
        Futures.await(
            context.callOnLoop(
                () -> {
                  open.setJobUpdate(progress);
                  return open.commit(
                      chunk, List.of(), CommitOptions.UNCONDITIONAL, createDeadline());
                }));
    if (decision.findSharedResult().isEmpty()) {
      throw decision.createFailure();
    }
  }

  /** Aborts the transaction, unless its commit was sent. */
  @Override
  public void close() {
    memory.release();
    // A write that started after the abort would leave its rowsets on the nodes.
    previousWrite
        .handle((_, _) -> transaction)
        .thenCompose(opened -> opened)
        .thenAcceptAsync(open -> open.abort("a step of a rewrite failed"), context.loop());
  }

  private Supplier<Chunk> takeChunk() {
    PartitionedRows rows = buffer.takeRows();
    long sequenceNumber = chunkNumber++;
    return () ->
        new Chunk.Rows(
            Map.of(),
            Chunk.Rows.encodeBuckets(schema, rows, context.getImage(), sequenceNumber),
            WriteEffects.NONE);
  }

  private long createDeadline() {
    return context.createDeadline(context.commitTimeout());
  }
}
