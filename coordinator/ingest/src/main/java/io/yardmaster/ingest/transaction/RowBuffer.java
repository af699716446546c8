package io.yardmaster.ingest.transaction;

import com.google.common.collect.Maps;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Collects rows by partition, in order. Not thread-safe, and usable on any thread. */
public final class RowBuffer {
  private final List<DataType> types;
  private final SortedMap<Long, BatchBuilder> builders = new TreeMap<>();
  private long byteCount;

  public RowBuffer(WriteSchema schema) {
    types = schema.getTypes();
  }

  public void appendRows(long partitionId, Batch rows) {
    BatchBuilder builder = builders.get(partitionId);
    if (builder == null) {
      builder = new BatchBuilder(types, rows.getRowCount());
      builders.put(partitionId, builder);
    } else {
      byteCount -= builder.getRetainedBytes();
    }
    builder.appendAll(rows);
    byteCount += builder.getRetainedBytes();
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the rows and empties the buffer. */
  public PartitionedRows takeRows() {
    PartitionedRows rows =
        new PartitionedRows(
            new TreeMap<>(Maps.transformValues(builders, BatchBuilder::build)), byteCount);
    builders.clear();
    byteCount = 0;
    return rows;
  }
}
