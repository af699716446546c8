package io.yardmaster.ingest;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.ingest.row.PartitionRouter;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.StreamingTransaction;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.metadata.proto.LoadLabel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One load in progress, used by one thread. A small load is buffered whole. A large one streams to
 * the replicas chunk by chunk in its own transaction, so its memory does not depend on its size.
 */
public final class Load implements AutoCloseable {
  private static final long CHUNK_BYTES = 1 << 20;
  private static final long FIXED_MEMORY_BYTES = 4 * 1024;

  /** The parser's batch, the buffer, and the encoded chunks that replicas have not yet taken. */
  private static final long STREAMING_MEMORY_BYTES = 8 * CHUNK_BYTES;

  /** Told once, with neither argument if the load was closed before its commit. */
  @FunctionalInterface
  interface EndListener {
    void handleEnd(@Nullable LoadResult result, @Nullable Throwable failure);
  }

  private final LoadRequest request;
  private final LoadLabel label;
  private final RowConverter converter;
  private final PartitionRouter router;
  private final TransactionContext context;
  private final LoadCommitter committer;
  private final LoadAdmission.Reservation reservation;
  private final EndListener endListener;
  private final long startNanos;
  private final RowBuffer buffer;
  private @Nullable StreamingTransaction stream;
  private boolean ended;

  Load(
      LoadRequest request,
      LoadLabel label,
      RowConverter converter,
      PartitionRouter router,
      TransactionContext context,
      LoadCommitter committer,
      LoadAdmission.Reservation reservation,
      EndListener endListener) {
    this.request = request;
    this.label = label;
    this.converter = converter;
    this.router = router;
    this.context = context;
    this.committer = committer;
    this.reservation = reservation;
    this.endListener = endListener;
    startNanos = context.loop().nanoTime();
    buffer = new RowBuffer(converter.getSchema());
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
    for (int start = 0; start < rows.getRowCount(); start += Batch.TARGET_ROW_COUNT) {
      Batch slice = rows.slice(start, Math.min(rows.getRowCount(), start + Batch.TARGET_ROW_COUNT));
      long firstRowNumber = converter.getRowCount() + 1;
      RowSelection selection =
          new RowSelection(
              (row, reason) -> {
                throw new YardmasterException(
                    ErrorCode.INVALID_DATA, "Row %d: %s".formatted(firstRowNumber + row, reason));
              });
      appendConvertedRows(convertRows(slice, selection), selection);
    }
  }

  /** Reserves memory for the input read so far, or throws {@code OVERLOADED}. */
  public void reserveMemory(long inputBytes) {
    reservation.growTo(estimateMemory(inputBytes));
  }

  /** The first half of {@link #appendRows}: returns the written columns, in the table's order. */
  public Batch convertRows(Batch rows, RowSelection selection) {
    return converter.convertRows(rows, selection);
  }

  /** The second half of {@link #appendRows}: adds the rows that are still selected. */
  public void appendConvertedRows(Batch rows, RowSelection selection) {
    router.routeRows(rows, selection).forEach(this::bufferRows);
  }

  /** Commits, and completes once the load is visible or the publish timeout has passed. */
  public CompletableFuture<LoadResult> commit() {
    CompletableFuture<LoadResult> result =
        stream == null
            ? committer.commitLoad(
                new BufferedLoad(
                    converter.getSchema(),
                    buffer.takeRows(),
                    label,
                    request.commitOptions(),
                    createDeadline()))
            : stream.commit(buffer.takeRows(), label, this::createDeadline);
    return endWith(result);
  }

  /** Aborts the load, unless {@link #commit} was called. */
  @Override
  public void close() {
    if (!ended) {
      ended = true;
      if (stream != null) {
        stream.abort();
      }
      endListener.handleEnd(null, null);
    }
  }

  /** Rows exist as text, as converted columns, in the buffer, and encoded. */
  static long estimateMemory(long rowBytes) {
    return Math.min(FIXED_MEMORY_BYTES + 4 * rowBytes, STREAMING_MEMORY_BYTES);
  }

  private CompletableFuture<LoadResult> endWith(CompletableFuture<LoadResult> result) {
    ended = true;
    return result.whenComplete(endListener::handleEnd);
  }

  private void bufferRows(long partitionId, Batch rows) {
    int rowCount = rows.getRowCount();
    if (rowCount > 1 && BatchCodec.getEncodedSize(rows) > CHUNK_BYTES) {
      bufferRows(partitionId, rows.slice(0, rowCount / 2));
      bufferRows(partitionId, rows.slice(rowCount / 2, rowCount));
      return;
    }
    if (buffer.getByteCount() >= CHUNK_BYTES) {
      if (stream == null) {
        stream = new StreamingTransaction(context, converter.getSchema(), request.commitOptions());
      }
      stream.writeRows(buffer.takeRows(), this::createDeadline);
    }
    buffer.appendRows(partitionId, rows);
    reserveMemory(stream == null ? buffer.getByteCount() : STREAMING_MEMORY_BYTES);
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
}
