package io.yardmaster.ingest.transaction;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * Validated rows. Immutable.
 *
 * @param batches by partition id, each in load order
 * @param byteCount the memory that the batches retain
 */
public record PartitionedRows(SortedMap<Long, Batch> batches, long byteCount) {
  public static PartitionedRows decode(WriteSchema schema, Map<Long, ColumnBatch> batches) {
    RowBuffer buffer = new RowBuffer(schema);
    batches.forEach(
        (partitionId, batch) ->
            buffer.appendRows(partitionId, BatchCodec.decode(batch, schema.getTypes())));
    return buffer.takeRows();
  }

  /** Returns the rows of all {@code parts}, in their order. */
  public static PartitionedRows concatenate(WriteSchema schema, List<PartitionedRows> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    RowBuffer buffer = new RowBuffer(schema);
    parts.forEach(part -> part.batches().forEach(buffer::appendRows));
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
    batches.forEach(
        (partitionId, batch) ->
            forEachSlice(
                batch,
                maxBytes / 8,
                slice -> {
                  if (buffer.getByteCount() >= maxBytes) {
                    parts.add(buffer.takeRows());
                  }
                  buffer.appendRows(partitionId, slice);
                }));
    parts.add(buffer.takeRows());
    return parts;
  }

  public long getRowCount() {
    return batches.values().stream().mapToLong(Batch::getRowCount).sum();
  }
}
