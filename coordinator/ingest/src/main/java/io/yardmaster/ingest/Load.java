package io.yardmaster.ingest;

import static com.google.common.base.Preconditions.checkState;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.lookup.KeyLookup;
import io.yardmaster.ingest.lookup.ReadValidator;
import io.yardmaster.ingest.row.InputColumn;
import io.yardmaster.ingest.row.PartitionRouter;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.IndexWrites;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadPhase;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowAccounting;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.SumColumn;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.StreamBatch;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One load in progress, used by one thread. A load of up to tens of MiB is buffered whole, so that
 * it can share a transaction. A larger one streams to the replicas chunk by chunk in its own
 * transaction, so its memory does not depend on its size.
 */
public final class Load implements AutoCloseable {

  private static final int WIDENED_SLICE_ROW_COUNT = 64;

  /** Told once, with neither a result nor a failure if the load was closed before its commit. */
  @FunctionalInterface
  interface EndListener {
    void handleEnd(long rowCount, @Nullable LoadResult result, @Nullable Throwable failure);
  }

  private final LoadRequest request;
  private final PartitionRouter router;
  private final TransactionContext context;
  private final KeyLookup lookup;
  private final LoadCommitter committer;
  private final TwoPhaseRows twoPhaseRows;
  private final LoadMemory memory;
  private final EndListener endListener;
  private final long startNanos;
  private final LocalDateTime localStartTime;
  private final LoadKeyChecks keyChecks;

  /** The options of this load if it commits outside a group. */
  private final CommitOptions ownCommitOptions;

  private final LongSet partitionIds = new LongOpenHashSet(2);
  private LoadLabel label;
  private RowConverter converter;
  private RowBuffer buffer;
  private long removedRowCount;
  private long tabletCount;
  private @Nullable ChunkStream stream;
  private long prepareNanos;
  private boolean hasConcurrentArrivals;
  private boolean ended;

  Load(
      LoadRequest request,
      LoadLabel label,
      RowConverter converter,
      PartitionRouter router,
      KeyLookup lookup,
      LoadCommitter committer,
      TwoPhaseRows twoPhaseRows,
      LoadMemory memory,
      EndListener endListener) {
    this.request = request;
    this.label = label;
    this.converter = converter;
    this.router = router;
    this.lookup = lookup;
    context = lookup.context();
    this.committer = committer;
    this.twoPhaseRows = twoPhaseRows;
    this.memory = memory;
    this.endListener = endListener;
    startNanos = context.loop().nanoTime();
    buffer = new RowBuffer(converter.getSchema());
    localStartTime = LocalDateTime.ofInstant(converter.getStartTime(), request.timeZone());
    keyChecks = new LoadKeyChecks(request, converter.getSchema(), localStartTime, lookup);
    ownCommitOptions =
        request
            .commitOptions()
            .withKeysReadIndex(
                keyChecks.findNewKeyRule().isPresent() ? context.getImage().journalIndex() : 0);
    memory.setRowHolder(new RowHolder());
  }

  /** Sets the time that the caller spent on the request before it began this load. */
  public void setPrepareTime(Duration duration) {
    prepareNanos = duration.toNanos();
  }

  /** Sets whether other loads of the table are about to commit, so that a group waits for them. */
  public void setConcurrentArrivals(boolean hasConcurrentArrivals) {
    this.hasConcurrentArrivals = hasConcurrentArrivals;
  }

  /**
   * Lets the load commit at later read versions that {@code validator} confirms. Call it before
   * adding rows.
   */
  public void setReadValidator(ReadValidator validator) {
    openStream().getWriter().setReadValidator(validator);
  }

  /** Makes the offsets of {@code batch}, instead of the label, decide whether the load commits. */
  public void setStreamBatch(StreamBatch batch) {
    label = label.toBuilder().setStreamBatch(batch).build();
  }

  /** Returns the value of CURRENT_TIMESTAMP in this load. */
  public Instant getStartTime() {
    return converter.getStartTime();
  }

  /**
   * Ends this load if its label is known to be taken, which saves reading its rows. The commit
   * checks the label in any case.
   */
  public Optional<CompletableFuture<LoadResult>> endIfLabelTaken() {
    return context.findEarlierResult(request.table().databaseId(), label).map(this::endWith);
  }

  /**
   * Adds rows with the request's columns, in any types. Throws {@code INVALID_DATA} for the first
   * row that does not fit the table. Blocks while partitions are created or replicas are behind.
   */
  public void appendRows(Batch rows) {
    RowSlices.convertRows(converter, rows, this::appendConvertedRows);
  }

  /** Adds rows that another converter of the same schema has returned. */
  void appendValidatedRows(Batch rows) {
    forEachSlice(
        rows,
        slice -> {
          RowSelection selection = RowSlices.createSelection(converter);
          converter.countRows(slice.getRowCount());
          appendConvertedRows(slice, selection);
        });
  }

  /** Returns the account to which the caller adds what it holds for reading the input. */
  public LoadMemory getMemory() {
    return memory;
  }

  /** Returns how many rows to convert at once. */
  public int getMaxBatchRowCount() {
    return RowSlices.getMaxRowCount(converter);
  }

  /**
   * The first half of {@link #appendRows}: returns the written columns, in the table's order. Other
   * threads may call it too, but not during {@link #changeColumns}.
   */
  public Batch convertRows(int rowCount, List<InputColumn> columns, RowSelection selection) {
    return converter.convertRows(rowCount, columns, selection);
  }

  /** The second half of {@link #appendRows}: adds the rows that are still selected. */
  public void appendConvertedRows(Batch rows, RowSelection selection) {
    keyChecks.rejectRows(
        converter.getTable(), converter.getSchema(), rows, selection, this::createDeadline);
    router.routeRows(rows, selection).forEach(this::bufferRows);
    removedRowCount += selection.getRemovedCount();
    keyChecks.addRows(rows, selection);
    if (stream != null || request.commitOptions().twoPhase()) {
      keyChecks.requireNoRewrittenKey();
    }
  }

  /**
   * Returns false once rows are on the nodes: all chunks of a rowset have the same columns (W1).
   */
  public boolean canChangeColumns() {
    return stream == null;
  }

  /**
   * Follows DDL, and converts the earlier rows. Requires {@link #canChangeColumns}.
   *
   * @param table the load's table, whose columns may be widened, and followed by added ones
   * @param columns the input columns of the remaining rows
   */
  public void changeColumns(Table table, List<ColumnDefinition> columns) {
    checkState(canChangeColumns(), "The load has written rows");
    WriteSchema earlierSchema = converter.getSchema();
    PartitionedRows earlierRows = buffer.takeRows();
    converter = converter.withColumns(table, columns);
    buffer = new RowBuffer(converter.getSchema());
    twoPhaseRows.takeRows(rows -> bufferEarlierRows(earlierSchema, rows));
    bufferEarlierRows(earlierSchema, earlierRows);
  }

  private void bufferEarlierRows(WriteSchema earlierSchema, PartitionedRows earlierRows) {
    earlierRows
        .batches()
        .forEach(
            (partitionId, rows) -> {
              // In slices, because a long default can make the rows much larger.
              for (int start = 0; start < rows.getRowCount(); start += WIDENED_SLICE_ROW_COUNT) {
                Batch slice =
                    rows.slice(
                        start, Math.min(rows.getRowCount(), start + WIDENED_SLICE_ROW_COUNT));
                bufferRows(partitionId, converter.convertEarlierRows(earlierSchema, slice));
              }
            });
  }

  /** Commits, and completes once the load is visible or the publish timeout has passed. */
  public CompletableFuture<LoadResult> commit() {
    if (stream != null && stream.hasDeferredRows()) {
      finishChunk();
    }
    PartitionedRows rows = buffer.takeRows();
    if (twoPhaseRows.needsStaging(lookup, converter.getSchema(), rows)) {
      // Parts are smaller than chunks, and only the sums within one chunk are checked exactly.
      twoPhaseRows.stopLogging();
      twoPhaseRows.takeRows(logged -> logged.batches().forEach(this::bufferRows));
      rows.batches().forEach(this::bufferRows);
      if (stream != null && stream.hasDeferredRows()) {
        finishChunk();
      }
      rows = buffer.takeRows();
    }
    if (stream == null
        && twoPhaseRows.getRowCount() == 0
        && rows.byteCount() > KeyLookup.MAX_LOOKUP_BYTES
        && lookup.mayOverflowSum(SumColumn.computeBounds(converter.getSchema(), rows))) {
      // Its sums are looked up a chunk at a time.
      rows.split(converter.getSchema(), KeyLookup.MAX_LOOKUP_BYTES)
          .forEach(this::writeOrDeferChunk);
      rows = buffer.takeRows();
    }
    if (stream != null && stream.hasDeferredRows()) {
      stream.writeDeferredRows();
    }
    long streamedRowCount =
        stream == null ? twoPhaseRows.getRowCount() : stream.getWrittenRowCount();
    RowAccounting.checkRowCounts(
        converter.getRowCount(), streamedRowCount + rows.getRowCount(), removedRowCount);
    long parseNanos = context.getElapsedNanos(startNanos);
    CompletableFuture<LoadResult> result =
        stream == null
            ? twoPhaseRows.commitLoad(
                new BufferedLoad(
                    converter.getSchema(),
                    rows,
                    keyChecks.describeKeys(label),
                    ownCommitOptions.twoPhase() ? ownCommitOptions : request.commitOptions(),
                    createDeadline(),
                    keyChecks.findNewKeyRule().isPresent() ? localStartTime : null,
                    hasConcurrentArrivals),
                committer)
            : stream.commit(rows, keyChecks.describeKeys(label));
    memory.finishInput();
    return endWith(
        result.thenApply(
            value ->
                value.withTimes(
                    value
                        .times()
                        .plus(LoadPhase.PARSE, parseNanos)
                        .plusRemainder(LoadPhase.QUEUE, context.getElapsedNanos(startNanos))
                        .plus(LoadPhase.PREPARE, prepareNanos))));
  }

  /** Aborts the load, unless {@link #commit} was called. */
  @Override
  public void close() {
    keyChecks.close();
    twoPhaseRows.close();
    if (stream != null) {
      stream.close();
    }
    if (!ended) {
      ended = true;
      if (stream != null) {
        stream.getWriter().abort();
      }
      endListener.handleEnd(/* rowCount= */ 0, null, null);
    }
  }

  private CompletableFuture<LoadResult> endWith(CompletableFuture<LoadResult> result) {
    ended = true;
    long rowCount = converter.getRowCount() - removedRowCount;
    return result
        .thenCompose(new DuplicateLabelCheck(context, request)::checkResult)
        .whenComplete((value, failure) -> endListener.handleEnd(rowCount, value, failure));
  }

  /** Passes {@code rows} on in order, in slices of one row or at most the smallest chunk. */
  private static void forEachSlice(Batch rows, Consumer<Batch> consumer) {
    PartitionedRows.forEachSlice(rows, LoadMemory.MIN_CHUNK_BYTES, consumer);
  }

  private void bufferRows(long partitionId, Batch rows) {
    forEachSlice(rows, slice -> bufferSlice(partitionId, slice));
  }

  /** Writes the buffered rows, or defers them if they would leave too many runs on the nodes. */
  private void finishChunk() {
    if (tryLogRows()) {
      return;
    }
    PartitionedRows rows = buffer.takeRows();
    if (stream == null) {
      twoPhaseRows.takeRows(this::writeOrDeferChunk);
      rows.split(converter.getSchema(), memory.getMaxChunkBytes()).forEach(this::writeOrDeferChunk);
      memory.shrinkBuffer();
    } else {
      writeOrDeferChunk(rows);
    }
  }

  private boolean tryLogRows() {
    return stream == null
        && twoPhaseRows.tryLogRows(buffer, converter.getSchema(), this::createDeadline);
  }

  private void writeOrDeferChunk(PartitionedRows chunk) {
    openStream().writeOrDeferChunk(chunk, tabletCount);
  }

  private ChunkStream openStream() {
    if (stream == null) {
      WriteSchema schema = converter.getSchema();
      RepeatableLoadWriter writer =
          new RepeatableLoadWriter(lookup, schema, ownCommitOptions, keyChecks, memory);
      stream = new ChunkStream(context, schema, writer, memory, this::createDeadline);
    }
    return stream;
  }

  private void bufferSlice(long partitionId, Batch rows) {
    if (memory.isChunkFull() && !memory.tryGrowChunk()) {
      finishChunk();
    }
    buffer.appendRows(partitionId, rows);
    memory.setBufferBytes(buffer.getByteCount());
    if (partitionIds.add(partitionId)) {
      lookup.awaitSumBound(converter.getSchema(), partitionId, this::createDeadline);
      tabletCount +=
          PartitionGuard.getPartitionOrSuccessor(context.getImage(), partitionId)
              .layout()
              .getBucketCount();
    }
    if (stream != null
        || buffer.getByteCount() > LoadMemory.DEFAULT_CHUNK_BYTES
        || !request.commitOptions().equals(CommitOptions.UNCONDITIONAL)) {
      memory.setTabletCount(tabletCount);
    }
    if (twoPhaseRows.isPartFull(buffer) && tryLogRows()) {
      memory.setBufferBytes(0);
    }
  }

  private long createDeadline() {
    Duration remaining = request.timeout().minusNanos(context.loop().nanoTime() - startNanos);
    if (!remaining.isPositive()) {
      throw new YardmasterException(
          ErrorCode.TIMEOUT,
          "The load exceeded timeout=%d s".formatted(request.timeout().toSeconds()));
    }
    return context.createDeadline(remaining);
  }

  private final class RowHolder implements LoadMemory.RowHolder {
    /** A load that reads stored rows streams instead, so that it looks up a chunk at a time. */
    @Override
    public boolean canJoinGroup() {
      return stream == null
          && keyChecks.findNewKeyRule().isEmpty()
          && request.commitOptions().equals(CommitOptions.UNCONDITIONAL);
    }

    @Override
    public boolean mayLookUpKeys() {
      return keyChecks.findNewKeyRule().isPresent()
          || !SumColumn.listColumns(converter.getSchema()).isEmpty();
    }

    @Override
    public long estimateEntryBytes(long rowBytes) {
      return IndexWrites.estimateBytes(converter.getSchema(), context.getImage(), rowBytes);
    }

    @Override
    public long flushRows(long maxKeptBytes) {
      if (buffer.getByteCount() > maxKeptBytes) {
        keyChecks.requireNoRewrittenKey();
        finishChunk();
      }
      if (stream != null) {
        stream.getWriter().awaitWrites();
      }
      return buffer.getByteCount();
    }
  }
}
