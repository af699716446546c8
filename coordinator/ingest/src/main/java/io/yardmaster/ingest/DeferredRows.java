package io.yardmaster.ingest;

import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Sorts the chunks of one load by partition, in a temporary file. Rows keep their order within a
 * partition. Not thread-safe.
 *
 * <p>A node keeps a run in its heap for each chunk and tablet. Chunks that each touch all tablets
 * of a large table would leave millions of runs with a row or two.
 */
final class DeferredRows implements AutoCloseable {
  private static final long MAX_FILE_BYTES = 1 << 30;
  private static final int MAX_EXTENT_COUNT = 1 << 18;
  private static final int HEAP_BYTES_PER_EXTENT = 32;

  private final SpillFile file;
  private final List<DataType> types;
  private final SortedMap<Long, List<SpillFile.Extent>> extentsByPartitionId = new TreeMap<>();
  private long fileBytes;
  private long extentCount;

  DeferredRows(SpillFile file, List<DataType> types) {
    this.file = file;
    this.types = types;
  }

  void appendChunk(PartitionedRows chunk) {
    chunk
        .batches()
        .forEach(
            (partitionId, rows) -> {
              SpillFile.Extent extent = file.appendBytes(BatchCodec.encode(rows).toByteArray());
              extentsByPartitionId.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(extent);
              fileBytes += extent.length();
              extentCount++;
            });
  }

  boolean isFull() {
    return fileBytes >= MAX_FILE_BYTES || extentCount >= MAX_EXTENT_COUNT;
  }

  long getHeapBytes() {
    return HEAP_BYTES_PER_EXTENT * extentCount;
  }

  /** Passes all rows to {@code consumer} with their partition id, one partition after the other. */
  void readRows(BiConsumer<Long, Batch> consumer) {
    extentsByPartitionId.forEach(
        (partitionId, extents) ->
            extents.forEach(extent -> consumer.accept(partitionId, readBatch(extent))));
  }

  @Override
  public void close() {
    file.close();
  }

  private Batch readBatch(SpillFile.Extent extent) {
    try {
      return BatchCodec.decode(ColumnBatch.parseFrom(file.readBytes(extent)), types);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
