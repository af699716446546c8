package io.yardmaster.ingest;

import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.protocol.ColumnBatch;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;

/**
 * Sorts the chunks of one load by partition or by tablet, in a temporary file. Rows keep their
 * order within a tablet. Not thread-safe.
 *
 * <p>A node keeps a run in its heap for each chunk and tablet. Chunks that each touch all tablets
 * of a large table would leave millions of runs with a row or two.
 */
final class SpilledRows implements AutoCloseable {
  private static final long MAX_FILE_BYTES = 1 << 30;
  private static final int MAX_EXTENT_COUNT = 1 << 18;
  private static final int HEAP_BYTES_PER_EXTENT = 32;

  private record SortKey(long partitionId, int bucket) {}

  private final SpillFile file;
  private final WriteSchema schema;
  private final List<Integer> distributionIndexes;
  private final LongToIntFunction bucketCounts;
  private final SortedMap<SortKey, List<SpillFile.Extent>> extentsBySortKey =
      new TreeMap<>(
          Comparator.comparingLong(SortKey::partitionId).thenComparingInt(SortKey::bucket));
  private long fileBytes;
  private long extentCount;

  /** {@code bucketCounts} is by partition id. A count of 1 sorts only by partition. */
  SpilledRows(SpillFile file, WriteSchema schema, LongToIntFunction bucketCounts) {
    this.file = file;
    this.bucketCounts = bucketCounts;
    this.schema = schema;
    distributionIndexes = schema.findColumnIndexes(schema.distributionColumnIds());
  }

  /**
   * Returns false, and adds no row, if the file cannot grow. Throws instead if it has no rows yet.
   */
  boolean tryAppendChunk(PartitionedRows chunk) {
    Map<SortKey, SpillFile.Extent> extents = new HashMap<>();
    try {
      chunk.batches().forEach((partitionId, rows) -> writeRows(partitionId, rows, extents));
    } catch (YardmasterException e) {
      if (extentCount > 0) {
        return false;
      }
      throw new YardmasterException(
          ErrorCode.OVERLOADED,
          "The load writes so many tablets that it must be sorted in query_spill_directory, which has no space: "
              + e.getMessage(),
          e);
    }
    extents.forEach(
        (key, extent) -> {
          extentsBySortKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(extent);
          fileBytes += extent.length();
          extentCount++;
        });
    return true;
  }

  private void writeRows(long partitionId, Batch rows, Map<SortKey, SpillFile.Extent> extents) {
    int bucketCount = distributionIndexes.isEmpty() ? 1 : bucketCounts.applyAsInt(partitionId);
    int[] buckets =
        bucketCount == 1
            ? new int[rows.getRowCount()]
            : BucketHash.getBuckets(rows.selectColumns(distributionIndexes), bucketCount);
    int[][] rowsByBucket = BucketHash.groupRows(buckets, bucketCount);
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int[] indexes = rowsByBucket[bucket];
      if (indexes.length > 0) {
        extents.put(
            new SortKey(partitionId, bucket),
            file.appendBytes(
                BatchCodec.encode(rows.retainRows(indexes, indexes.length)).toByteArray()));
      }
    }
  }

  boolean isFull() {
    return fileBytes >= MAX_FILE_BYTES || extentCount >= MAX_EXTENT_COUNT;
  }

  long getHeapBytes() {
    return HEAP_BYTES_PER_EXTENT * extentCount;
  }

  /** Passes all rows to {@code consumer} in sorted order, in chunks of about {@code chunkBytes}. */
  void readChunks(LongSupplier chunkBytes, Consumer<PartitionedRows> consumer) {
    RowBuffer buffer = new RowBuffer(schema);
    readRows(
        (partitionId, batch) ->
            PartitionedRows.forEachSlice(
                batch,
                LoadMemory.MIN_CHUNK_BYTES,
                slice -> {
                  buffer.appendRows(partitionId, slice);
                  if (buffer.getByteCount() >= chunkBytes.getAsLong()) {
                    consumer.accept(buffer.takeRows());
                  }
                }));
    if (buffer.getByteCount() > 0) {
      consumer.accept(buffer.takeRows());
    }
  }

  /** Passes all rows to {@code consumer} with their partition id, in sorted order. */
  void readRows(BiConsumer<Long, Batch> consumer) {
    extentsBySortKey.forEach(
        (key, extents) ->
            extents.forEach(extent -> consumer.accept(key.partitionId(), readBatch(extent))));
  }

  @Override
  public void close() {
    file.close();
  }

  private Batch readBatch(SpillFile.Extent extent) {
    try {
      return BatchCodec.decode(ColumnBatch.parseFrom(file.readBytes(extent)), schema.getTypes());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
