package io.yardmaster.resultcache.run;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import java.util.Arrays;

/** Merges ascending lists of distinct values, which are consecutive ranges of one vector. */
final class DictionaryMerger {
  private final Vector values;

  /** For each row of {@link #values}, itself or an earlier row with an equal value. */
  private final int[] equalRows;

  /** The row of each distinct value so far, in ascending order. */
  private int[] mergedRows = {};

  private int mergedStart;

  DictionaryMerger(Vector values) {
    this.values = values;
    equalRows = Batch.createRowRange(0, values.size());
    mergedStart = values.size();
  }

  /** Adds the list of {@code valueCount} values that precedes those that were added so far. */
  void addPrecedingList(int valueCount) {
    int end = mergedStart;
    mergedStart -= valueCount;
    int[] output = new int[valueCount + mergedRows.length];
    int outputCount = 0;
    int row = mergedStart;
    for (int mergedRow : mergedRows) {
      int comparison = 1;
      while (row < end && (comparison = compareRows(row, mergedRow)) < 0) {
        output[outputCount++] = row++;
      }
      if (comparison == 0) {
        equalRows[mergedRow] = row;
      } else {
        output[outputCount++] = mergedRow;
      }
    }
    while (row < end) {
      output[outputCount++] = row++;
    }
    mergedRows = Arrays.copyOf(output, outputCount);
  }

  /** Returns the encoding of all values, once all lists have been added. */
  DictionaryEncoder finish() {
    int[] ranks = new int[values.size()];
    for (int rank = 0; rank < mergedRows.length; rank++) {
      ranks[mergedRows[rank]] = rank;
    }
    for (int row = 0; row < ranks.length; row++) {
      ranks[row] = ranks[equalRows[row]];
    }
    return new DictionaryEncoder(values.select(mergedRows, mergedRows.length), ranks);
  }

  private int compareRows(int leftRow, int rightRow) {
    return values.isNull(leftRow) || values.isNull(rightRow)
        ? Boolean.compare(values.isNull(rightRow), values.isNull(leftRow))
        : values.compareValues(leftRow, values, rightRow);
  }
}
