package io.yardmaster.resultcache.keyed;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * Immutable {@link WeightedRows} in a power of two of {@link HashSegment}s. All runs order their
 * rows by the same hash, so a merge or a pass over all keys works on one small range at a time.
 */
public final class HashRun {
  /** Without the contents of its strings. */
  private static final int WORKING_BYTES_PER_ROW = 128;

  private static final int MAX_WORKING_BYTES_PER_SEGMENT = 4 << 20;

  /** Bounds the memory of a merge, whose segments are as large as their most frequent key. */
  private static final int MAX_MERGED_SEGMENT_ROW_COUNT = 1 << 21;

  private final KeyedColumns layout;
  private final List<HashSegment> segments;
  private final int prefixShift;
  private final long rowCount;
  private final long stringBytes;
  private final long retainedBytes;

  private HashRun(KeyedColumns layout, List<HashSegment> segments) {
    this.layout = layout;
    this.segments = segments;
    prefixShift = KeySet.HASH_BITS - Integer.numberOfTrailingZeros(segments.size());
    rowCount = segments.stream().mapToLong(HashSegment::getRowCount).sum();
    stringBytes = segments.stream().mapToLong(HashSegment::getStringBytes).sum();
    retainedBytes = segments.stream().mapToLong(HashSegment::getRetainedBytes).sum();
  }

  /** Returns the run that adds the rows of {@code batches}, which have no weights. */
  public static HashRun ofRows(KeyedColumns layout, List<Batch> batches) {
    return ofWeightedRows(
        layout,
        WeightedRows.appendWeights(WeightedRows.concatenateBatches(batches, layout.getTypes()), 1));
  }

  static HashRun ofWeightedRows(KeyedColumns layout, Batch rows) {
    return new HashRun(layout, List.of(new HashSegment(rows, layout.keyIndex(), 0)));
  }

  /** A merge of runs with one layout, in steps that threads may take in any order. */
  public static final class Merge {
    private final KeyedColumns layout;
    private final List<HashRun> runs;
    private final MemoryPool memory;
    private final int prefixBits;
    private final AtomicReferenceArray<HashSegment> segments;

    public Merge(KeyedColumns layout, List<HashRun> runs, MemoryPool memory) {
      this.memory = memory;
      this.layout = layout;
      this.runs = List.copyOf(runs);
      prefixBits =
          KeySet.computePrefixBits(estimateWorkingBytes(runs), MAX_WORKING_BYTES_PER_SEGMENT);
      segments = new AtomicReferenceArray<>(1 << prefixBits);
    }

    public int getStepCount() {
      return segments.length();
    }

    public void runStep(int step) {
      List<Batch> batches = new ArrayList<>();
      try (ReadLimit limit = new ReadLimit(MAX_MERGED_SEGMENT_ROW_COUNT, memory)) {
        runs.forEach(
            run -> run.readKeys(KeySet.ofPrefix(step, prefixBits), layout, limit, batches));
        Batch rows =
            WeightedRows.concatenateBatches(
                batches, WeightedRows.appendWeightType(layout.getTypes()));
        segments.set(
            step,
            new HashSegment(WeightedRows.cancelRemovals(rows), layout.keyIndex(), prefixBits));
      }
    }

    /** Requires that all steps have run. */
    public HashRun finishRun() {
      return new HashRun(
          layout, IntStream.range(0, getStepCount()).mapToObj(segments::get).toList());
    }
  }

  /** Reads the chunks of {@link #encodeChunks}, with the same {@code layout}. */
  static HashRun decodeChunks(KeyedColumns layout, Iterator<ByteBuffer> chunks) {
    List<DataType> types = WeightedRows.appendWeightType(layout.getTypes());
    List<HashSegment> segments = new ArrayList<>();
    for (int segmentCount = chunks.next().getInt(); segments.size() < segmentCount; ) {
      segments.add(new HashSegment(chunks.next(), types, layout.keyIndex()));
    }
    return new HashRun(layout, List.copyOf(segments));
  }

  /** Returns the segment count, and then the segments, each of which is encoded on access. */
  Iterable<byte[]> encodeChunks() {
    return Iterables.concat(
        List.of(Ints.toByteArray(segments.size())),
        Lists.transform(
            segments,
            segment -> {
              ByteArrayDataOutput output =
                  ByteStreams.newDataOutput(Math.toIntExact(segment.getRetainedBytes()));
              segment.writeTo(output);
              return output.toByteArray();
            }));
  }

  KeyedColumns getLayout() {
    return layout;
  }

  static long countRows(List<HashRun> runs) {
    return runs.stream().mapToLong(run -> run.rowCount).sum();
  }

  /** Returns about the size of all rows of {@code runs} once they are decoded and copied. */
  static long estimateWorkingBytes(List<HashRun> runs) {
    return runs.stream()
        .mapToLong(run -> WORKING_BYTES_PER_ROW * run.rowCount + run.stringBytes)
        .sum();
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Runs with the same net rows in the {@code selected} columns have the same sum of checksums. */
  public long computeChecksum(KeyedColumns selected) {
    int[] indexes = findIndexes(selected);
    return segments.stream()
        .mapToLong(segment -> WeightedRows.computeChecksum(segment.readAllRows(indexes)))
        .sum();
  }

  long estimateKeyCount() {
    return segments.stream().mapToLong(HashSegment::getUsedSlotCount).sum();
  }

  /**
   * Adds the weighted rows of {@code keys}, with the {@code selected} columns, to {@code output}.
   */
  void readKeys(KeySet keys, KeyedColumns selected, ReadLimit limit, List<Batch> output) {
    int[] indexes = findIndexes(selected);
    LongArrayList hashes = keys.hashes();
    int end = 0;
    for (long prefix = keys.low() >>> prefixShift;
        prefix <= keys.high() >>> prefixShift;
        prefix++) {
      HashSegment segment = segments.get((int) prefix);
      long high = Math.min(keys.high(), ((prefix + 1) << prefixShift) - 1);
      if (hashes == null) {
        long low = Math.max(keys.low(), prefix << prefixShift);
        addRows(segment, segment.findRange(low, high, limit), indexes, limit, output);
        continue;
      }
      int start = end;
      while (end < hashes.size() && hashes.getLong(end) <= high) {
        end++;
      }
      if (end > start) {
        addRows(
            segment,
            segment.findKeys(hashes.elements(), start, end, limit),
            indexes,
            limit,
            output);
      }
    }
  }

  /** Like {@link #readKeys}, for the rows in which {@code column} exceeds {@code maxValue}. */
  void readRowsAbove(
      Column column, long maxValue, KeyedColumns selected, ReadLimit limit, List<Batch> output) {
    int[] indexes = findIndexes(selected);
    int columnIndex = findIndex(column);
    for (HashSegment segment : segments) {
      addRows(segment, segment.findRowsAbove(columnIndex, maxValue, limit), indexes, limit, output);
    }
  }

  private static void addRows(
      HashSegment segment, IntArrayList rows, int[] indexes, ReadLimit limit, List<Batch> output) {
    if (!rows.isEmpty()) {
      output.add(segment.readRows(rows, indexes));
      limit.reserveStrings(output.getLast());
    }
  }

  private int[] findIndexes(KeyedColumns selected) {
    int[] indexes = new int[selected.columns().size() + 1];
    for (int index = 0; index < selected.columns().size(); index++) {
      indexes[index] = findIndex(selected.columns().get(index));
    }
    indexes[indexes.length - 1] = layout.columns().size();
    return indexes;
  }

  private int findIndex(Column column) {
    for (int index = 0; index < layout.columns().size(); index++) {
      // The ids only save the comparison of unequal messages, which reads their fields.
      Column stored = layout.columns().get(index);
      if (stored.getColumnId() == column.getColumnId() && stored.equals(column)) {
        return index;
      }
    }
    throw new IllegalArgumentException("The run has no columnId=" + column.getColumnId());
  }
}
