package io.yardmaster.ingest.transaction;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import java.util.Map;
import java.util.SortedMap;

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

  public long getRowCount() {
    return batches.values().stream().mapToLong(Batch::getRowCount).sum();
  }
}
