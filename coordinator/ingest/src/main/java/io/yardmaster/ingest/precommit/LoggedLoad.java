package io.yardmaster.ingest.precommit;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.yardmaster.common.Futures;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteEffects;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.LoggedRows;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * The rows that an open two-phase load has moved into shared redo logs. They are written while its
 * body still arrives, so that its checkpoint waits only for the last ones. Used by the load's
 * thread.
 */
public final class LoggedLoad implements AutoCloseable {

  private final TransactionContext context;
  private final IntFunction<SharedLogWriter> writersByReplicationFactor;
  private final Set<SharedLogWriter> usedWriters = new LinkedHashSet<>();
  private final RowStreamCache cache;
  private final RowStreamReader reader;
  private final WriteSchema schema;
  private final long streamId;
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final SortedMap<Long, Long> rowCountsByPartitionId = new TreeMap<>();
  private final List<CompletableFuture<LoggedRows.Extent>> partExtents = new ArrayList<>();
  private CompletableFuture<?> partsWritten = CompletableFuture.allOf();
  private WriteEffects effects = WriteEffects.NONE;
  private long byteCount;
  private long rowBytes;

  LoggedLoad(
      TransactionContext context,
      IntFunction<SharedLogWriter> writersByReplicationFactor,
      RowStreamCache cache,
      RowStreamReader reader,
      WriteSchema schema,
      long streamId) {
    this.context = context;
    this.writersByReplicationFactor = writersByReplicationFactor;
    this.cache = cache;
    this.reader = reader;
    this.schema = schema;
    this.streamId = streamId;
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
    if (!appendPart(rows, deadlineNanos) || partsWritten.isCompletedExceptionally()) {
      Futures.await(flushRows());
    }
  }

  /**
   * Passes the rows on in order, for a load that cannot use the log after all. Blocks, and holds
   * one part at a time.
   */
  public void readRows(Consumer<PartitionedRows> consumer) {
    Futures.await(flushRows());
    long byteOffset = 0;
    for (CompletableFuture<LoggedRows.Extent> part : partExtents) {
      ByteString bytes = Futures.await(reader.readOwnExtent(streamId, byteOffset, part.join()));
      RowStreamCodec.decodeParts(bytes, schema, _ -> true, consumer);
      byteOffset += bytes.size();
    }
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
    Partition placement = SharedLog.choosePlacement(context.getImage(), rows.partitions().keySet());
    SharedLogWriter writer =
        writersByReplicationFactor.apply(placement.layout().getReplicationFactor());
    usedWriters.add(writer);
    ByteString bytes = RowStreamCodec.encodePart(rows);
    boolean isCached = cache.tryAppendPart(streamId, byteCount, bytes);
    CompletableFuture<LoggedRows.Extent> extent = new CompletableFuture<>();
    writer.appendPart(
        new LogPart(streamId, byteCount, bytes, placement.id(), released, extent), deadlineNanos);
    partExtents.add(extent);
    partsWritten = CompletableFuture.allOf(partsWritten, extent);
    byteCount += bytes.size();
    rowBytes += rows.byteCount();
    effects = effects.plus(WriteEffects.ofRows(schema, rows, context.getImage()));
    rows.partitions()
        .forEach(
            (id, batch) -> rowCountsByPartitionId.merge(id, (long) batch.getRowCount(), Long::sum));
    return isCached;
  }

  /** Completes when all rows are durable. No part may be appended until then. */
  CompletableFuture<LoggedRows> flushRows() {
    usedWriters.forEach(SharedLogWriter::flushParts);
    return partsWritten.thenApply(_ -> describeRows());
  }

  /** Merges consecutive parts in one log. */
  private LoggedRows describeRows() {
    LoggedRows.Builder rows = LoggedRows.newBuilder().setStreamId(streamId).setRowBytes(rowBytes);
    LoggedRows.Extent.Builder last = null;
    for (LoggedRows.Extent part : Lists.transform(partExtents, CompletableFuture::join)) {
      if (last == null || last.getRedoLogTxnId() != part.getRedoLogTxnId()) {
        last = rows.addExtentsBuilder().setRedoLogTxnId(part.getRedoLogTxnId());
      }
      last.setVersion(Math.max(last.getVersion(), part.getVersion()))
          .setByteCount(last.getByteCount() + part.getByteCount());
    }
    return rows.build();
  }
}
