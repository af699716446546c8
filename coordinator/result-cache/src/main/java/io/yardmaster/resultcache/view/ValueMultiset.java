package io.yardmaster.resultcache.view;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.run.KeyColumn;
import io.yardmaster.resultcache.run.RowRanges;
import io.yardmaster.resultcache.run.SortedRun;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Adds up the row counts of each value of a key, over runs with different dictionaries. */
final class ValueMultiset {
  private static final int CHUNK_ROW_COUNT = 256;
  private static final int NULL_ID = 0;

  private record Source(SortedRun run, KeyColumn key, int[] idsByRank, boolean isOnlyRun) {}

  private final KeyTable valueIds;
  private final List<Source> sources = new ArrayList<>();
  private final long[] chunkRanks = new long[CHUNK_ROW_COUNT];
  private final long[] chunkRowCounts = new long[CHUNK_ROW_COUNT];

  /** Has every id whose row count is not zero, possibly several times. */
  private final IntArrayList touchedIds = new IntArrayList();

  private long[] rowCountsById = {};

  ValueMultiset(DataType type) {
    valueIds = new KeyTable(List.of(type));
    var _ = valueIds.addKeys(Batch.of(1, Vector.of(type, (Object) null)));
  }

  /**
   * Assigns the next run index to {@code run}, of which only {@code ranges} will be added.
   *
   * @param isOnlyRun whether no other run can retract its rows, so that their counts are irrelevant
   */
  void addRun(SortedRun run, int keyIndex, RowRanges ranges, boolean isOnlyRun) {
    KeyColumn key = run.getKey(keyIndex);
    int[] ranks = key.listPossibleRanks(ranges);
    int[] ids = valueIds.addKeys(Batch.of(ranks.length, key.selectRanks(ranks)));
    int[] idsByRank = new int[key.getCardinality()];
    for (int index = 0; index < ranks.length; index++) {
      idsByRank[ranks[index]] = ids[index];
    }
    sources.add(new Source(run, key, idsByRank, isOnlyRun));
    rowCountsById = LongArrays.grow(rowCountsById, valueIds.size());
  }

  void addRows(int runIndex, int start, int end) {
    Source source = sources.get(runIndex);
    for (int chunkStart = start; chunkStart < end; chunkStart += CHUNK_ROW_COUNT) {
      int chunkEnd = Math.min(end, chunkStart + CHUNK_ROW_COUNT);
      source.key().readRanks(chunkStart, chunkEnd, chunkRanks);
      if (source.isOnlyRun()) {
        Arrays.fill(chunkRowCounts, 0, chunkEnd - chunkStart, 1);
      } else {
        source.run().readValues(0, chunkStart, chunkEnd, chunkRowCounts);
      }
      addChunk(source.idsByRank(), chunkEnd - chunkStart);
    }
  }

  /** Returns the number of values other than NULL that have rows, and removes all rows. */
  int countDistinctAndClear() {
    int distinctCount = 0;
    while (!touchedIds.isEmpty()) {
      int id = touchedIds.popInt();
      distinctCount += rowCountsById[id] > 0 && id != NULL_ID ? 1 : 0;
      rowCountsById[id] = 0;
    }
    return distinctCount;
  }

  private void addChunk(int[] idsByRank, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int id = idsByRank[(int) chunkRanks[row]];
      if (rowCountsById[id] == 0) {
        touchedIds.add(id);
      }
      rowCountsById[id] += chunkRowCounts[row];
    }
  }
}
