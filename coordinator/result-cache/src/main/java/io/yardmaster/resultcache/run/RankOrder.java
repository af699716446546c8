package io.yardmaster.resultcache.run;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;

/**
 * Orders rows by dictionary-encoded keys. The ranks of several keys share one integer, so most
 * comparisons read one array. Values that are equal and differ in bits, as -0 and 0 do, tie.
 */
final class RankOrder {
  /** The most significant first; at least one. Each has an element for each row. */
  private final long[][] words;

  /** The column of each of {@code sortKeys} is an index of {@code encoders}. */
  RankOrder(List<DictionaryEncoder> encoders, List<PlanNode.Sort.Key> sortKeys, int rowCount) {
    List<long[]> allWords = new ArrayList<>(List.of(new long[rowCount]));
    int usedBitCount = 0;
    for (PlanNode.Sort.Key key : sortKeys) {
      DictionaryEncoder encoder = encoders.get(key.getColumn());
      int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(encoder.getCardinality() - 1);
      if (usedBitCount + bitCount >= Long.SIZE) {
        allWords.add(new long[rowCount]);
        usedBitCount = 0;
      }
      encoder.appendPositions(allWords.getLast(), bitCount, key);
      usedBitCount += bitCount;
    }
    words = allWords.toArray(long[][]::new);
  }

  int compareRows(int left, int right) {
    for (long[] word : words) {
      if (word[left] != word[right]) {
        return word[left] < word[right] ? -1 : 1;
      }
    }
    return 0;
  }

  /**
   * Returns all rows in this order, in which ties keep theirs. They form consecutive lists of
   * {@code rowCounts}. The time is linear if each list is sorted, and their sizes fall
   * geometrically.
   */
  int[] mergeLists(int[] rowCounts) {
    int[] merged = IntArrays.EMPTY_ARRAY;
    int end = words[0].length;
    for (int index = rowCounts.length - 1; index >= 0; index--) {
      int start = end - rowCounts[index];
      int[] rows = Batch.createRowRange(start, end);
      if (!isSorted(start, end)) {
        IntArrays.mergeSort(rows, this::compareRows);
      }
      merged = merged.length == 0 ? rows : mergeRows(rows, merged);
      end = start;
    }
    return merged;
  }

  private boolean isSorted(int start, int end) {
    for (int row = start + 1; row < end; row++) {
      if (compareRows(row - 1, row) > 0) {
        return false;
      }
    }
    return true;
  }

  private int[] mergeRows(int[] left, int[] right) {
    int[] output = new int[left.length + right.length];
    int leftIndex = 0;
    int count = 0;
    for (int rightRow : right) {
      while (leftIndex < left.length && compareRows(left[leftIndex], rightRow) <= 0) {
        output[count++] = left[leftIndex++];
      }
      output[count++] = rightRow;
    }
    System.arraycopy(left, leftIndex, output, count, left.length - leftIndex);
    return output;
  }
}
