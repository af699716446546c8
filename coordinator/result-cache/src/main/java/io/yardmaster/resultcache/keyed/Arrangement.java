package io.yardmaster.resultcache.keyed;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows of one version of one partition, indexed by a key column. They are the sum of runs of
 * geometrically falling sizes, so successive versions share nearly all their memory. Immutable.
 *
 * @param layout the columns that every run has
 */
public record Arrangement(KeyedColumns layout, long version, List<HashRun> runs) {
  /** A run is merged with the later ones once it has at most this many times their size. */
  private static final int RUN_SIZE_RATIO = 4;

  /** {@link #mergeSmallRuns} takes a few milliseconds. */
  private static final int MAX_SMALL_MERGE_BYTES = 2 << 20;

  /**
   * Returns the rows at {@code newVersion}, which may be an earlier one.
   *
   * @param deltas lead to that version, and have the columns of {@code newLayout}, a subset
   */
  public Arrangement applyDeltas(long newVersion, KeyedColumns newLayout, List<Delta> deltas) {
    return addRows(newVersion, newLayout, WeightedRows.sumDeltas(deltas, newLayout.getTypes()));
  }

  /** Reads what {@link #encodeChunks} returned for the same layout in the same release. */
  public static Arrangement decodeChunks(
      KeyedColumns layout, long version, Iterator<ByteBuffer> chunks) {
    List<HashRun> runs = new ArrayList<>();
    while (chunks.hasNext()) {
      runs.add(HashRun.decodeChunks(layout, chunks));
    }
    return new Arrangement(layout, version, List.copyOf(runs));
  }

  /**
   * Returns the rows in chunks of mostly under 1 MiB, which are encoded on access and have no
   * checksum. Requires that no run has more columns than {@link #layout}.
   */
  public Iterable<byte[]> encodeChunks() {
    checkState(
        runs.stream().allMatch(run -> run.getLayout().equals(layout)),
        "A run of version=%s has other columns than its arrangement",
        version);
    return Iterables.concat(Lists.transform(runs, HashRun::encodeChunks));
  }

  public Arrangement mergeSmallRuns() {
    List<HashRun> dueRuns = findDueRuns(MAX_SMALL_MERGE_BYTES);
    if (dueRuns.isEmpty()) {
      return this;
    }
    // MAX_SMALL_MERGE_BYTES already bounds its memory.
    HashRun.Merge merge =
        new HashRun.Merge(layout, dueRuns, new MemoryPool("smallMergeBytes", Long.MAX_VALUE));
    IntStream.range(0, merge.getStepCount()).forEach(merge::runStep);
    return replaceRuns(dueRuns, merge.finishRun());
  }

  /** Returns the runs of the largest merge that is due and too long for {@link #mergeSmallRuns}. */
  public List<HashRun> findLargeMerge() {
    // A small merge may replace the last runs meanwhile.
    int end = runs.size();
    while (end > 0
        && HashRun.estimateWorkingBytes(runs.subList(end - 1, runs.size()))
            <= MAX_SMALL_MERGE_BYTES) {
      end--;
    }
    return new Arrangement(layout, version, runs.subList(0, end)).findDueRuns(Long.MAX_VALUE);
  }

  /** Has no effect unless this version has all of {@code originals}. */
  public Arrangement replaceRuns(List<HashRun> originals, HashRun merged) {
    int start = Collections.indexOfSubList(runs, originals);
    if (start < 0) {
      return this;
    }
    List<HashRun> newRuns = new ArrayList<>(runs);
    newRuns.subList(start, start + originals.size()).clear();
    newRuns.add(start, merged);
    return new Arrangement(layout, version, List.copyOf(newRuns));
  }

  public long getRetainedBytes() {
    return runs.stream().mapToLong(HashRun::getRetainedBytes).sum();
  }

  long countStoredRows() {
    return HashRun.countRows(runs);
  }

  long estimateWorkingBytes() {
    return HashRun.estimateWorkingBytes(runs);
  }

  long estimateKeyCount() {
    return runs.stream().mapToLong(HashRun::estimateKeyCount).max().orElse(0);
  }

  Arrangement addRows(long newVersion, KeyedColumns newLayout, Batch weightedRows) {
    List<HashRun> newRuns = new ArrayList<>(runs);
    if (weightedRows.getRowCount() > 0) {
      newRuns.add(HashRun.ofWeightedRows(newLayout, weightedRows));
    }
    return new Arrangement(newLayout, newVersion, List.copyOf(newRuns));
  }

  /** Adds the rows of {@code keys} in each run to {@code output}. */
  void readKeys(KeySet keys, RowCollector output) {
    for (HashRun run : runs) {
      run.readKeys(keys, output);
    }
  }

  /** Returns the weighted rows in which {@code column} exceeds {@code maxValue}. */
  Batch readRowsAbove(Column column, long maxValue, KeyedColumns selected, ReadLimit limit) {
    RowCollector rows = new RowCollector(selected, limit);
    runs.forEach(run -> run.readRowsAbove(column, maxValue, rows));
    return rows.sumRows();
  }

  private List<HashRun> findDueRuns(long maxBytes) {
    for (int start = 0; start < runs.size() - 1; start++) {
      long laterBytes = HashRun.estimateWorkingBytes(runs.subList(start + 1, runs.size()));
      long runBytes = HashRun.estimateWorkingBytes(runs.subList(start, start + 1));
      if (runBytes <= RUN_SIZE_RATIO * laterBytes && runBytes + laterBytes <= maxBytes) {
        return runs.subList(start, runs.size());
      }
    }
    return List.of();
  }
}
