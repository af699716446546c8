package io.yardmaster.ingest.transaction;

import com.google.protobuf.UnsafeByteOperations;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.LittleEndian;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ColumnVector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Scatters the pages of a partition to one {@link ColumnBatch} for each bucket, copying each value
 * once. The result equals that of {@link BatchCodec#encode} for each bucket's concatenated rows.
 *
 * <p>An <i>output</i> is the index of a bucket among those that have rows.
 */
final class BucketEncoder {
  /** Encoding so many bytes takes about 10 ms, for which all loads of a group would wait. */
  private static final long MIN_PARALLEL_BYTES = 4 << 20;

  private final List<Batch> pages;

  /** By page and row: the row's output. */
  private final int[][] outputs;

  /** By page and row: the row's index within its output. */
  private final int[][] outputRows;

  private final IntArrayList bucketsByOutput = new IntArrayList();
  private final int[] rowCounts;

  private BucketEncoder(List<Batch> pages, List<Integer> keyIndexes, int bucketCount) {
    this.pages = pages;
    outputs = new int[pages.size()][];
    outputRows = new int[pages.size()][];
    int[] outputsByBucket = new int[bucketCount];
    Arrays.fill(outputsByBucket, -1);
    int[] counts = new int[bucketCount];
    for (int page = 0; page < pages.size(); page++) {
      Batch rows = pages.get(page);
      int[] targets =
          bucketCount == 1
              ? new int[rows.getRowCount()]
              : BucketHash.getBuckets(rows.selectColumns(keyIndexes), bucketCount);
      int[] targetRows = new int[targets.length];
      for (int row = 0; row < targets.length; row++) {
        int bucket = targets[row];
        if (outputsByBucket[bucket] < 0) {
          outputsByBucket[bucket] = bucketsByOutput.size();
          bucketsByOutput.add(bucket);
        }
        targets[row] = outputsByBucket[bucket];
        targetRows[row] = counts[targets[row]]++;
      }
      outputs[page] = targets;
      outputRows[page] = targetRows;
    }
    rowCounts = Arrays.copyOf(counts, bucketsByOutput.size());
  }

  /** Returns the rows of each bucket (W7), or null for a bucket without any. */
  static @Nullable ColumnBatch[] encodeBuckets(
      PagedBatch rows, List<Integer> keyIndexes, int bucketCount) {
    return new BucketEncoder(rows.listBatches(), keyIndexes, bucketCount)
        .encodeRows(bucketCount, rows.getByteCount() >= MIN_PARALLEL_BYTES);
  }

  /** Returns all rows as one batch. */
  static ColumnBatch encodeBatch(PagedBatch rows) {
    ColumnBatch batch = encodeBuckets(rows, List.of(), 1)[0];
    return batch == null ? BatchCodec.encode(rows.toBatch()) : batch;
  }

  private @Nullable ColumnBatch[] encodeRows(int bucketCount, boolean isParallel) {
    IntStream indexes = IntStream.range(0, pages.getFirst().getColumnCount());
    List<ColumnVector[]> columns =
        (isParallel ? indexes.parallel() : indexes).mapToObj(this::encodeColumn).toList();
    @Nullable ColumnBatch[] batches = new ColumnBatch[bucketCount];
    for (int output = 0; output < rowCounts.length; output++) {
      ColumnBatch.Builder builder = ColumnBatch.newBuilder().setRowCount(rowCounts[output]);
      for (ColumnVector[] column : columns) {
        builder.addColumns(column[output]);
      }
      ColumnBatch batch = builder.build();
      // Protobuf keeps a computed size, which saves the event loop a walk over all columns.
      int _ = batch.getSerializedSize();
      batches[bucketsByOutput.getInt(output)] = batch;
    }
    return batches;
  }

  /** Returns the column of each output. */
  private ColumnVector[] encodeColumn(int index) {
    DataType type = pages.getFirst().getColumn(index).getType();
    int width = Types.getEncodedWidth(type);
    boolean isString = Types.isString(type);
    int[] byteCounts = new int[rowCounts.length];
    for (int page = 0; isString && page < pages.size(); page++) {
      addLengths(pages.get(page).getColumn(index), outputs[page], byteCounts);
    }
    byte[][] values = new byte[rowCounts.length][];
    byte[][] offsets = new byte[rowCounts.length][];
    byte[][] validities = new byte[rowCounts.length][];
    for (int output = 0; output < rowCounts.length; output++) {
      values[output] = new byte[isString ? byteCounts[output] : rowCounts[output] * width];
      if (isString) {
        offsets[output] = new byte[(rowCounts[output] + 1) * Integer.BYTES];
      }
    }
    int[] ends = new int[rowCounts.length];
    for (int page = 0; page < pages.size(); page++) {
      Vector column = pages.get(page).getColumn(index);
      if (isString) {
        scatterStrings(column, outputs[page], outputRows[page], values, offsets, ends);
      } else if (width > Long.BYTES || type.getKind() == TypeKind.FLOAT) {
        scatterConvertedSlots(column, outputs[page], outputRows[page], values, width);
      } else {
        scatterSlots(column.getSlots(), outputs[page], outputRows[page], values, width);
      }
      if (column.mayHaveNulls()) {
        scatterNulls(column, outputs[page], outputRows[page], validities);
      }
    }
    ColumnVector[] vectors = new ColumnVector[rowCounts.length];
    for (int output = 0; output < rowCounts.length; output++) {
      ColumnVector.Builder encoded =
          ColumnVector.newBuilder().setValues(UnsafeByteOperations.unsafeWrap(values[output]));
      if (isString) {
        encoded.setOffsets(UnsafeByteOperations.unsafeWrap(offsets[output]));
      }
      if (validities[output] != null) {
        encoded.setValidity(UnsafeByteOperations.unsafeWrap(validities[output]));
      }
      vectors[output] = encoded.build();
    }
    return vectors;
  }

  private static void addLengths(Vector strings, int[] targets, int[] byteCounts) {
    for (int row = 0; row < targets.length; row++) {
      byteCounts[targets[row]] += strings.getStringLength(row);
    }
  }

  private static void scatterStrings(
      Vector strings,
      int[] targets,
      int[] targetRows,
      byte[][] values,
      byte[][] offsets,
      int[] ends) {
    byte[] source = strings.getStringBytes();
    for (int row = 0; row < targets.length; row++) {
      int output = targets[row];
      int length = strings.getStringLength(row);
      copyBytes(source, strings.getStringOffset(row), values[output], ends[output], length);
      ends[output] += length;
      LittleEndian.write(
          offsets[output], (targetRows[row] + 1) * Integer.BYTES, Integer.BYTES, ends[output]);
    }
  }

  /** May overwrite later bytes of {@code target}: two words cost less than an exact copy. */
  private static void copyBytes(
      byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
    int shortLength = 2 * Long.BYTES;
    if (length > shortLength
        || sourceOffset > source.length - shortLength
        || targetOffset > target.length - shortLength) {
      System.arraycopy(source, sourceOffset, target, targetOffset, length);
      return;
    }
    for (int index = 0; index < shortLength; index += Long.BYTES) {
      LittleEndian.write(
          target,
          targetOffset + index,
          Long.BYTES,
          LittleEndian.readLong(source, sourceOffset + index));
    }
  }

  private static void scatterSlots(
      long[] slots, int[] targets, int[] targetRows, byte[][] values, int width) {
    for (int row = 0; row < targets.length; row++) {
      LittleEndian.write(values[targets[row]], targetRows[row] * width, width, slots[row]);
    }
  }

  /** For FLOAT and 128-bit DECIMAL, whose encoding is not a part of their slot. */
  private static void scatterConvertedSlots(
      Vector column, int[] targets, int[] targetRows, byte[][] values, int width) {
    for (int row = 0; row < targets.length; row++) {
      byte[] target = values[targets[row]];
      int offset = targetRows[row] * width;
      if (width == Float.BYTES) {
        LittleEndian.write(
            target, offset, width, Float.floatToIntBits((float) column.getDouble(row)));
      } else {
        LittleEndian.write(target, offset, Long.BYTES, column.getLong(row));
        LittleEndian.write(target, offset + Long.BYTES, Long.BYTES, column.getHighWord(row));
      }
    }
  }

  private void scatterNulls(Vector column, int[] targets, int[] targetRows, byte[][] validities) {
    for (int row = 0; row < targets.length; row++) {
      if (column.isNull(row)) {
        int output = targets[row];
        if (validities[output] == null) {
          validities[output] = createValidity(rowCounts[output]);
        }
        validities[output][targetRows[row] >>> 3] ^= (byte) (1 << (targetRows[row] & 7));
      }
    }
  }

  /** Returns the bitmap of {@code rowCount} rows that all have a value. */
  private static byte[] createValidity(int rowCount) {
    byte[] validity = new byte[Math.ceilDiv(rowCount, Byte.SIZE)];
    Arrays.fill(validity, (byte) -1);
    validity[validity.length - 1] = (byte) (0xFF >>> (-rowCount & 7));
    return validity;
  }
}
