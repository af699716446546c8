package io.yardmaster.ingest.transaction;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.Futures;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.protocol.Column;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the index entries of rows that one partition already stores, in a transaction of their
 * own. Entries merge, so a repetition is harmless. Blocks, and is used by one thread.
 */
public final class IndexBackfill implements AutoCloseable {
  private static final long MAX_CHUNK_BYTES = 4 << 20;

  /** The entries of a chunk can take six times its bytes, and must fit a small budget too. */
  private static final int MIN_CHUNKS_PER_BUDGET = 32;

  private final TransactionContext context;
  private final MetadataImage image;
  private final Table table;
  private final Companion index;
  private final long partitionId;
  private final WriteSchema schema;
  private final RowBuffer buffer;
  private final Reservation memory;
  private final long chunkBytes;
  private @Nullable LoadTransaction transaction;

  public IndexBackfill(
      TransactionContext context,
      Budget budget,
      MetadataImage image,
      Companion index,
      Partition partition) {
    memory = new Reservation(budget);
    chunkBytes = Math.min(MAX_CHUNK_BYTES, budget.getLimit() / MIN_CHUNKS_PER_BUDGET);
    this.context = context;
    this.image = image;
    this.index = index;
    table = image.getTableOf(partition);
    partitionId = partition.id();
    List<ColumnDefinition> keys =
        table.definition().getColumnsList().subList(0, table.definition().getKeyColumnCount());
    schema =
        WriteSchema.of(
            table,
            Stream.concat(keys.stream(), Stream.of(table.getColumn(index.getIndexedColumnId())))
                .distinct()
                .toList(),
            /* partial= */ false);
    buffer = new RowBuffer(schema);
  }

  /** Returns the columns that {@link #appendRows} expects. */
  public List<Column> getColumns() {
    return schema.columns();
  }

  /** Throws {@code OVERLOADED} if the budget has no room for the rows and their entries. */
  public void appendRows(Batch rows) {
    buffer.appendRows(partitionId, rows);
    long rowBytes = buffer.getByteCount();
    memory.growTo(rowBytes + IndexWrites.estimateBytes(schema, image, rowBytes));
    if (rowBytes >= chunkBytes) {
      Chunk chunk = takeChunk();
      if (!chunk.partitionIds().isEmpty()) {
        callTransaction(open -> open.writeChunk(chunk, createDeadline()));
      }
    }
  }

  /** Returns once all entries are visible. */
  public void commit() {
    Chunk chunk = takeChunk();
    if (transaction == null && chunk.partitionIds().isEmpty()) {
      return;
    }
    CommitDecision decision =
        callTransaction(
            open -> open.commit(chunk, List.of(), CommitOptions.UNCONDITIONAL, createDeadline()));
    Futures.await(SharedIndexEntries.awaitVisibility(decision));
  }

  /** Aborts the transaction, unless its commit was sent. */
  @Override
  public void close() {
    memory.release();
    LoadTransaction open = transaction;
    if (open != null) {
      context.loop().execute(() -> open.abort("a step of an index build failed"));
    }
  }

  private Chunk takeChunk() {
    return Chunk.Rows.ofEntries(
        new IndexWrites(
            Set.of(index.getId()),
            IndexWrites.encodeSegment(table, index, schema, buffer.takeRows(), image)));
  }

  @CanIgnoreReturnValue
  private <T> T callTransaction(Function<LoadTransaction, CompletableFuture<T>> call) {
    if (transaction == null) {
      transaction =
          Futures.await(
              LoadTransaction.begin(
                  context, LoadTransaction.Kind.STREAM, schema, /* twoPhase= */ false));
    }
    LoadTransaction open = transaction;
    return Futures.await(context.callOnLoop(() -> call.apply(open)));
  }

  private long createDeadline() {
    return context.createDeadline(context.commitTimeout());
  }
}
