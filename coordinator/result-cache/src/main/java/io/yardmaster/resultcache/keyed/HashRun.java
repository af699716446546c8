package io.yardmaster.resultcache.keyed;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.run.PackedRowList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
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
  private final HashSegment[] segments;
  private final int prefixShift;
  private final long rowCount;
  private final long stringBytes;
  private final long retainedBytes;

  private HashRun(KeyedColumns layout, List<HashSegment> segments) {
    this.layout = layout;
    this.segments = segments.toArray(HashSegment[]::new);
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
      try (ReadLimit limit = new ReadLimit(MAX_MERGED_SEGMENT_ROW_COUNT, memory)) {
        RowCollector rows = new RowCollector(layout, limit);
        runs.forEach(run -> run.readKeys(KeySet.ofPrefix(step, prefixBits), rows));
        segments.set(step, new HashSegment(rows.sumChanges(), layout.keyIndex(), prefixBits));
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
    return new HashRun(layout, segments);
  }

  /** Returns the segment count, and then the segments, each of which is encoded on access. */
  Iterable<byte[]> encodeChunks() {
    return Iterables.concat(
        List.of(Ints.toByteArray(segments.length)),
        Lists.transform(
            Arrays.asList(segments),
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
    return Arrays.stream(segments)
        .mapToLong(segment -> WeightedRows.computeChecksum(segment.readAllRows(indexes)))
        .sum();
  }

  long estimateKeyCount() {
    return Arrays.stream(segments).mapToLong(HashSegment::getUsedSlotCount).sum();
  }

  /** Adds the rows of {@code keys} to {@code output}. */
  void readKeys(KeySet keys, RowCollector output) {
    LongArrayList hashes = keys.hashes();
    if (hashes != null) {
      PackedRowList rows = findRows(hashes, output.getLimit());
      if (rows.size() > 0) {
        output.addStoredRows(rows, findIndexes(output.getLayout()));
      }
      return;
    }
    for (long prefix = keys.low() >>> prefixShift;
        prefix <= keys.high() >>> prefixShift;
        prefix++) {
      HashSegment segment = segments[(int) prefix];
      long low = Math.max(keys.low(), prefix << prefixShift);
      long high = Math.min(keys.high(), ((prefix + 1) << prefixShift) - 1);
      addRows(segment, segment.findRange(low, high, output.getLimit()), output);
    }
  }

  /** Like {@link #readKeys}, for the rows in which {@code column} exceeds {@code maxValue}. */
  void readRowsAbove(Column column, long maxValue, RowCollector output) {
    int columnIndex = findIndex(column);
    for (HashSegment segment : segments) {
      addRows(segment, segment.findRowsAbove(columnIndex, maxValue, output.getLimit()), output);
    }
  }

  /**
   * A segment mostly has one of the keys or none. So each loop covers all segments, and has
   * independent reads, whose cache misses the processor overlaps.
   */
  private PackedRowList findRows(LongArrayList hashes, ReadLimit limit) {
    long[] possibleHashes = new long[hashes.size()];
    int keyCount = 0;
    for (int index = 0; index < possibleHashes.length; index++) {
      long hash = hashes.getLong(index);
      possibleHashes[keyCount] = hash;
      keyCount += getSegment(hash).mayContain(hash) ? 1 : 0;
    }
    if (keyCount == 0) {
      return new PackedRowList(0);
    }
    int[] starts = new int[keyCount];
    int[] ends = new int[keyCount];
    long candidateCount = 0;
    for (int key = 0; key < keyCount; key++) {
      HashSegment segment = getSegment(possibleHashes[key]);
      starts[key] = segment.getSlotStart(possibleHashes[key]);
      ends[key] = segment.getSlotEnd(possibleHashes[key]);
      candidateCount += ends[key] - starts[key];
    }
    limit.addRows(Ints.saturatedCast(candidateCount));

    PackedRowList rows = new PackedRowList((int) candidateCount);
    long[] expectedHashes = new long[(int) candidateCount];
    for (int key = 0; key < keyCount; key++) {
      long hash = possibleHashes[key];
      int firstIndex = rows.size();
      rows.addRange(getSegment(hash).getPackedRows(), starts[key], ends[key]);
      Arrays.fill(expectedHashes, firstIndex, rows.size(), hash);
    }
    DataType keyType = layout.getKey().getType();
    if (Types.isString(keyType)) {
      limit.reserveStrings(rows.sumStringLengths(layout.keyIndex()));
    }
    VectorBuilder keys = new VectorBuilder(keyType, rows.size());
    rows.appendColumn(layout.keyIndex(), keys);
    rows.retainMatches(KeySet.computeHashes(keys.build()), expectedHashes);
    return rows;
  }

  private HashSegment getSegment(long hash) {
    return segments[(int) (hash >>> prefixShift)];
  }

  private void addRows(HashSegment segment, IntArrayList rows, RowCollector output) {
    if (!rows.isEmpty()) {
      output.addBatch(segment.readRows(rows, findIndexes(output.getLayout())));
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
