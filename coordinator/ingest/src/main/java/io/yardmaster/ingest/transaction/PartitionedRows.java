package io.yardmaster.ingest.transaction;

import com.google.common.collect.Maps;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * Validated rows. Immutable.
 *
 * @param partitions by partition id
 * @param byteCount the memory that the rows retain
 */
public record PartitionedRows(SortedMap<Long, PagedBatch> partitions, long byteCount) {
  public static PartitionedRows decode(WriteSchema schema, Map<Long, ColumnBatch> batches) {
    RowBuffer buffer = new RowBuffer(schema);
    batches.forEach(
        (partitionId, batch) ->
            BatchCodec.decodeInChunks(batch, schema.getTypes())
                .forEachRemaining(rows -> buffer.appendRows(partitionId, rows)));
    return buffer.takeRows();
  }

  /** Returns the rows of all {@code parts}, in their order, without copying them. */
  public static PartitionedRows concatenate(WriteSchema schema, List<PartitionedRows> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    RowBuffer buffer = new RowBuffer(schema);
    parts.forEach(part -> part.forEachPage(buffer::appendPage));
    return buffer.takeRows();
  }

  /** Passes {@code rows} on in order, in slices of one row or at most {@code maxBytes}. */
  public static void forEachSlice(Batch rows, long maxBytes, Consumer<Batch> consumer) {
    int rowCount = rows.getRowCount();
    long sliceCount = rowCount > 1 ? Math.ceilDiv(BatchCodec.getEncodedSize(rows), maxBytes) : 1;
    if (sliceCount <= 1) {
      consumer.accept(rows);
      return;
    }
    int sliceRowCount = (int) Math.ceilDiv(rowCount, sliceCount + 1);
    for (int start = 0; start < rowCount; start += sliceRowCount) {
      forEachSlice(
          rows.slice(start, Math.min(rowCount, start + sliceRowCount)), maxBytes, consumer);
    }
  }

  /** Returns at least one part, in order. A part exceeds {@code maxBytes} by at most one slice. */
  public List<PartitionedRows> split(WriteSchema schema, long maxBytes) {
    if (byteCount <= maxBytes) {
      return List.of(this);
    }
    List<PartitionedRows> parts = new ArrayList<>();
    RowBuffer buffer = new RowBuffer(schema);
    Runnable finishFullPart =
        () -> {
          if (buffer.getByteCount() >= maxBytes) {
            parts.add(buffer.takeRows());
          }
        };
    long maxSliceBytes = maxBytes / 8;
    forEachPage(
        (partitionId, page) -> {
          if (page.byteCount() <= maxSliceBytes) {
            finishFullPart.run();
            buffer.appendPage(partitionId, page);
            return;
          }
          forEachSlice(
              page.rows(),
              maxSliceBytes,
              slice -> {
                finishFullPart.run();
                buffer.appendRows(partitionId, slice);
              });
        });
    parts.add(buffer.takeRows());
    return parts;
  }

  /** Returns the rows with other partition ids and columns, in their order. */
  public PartitionedRows mapPages(
      WriteSchema outputSchema, LongUnaryOperator mapId, UnaryOperator<Batch> mapRows) {
    RowBuffer buffer = new RowBuffer(outputSchema);
    forEachPage(
        (partitionId, page) ->
            buffer.appendRows(mapId.applyAsLong(partitionId), mapRows.apply(page.rows())));
    return buffer.takeRows();
  }

  /** Returns the rows by partition id. A column is concatenated when it is first read. */
  public SortedMap<Long, Batch> batches() {
    return Maps.transformValues(partitions, PagedBatch::toBatch);
  }

  /** Returns the argument of {@link #decode}. */
  public Map<Long, ColumnBatch> encodeBatches() {
    return new TreeMap<>(
        Maps.transformValues(partitions, rows -> BucketEncoder.encodeBatch(rows).parseMessage()));
  }

  public long getRowCount() {
    return partitions.values().stream().mapToLong(PagedBatch::getRowCount).sum();
  }

  void forEachPage(BiConsumer<Long, PagedBatch.Page> consumer) {
    partitions.forEach(
        (partitionId, rows) -> rows.getPages().forEach(page -> consumer.accept(partitionId, page)));
  }
}
