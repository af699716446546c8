package io.yardmaster.resultcache.view;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.run.KeyColumn;
import io.yardmaster.resultcache.run.KeyNumbering;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Finds the values of a key that have rows, over runs with different dictionaries. */
final class ValueMultiset {
  private static final int CHUNK_ROW_COUNT = 256;

  private record Source(RunSelection selection, KeyColumn key, int[] idsByRank) {}

  private final List<Source> sources = new ArrayList<>();
  private final OptionalInt nullId;
  private final long[] chunkRanks = new long[CHUNK_ROW_COUNT];
  private final long[] chunkRowCounts = new long[CHUNK_ROW_COUNT];

  /**
   * A value is counted if its mark is {@link #currentMark}. It has the negated mark while its rows
   * so far add up to at most 0, and any other mark before its first row.
   */
  private final int[] marksById;

  /** The sum of the row counts of each value that has the negated mark. */
  private final long[] rowCountsById;

  private final IntArrayList changedIds = new IntArrayList();
  private int currentMark = 1;
  private int distinctCount;
  private int chunkCount;

  /** Creates an empty multiset for the group expression at {@code groupIndex}. */
  ValueMultiset(
      List<RunSelection> selections, int groupIndex, DataType type, WorkingMemory memory) {
    List<int[]> ranksBySource = new ArrayList<>();
    List<Batch> values = new ArrayList<>();
    for (RunSelection selection : selections) {
      KeyColumn key = selection.run().getKey(selection.reader().getGroupKeys().get(groupIndex));
      int[] ranks = key.listPossibleRanks(selection.ranges());
      memory.reserveBytes(
          selection.run().estimateWorkingBytes(ranks.length)
              + (long) Integer.BYTES * key.getCardinality());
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
    Vector valuesById = numbering.keys().getColumn(0);
    nullId =
        IntStream.range(0, valuesById.mayHaveNulls() ? valuesById.size() : 0)
            .filter(valuesById::isNull)
            .findFirst();
    marksById = new int[valuesById.size()];
    rowCountsById = new long[valuesById.size()];
  }

  /** Adds selected rows of one selection. The rows of changes must precede those of all bases. */
  void addRows(int selectionIndex, int start, int end) {
    Source source = sources.get(selectionIndex);
    for (int chunkStart = start; chunkStart < end; chunkStart += CHUNK_ROW_COUNT) {
      RequestControl.checkCurrentInLoop(chunkCount++);
      int rowCount = Math.min(end - chunkStart, CHUNK_ROW_COUNT);

      source.key().readRanks(chunkStart, chunkStart + rowCount, chunkRanks);
      if (source.selection().isBase()) {
        countChangedValues();
        addBaseRows(source, chunkStart, rowCount);
      } else {
        addChanges(source, chunkStart, rowCount);
      }
    }
  }

  /** Returns the number of values other than NULL that have rows, and removes all rows. */
  int countDistinctAndClear() {
    countChangedValues();
    boolean hasNull = nullId.isPresent() && marksById[nullId.getAsInt()] == currentMark;
    int valueCount = distinctCount - (hasNull ? 1 : 0);
    distinctCount = 0;
    currentMark++;
    return valueCount;
  }

  private void addChanges(Source source, int start, int rowCount) {
    source.selection().run().readValues(0, start, start + rowCount, chunkRowCounts);
    for (int row = 0; row < rowCount; row++) {
      int id = source.idsByRank()[(int) chunkRanks[row]];
      if (marksById[id] != -currentMark) {
        marksById[id] = -currentMark;
        rowCountsById[id] = 0;
        changedIds.add(id);
      }
      rowCountsById[id] += chunkRowCounts[row];
    }
  }

  private void countChangedValues() {
    while (!changedIds.isEmpty()) {
      countIfPositive(changedIds.popInt());
    }
  }

  /** A base's row count is positive, so it is unpacked only if changes may have retracted it. */
  private void addBaseRows(Source source, int start, int rowCount) {
    int[] idsByRank = source.idsByRank();
    int mark = currentMark;
    int newValueCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int id = idsByRank[(int) chunkRanks[row]];
      if (marksById[id] == -mark) {
        rowCountsById[id] += source.selection().run().getValue(0, start + row);
        countIfPositive(id);
      } else {
        newValueCount += Integer.signum(mark - marksById[id]); // A branch would be mispredicted.
        marksById[id] = mark;
      }
    }
    distinctCount += newValueCount;
  }

  private void countIfPositive(int id) {
    if (rowCountsById[id] > 0) {
      marksById[id] = currentMark;
      distinctCount++;
    }
  }
}
