package io.yardmaster.ingest.transaction;

import com.google.protobuf.UnsafeByteOperations;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.protocol.ColumnBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Scatters the pages of a partition to one serialized {@link ColumnBatch} for each bucket, copying
 * each value once. The result equals the serialization of {@link BatchCodec#encode} for each
 * bucket's concatenated rows.
 *
 * <p>An <i>output</i> is the index of a bucket among those that have rows.
 */
final class BucketEncoder {
  /** Encoding so many bytes takes about 10 ms, for which all loads of a group would wait. */
  private static final long MIN_PARALLEL_BYTES = 8 << 20;

  private final List<Batch> pages;
  private final boolean isParallel;
  private final IntArrayList bucketsByOutput = new IntArrayList();
  private final ColumnEncoder.RowTargets targets;

  private BucketEncoder(PagedBatch rows, List<Integer> keyIndexes, int bucketCount) {
    pages = rows.listBatches();
    isParallel = rows.getByteCount() >= MIN_PARALLEL_BYTES;
    int[][] outputs = new int[pages.size()][];
    int[][] outputRows = new int[pages.size()][];
    int[] outputsByBucket = new int[bucketCount];
    Arrays.fill(outputsByBucket, -1);
    int[] rowCounts = new int[bucketCount];
    for (int page = 0; page < pages.size(); page++) {
      Batch pageRows = pages.get(page);
      int[] pageOutputs =
          bucketCount == 1
              ? new int[pageRows.getRowCount()]
              : BucketHash.getBuckets(pageRows.selectColumns(keyIndexes), bucketCount);
      outputRows[page] = new int[pageOutputs.length];
      for (int row = 0; row < pageOutputs.length; row++) {
        int bucket = pageOutputs[row];
        if (outputsByBucket[bucket] < 0) {
          outputsByBucket[bucket] = bucketsByOutput.size();
          bucketsByOutput.add(bucket);
        }
        pageOutputs[row] = outputsByBucket[bucket];
        outputRows[page][row] = rowCounts[pageOutputs[row]]++;
      }
      outputs[page] = pageOutputs;
    }
    targets =
        new ColumnEncoder.RowTargets(
            outputs, outputRows, Arrays.copyOf(rowCounts, bucketsByOutput.size()));
  }

  /** Returns the rows of each bucket (W7), or null for a bucket without any. */
  static @Nullable EncodedBatch[] encodeBuckets(
      PagedBatch rows, List<Integer> keyIndexes, int bucketCount) {
    return new BucketEncoder(rows, keyIndexes, bucketCount).encodeRows(bucketCount);
  }

  /** Returns all rows as one batch. */
  static EncodedBatch encodeBatch(PagedBatch rows) {
    EncodedBatch batch = encodeBuckets(rows, List.of(), 1)[0];
    return batch == null ? EncodedBatch.serializeMessage(BatchCodec.encode(rows.toBatch())) : batch;
  }

  private @Nullable EncodedBatch[] encodeRows(int bucketCount) {
    List<ColumnEncoder> columns =
        streamColumnIndexes().mapToObj(index -> new ColumnEncoder(pages, index, targets)).toList();
    int[] rowCounts = targets.rowCounts();
    int[] byteCounts = new int[rowCounts.length];
    Arrays.setAll(byteCounts, output -> WireFields.computePrefixSize(rowCounts[output]));
    columns.forEach(column -> column.reserveBytes(byteCounts));
    byte[][] buffers = new byte[rowCounts.length][];
    for (int output = 0; output < buffers.length; output++) {
      buffers[output] = new byte[byteCounts[output]];
      int _ =
          WireFields.writeInteger(
              buffers[output], 0, ColumnBatch.ROW_COUNT_FIELD_NUMBER, rowCounts[output]);
    }
    streamColumnIndexes().forEach(index -> columns.get(index).writeColumn(buffers));
    @Nullable EncodedBatch[] batches = new EncodedBatch[bucketCount];
    for (int output = 0; output < buffers.length; output++) {
      batches[bucketsByOutput.getInt(output)] =
          new EncodedBatch(UnsafeByteOperations.unsafeWrap(buffers[output]), rowCounts[output]);
    }
    return batches;
  }

  private IntStream streamColumnIndexes() {
    IntStream indexes = IntStream.range(0, pages.getFirst().getColumnCount());
    return isParallel ? indexes.parallel() : indexes;
  }
}
