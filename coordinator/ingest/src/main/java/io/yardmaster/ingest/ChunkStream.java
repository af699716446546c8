package io.yardmaster.ingest;

import static java.util.Objects.requireNonNull;

import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.LoadLabel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the chunks of a {@link Load} that has a transaction of its own. Chunks that would leave
 * too many short runs on the nodes are first sorted by tablet on disk. Used by the load's thread.
 */
final class ChunkStream implements AutoCloseable {

  /** The runs beyond one for each tablet, from which a load is sorted. They take a few MiB. */
  private static final int MAX_EXCESS_RUN_COUNT = 32_768;

  private static final int MAX_PARTITION_COUNT_OF_SORTED_CHUNK = 2;

  /** Even a chunk of one partition is worth sorting if it leaves more runs. */
  private static final int MAX_RUN_COUNT_OF_SORTED_CHUNK = 64;

  /** A chunk with more runs would fill the index of {@link SpilledRows} too soon. */
  private static final int MAX_RUN_COUNT_FOR_TABLET_SORT = 4096;

  private final TransactionContext context;
  private final WriteSchema schema;
  private final RepeatableLoadWriter writer;
  private final LoadMemory memory;
  private final LongSupplier deadlineSupplier;

  /** A count that changed at a rewrite's switch would reorder the deferred rows of a key. */
  private final Map<Long, Integer> bucketCountsByPartitionId = new HashMap<>();

  private long writtenRowCount;
  private long runCount;
  private @Nullable SpilledRows spilledRows;

  ChunkStream(
      TransactionContext context,
      WriteSchema schema,
      RepeatableLoadWriter writer,
      LoadMemory memory,
      LongSupplier deadlineSupplier) {
    this.context = context;
    this.schema = schema;
    this.writer = writer;
    this.memory = memory;
    this.deadlineSupplier = deadlineSupplier;
  }

  RepeatableLoadWriter getWriter() {
    return writer;
  }

  long getWrittenRowCount() {
    return writtenRowCount;
  }

  /**
   * Writes {@code chunk}, or defers it if it would leave too many runs on the nodes.
   *
   * @param tabletCount of all partitions that the load has rows for
   */
  void writeOrDeferChunk(PartitionedRows chunk, long tabletCount) {
    // Once rows are deferred, all later ones must follow them.
    if (spilledRows == null && runCount > tabletCount + MAX_EXCESS_RUN_COUNT) {
      long chunkRunCount = countRuns(chunk);
      if (chunk.batches().size() > MAX_PARTITION_COUNT_OF_SORTED_CHUNK
          || chunkRunCount > MAX_RUN_COUNT_OF_SORTED_CHUNK) {
        spilledRows =
            new SpilledRows(
                memory.createSpillFile(),
                schema,
                chunkRunCount > MAX_RUN_COUNT_FOR_TABLET_SORT ? _ -> 1 : this::getBucketCount);
      }
    }
    if (spilledRows == null) {
      writeChunk(chunk);
      return;
    }
    if (!spilledRows.tryAppendChunk(chunk)) {
      writeDeferredRows();
      writeOrDeferChunk(chunk, tabletCount);
      return;
    }
    memory.setIndexBytes(spilledRows.getHeapBytes());
    if (spilledRows.isFull()) {
      writeDeferredRows();
    }
  }

  boolean hasDeferredRows() {
    return spilledRows != null;
  }

  void writeDeferredRows() {
    try (SpilledRows rows = requireNonNull(spilledRows)) {
      spilledRows = null;
      rows.readChunks(memory::getChunkBytes, this::writeChunk);
    }
  }

  CompletableFuture<LoadResult> commit(PartitionedRows lastChunk, LoadLabel label) {
    return writer.commit(lastChunk, label, deadlineSupplier);
  }

  /** Deletes the deferred rows. The transaction is not affected. */
  @Override
  public void close() {
    if (spilledRows != null) {
      spilledRows.close();
    }
  }

  private void writeChunk(PartitionedRows chunk) {
    writer.writeRows(chunk, deadlineSupplier);
    writtenRowCount += chunk.getRowCount();
    runCount += countRuns(chunk);
  }

  /** Returns an upper bound of the tablets that have rows in {@code chunk}. */
  private long countRuns(PartitionedRows chunk) {
    return schema.distributionColumnIds().isEmpty()
        ? chunk.batches().size()
        : chunk.batches().entrySet().stream()
            .mapToLong(
                entry -> Math.min(entry.getValue().getRowCount(), getBucketCount(entry.getKey())))
            .sum();
  }

  private int getBucketCount(long partitionId) {
    return bucketCountsByPartitionId.computeIfAbsent(
        partitionId,
        id ->
            PartitionGuard.getPartitionOrSuccessor(context.getImage(), id)
                .layout()
                .getBucketCount());
  }
}
