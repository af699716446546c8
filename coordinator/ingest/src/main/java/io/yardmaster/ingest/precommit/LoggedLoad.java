package io.yardmaster.ingest.precommit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.yardmaster.common.Futures;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteEffects;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.LoggedRows;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The rows that an open two-phase load has moved into shared redo logs. They are written while its
 * body still arrives, so that its checkpoint waits only for the last ones. Used by the load's
 * thread.
 */
public final class LoggedLoad implements AutoCloseable {

  private final TransactionContext context;
  private final SharedLogWriter writer;
  private final RowStreamCache cache;
  private final RowStreamReader reader;
  private final WriteSchema schema;
  private final long streamId;
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final SortedMap<Long, Long> rowCountsByPartitionId = new TreeMap<>();
  private CompletableFuture<LoggedRows.Builder> writtenRows;
  private WriteEffects effects = WriteEffects.NONE;
  private long byteCount;
  private long rowBytes;

  LoggedLoad(
      TransactionContext context,
      SharedLogWriter writer,
      RowStreamCache cache,
      RowStreamReader reader,
      WriteSchema schema,
      long streamId) {
    this.context = context;
    this.writer = writer;
    this.cache = cache;
    this.reader = reader;
    this.schema = schema;
    this.streamId = streamId;
    writtenRows = CompletableFuture.completedFuture(LoggedRows.newBuilder().setStreamId(streamId));
  }

  /** Returns the memory that the rows took. */
  public long getRowBytes() {
    return rowBytes;
  }

  public long getRowCount() {
    return rowCountsByPartitionId.values().stream().mapToLong(Long::longValue).sum();
  }

  public WriteEffects getEffects() {
    return effects;
  }

  /**
   * Throws if earlier rows could not be written. Blocks only while memory is short, because the
   * cache then does not account for the unwritten bytes.
   */
  public void appendRows(PartitionedRows rows, long deadlineNanos) {
    if (!appendPart(rows, deadlineNanos) || writtenRows.isCompletedExceptionally()) {
      Futures.await(flushRows());
    }
  }

  /** Passes the rows on in order, for a load that cannot use the log after all. Blocks. */
  public void readRows(Consumer<PartitionedRows> consumer) {
    ByteString stream = Futures.await(flushRows().thenCompose(reader::readStream));
    RowStreamCodec.decodeParts(stream, schema, _ -> true, consumer);
  }

  /** Abandons the rows. */
  @Override
  public void close() {
    cache.takeStream(streamId);
    released.complete(null);
  }

  /** Ends the load, whose rows now belong to the pre-commit {@code txnId}. Thread-safe. */
  void transferTo(long txnId) {
    cache.scheduleExpiry(streamId, txnId);
    released.complete(null);
  }

  SortedMap<Long, Long> getRowCountsByPartitionId() {
    return rowCountsByPartitionId;
  }

  /** Returns false if the cache lacks the stream. Never blocks. */
  @CanIgnoreReturnValue
  boolean appendPart(PartitionedRows rows, long deadlineNanos) {
    if (rows.partitions().isEmpty()) {
      return true;
    }
    ByteString bytes = RowStreamCodec.encodePart(rows);
    boolean isCached = cache.tryAppendPart(streamId, byteCount, bytes);
    CompletableFuture<LoggedRows.Extent> extent = new CompletableFuture<>();
    writer.appendPart(
        new LogPart(streamId, byteCount, bytes, rows.partitions().lastKey(), released, extent),
        deadlineNanos);
    writtenRows = writtenRows.thenCombine(extent, LoggedLoad::addExtent);
    byteCount += bytes.size();
    rowBytes += rows.byteCount();
    effects = effects.plus(WriteEffects.ofRows(schema, rows, context.getImage()));
    rows.partitions()
        .forEach(
            (id, batch) -> rowCountsByPartitionId.merge(id, (long) batch.getRowCount(), Long::sum));
    return isCached;
  }

  /** Completes when all rows so far are durable. */
  CompletableFuture<LoggedRows> flushRows() {
    writer.flushParts();
    long totalRowBytes = rowBytes;
    return writtenRows.thenApply(rows -> rows.setRowBytes(totalRowBytes).build());
  }

  private static LoggedRows.Builder addExtent(LoggedRows.Builder rows, LoggedRows.Extent extent) {
    int lastIndex = rows.getExtentsCount() - 1;
    if (lastIndex < 0 || rows.getExtents(lastIndex).getRedoLogTxnId() != extent.getRedoLogTxnId()) {
      return rows.addExtents(extent);
    }
    LoggedRows.Extent last = rows.getExtents(lastIndex);
    return rows.setExtents(
        lastIndex,
        last.toBuilder()
            .setVersion(Math.max(last.getVersion(), extent.getVersion()))
            .setByteCount(last.getByteCount() + extent.getByteCount()));
  }
}
