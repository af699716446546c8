package io.yardmaster.resultcache.view;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.run.KeyColumn;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;

/** Finds the values of a key that have rows, over runs with different dictionaries. */
final class ValueMultiset {
  private static final int CHUNK_ROW_COUNT = 256;

  private record Source(RunSelection selection, KeyColumn key, int[] idsByRank) {}

  private final List<Source> sources = new ArrayList<>();
  private final Vector valuesById;
  private final long[] chunkRanks = new long[CHUNK_ROW_COUNT];
  private final long[] chunkRowCounts = new long[CHUNK_ROW_COUNT];

  /**
   * Exact while negative. After the first row of a base, a positive count is only a lower bound.
   */
  private final long[] rowCountsById;

  /** Has every id whose row count is not zero, possibly several times. */
  private int[] touchedIds;

  private int touchedCount;

  /** Creates an empty multiset for the group expression at {@code groupIndex}. */
  ValueMultiset(List<RunSelection> selections, int groupIndex, DataType type) {
    List<int[]> ranksBySource = new ArrayList<>();
    List<Batch> values = new ArrayList<>();
    for (RunSelection selection : selections) {
      KeyColumn key = selection.run().getKey(selection.reader().getGroupKeys().get(groupIndex));
      int[] ranks = key.listPossibleRanks(selection.ranges());
      ranksBySource.add(ranks);
      values.add(Batch.of(ranks.length, key.selectRanks(ranks)));
      sources.add(new Source(selection, key, new int[key.getCardinality()]));
    }
    KeyNumbering numbering = KeyNumbering.create(List.of(type), values);
    for (int source = 0; source < sources.size(); source++) {
      int[] ranks = ranksBySource.get(source);
      int[] ids = numbering.ids().get(source);
      int[] idsByRank = sources.get(source).idsByRank();
      for (int index = 0; index < ranks.length; index++) {
        idsByRank[ranks[index]] = ids[index];
      }
    }
    valuesById = numbering.keys().getColumn(0);
    rowCountsById = new long[valuesById.size()];
    touchedIds = new int[valuesById.size() + CHUNK_ROW_COUNT];
  }

  /** Adds selected rows of one selection. The rows of changes must precede those of all bases. */
  void addRows(int selectionIndex, int start, int end) {
    Source source = sources.get(selectionIndex);
    for (int chunkStart = start; chunkStart < end; chunkStart += CHUNK_ROW_COUNT) {
      int rowCount = Math.min(end - chunkStart, CHUNK_ROW_COUNT);
      touchedIds = IntArrays.grow(touchedIds, touchedCount + rowCount);
      source.key().readRanks(chunkStart, chunkStart + rowCount, chunkRanks);
      if (source.selection().isBase()) {
        addBaseRows(source, chunkStart, rowCount);
      } else {
        addChanges(source, chunkStart, rowCount);
      }
    }
  }

  /** Returns the number of values other than NULL that have rows, and removes all rows. */
  int countDistinctAndClear() {
    int distinctCount = 0;
    for (int index = 0; index < touchedCount; index++) {
      int id = touchedIds[index];
      distinctCount += rowCountsById[id] > 0 && !valuesById.isNull(id) ? 1 : 0;
      rowCountsById[id] = 0;
    }
    touchedCount = 0;
    return distinctCount;
  }

  private void addChanges(Source source, int start, int rowCount) {
    source.selection().run().readValues(0, start, start + rowCount, chunkRowCounts);
    for (int row = 0; row < rowCount; row++) {
      int id = source.idsByRank()[(int) chunkRanks[row]];
      touchedIds[touchedCount] = id;
      touchedCount += countZero(rowCountsById[id]);
      rowCountsById[id] += chunkRowCounts[row];
    }
  }

  /** A base's row count is positive, so it is unpacked only if changes may have retracted it. */
  private void addBaseRows(Source source, int start, int rowCount) {
    int[] idsByRank = source.idsByRank();
    int[] ids = touchedIds;
    int idCount = touchedCount;
    for (int row = 0; row < rowCount; row++) {
      int id = idsByRank[(int) chunkRanks[row]];
      long count = rowCountsById[id];
      ids[idCount] = id;
      idCount += countZero(count);
      rowCountsById[id] = count < 0 ? count + source.selection().run().getValue(0, start + row) : 1;
    }
    touchedCount = idCount;
  }

  /** Returns 1 for 0 and otherwise 0. A branch on this would be mispredicted in most rows. */
  private static int countZero(long value) {
    return Long.numberOfLeadingZeros(value) / Long.SIZE;
  }
}
