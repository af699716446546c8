package io.yardmaster.resultcache.run;

import io.yardmaster.engine.vector.Batch;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** A stable sort of integers, in one pass for each digit in which they can differ. */
final class RadixSort {
  private static final int MIN_ROW_COUNT = 32;

  /** The counters of a digit fit the first-level cache. */
  private static final int MAX_DIGIT_BITS = 11;

  private RadixSort() {}

  /** Returns the indexes of the first {@code count} of {@code values}, from the lowest value. */
  static int[] sortRows(long[] values, int count) {
    int[] rows = Batch.createRowRange(0, count);
    if (count < MIN_ROW_COUNT) {
      IntArrays.mergeSort(rows, (left, right) -> Long.compare(values[left], values[right]));
      return rows;
    }
    long minimum = Long.MAX_VALUE;
    for (int row = 0; row < count; row++) {
      minimum = Math.min(minimum, values[row]);
    }
    long usedBits = 0;
    for (int row = 0; row < count; row++) {
      usedBits |= values[row] - minimum;
    }
    int digitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    int mask = (1 << digitBits) - 1;
    int[] offsets = new int[mask + 2];
    int[] output = new int[count];
    int endBit = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
    for (int shift = Long.numberOfTrailingZeros(usedBits); shift < endBit; shift += digitBits) {
      Arrays.fill(offsets, 0);
      for (int row = 0; row < count; row++) {
        offsets[1 + ((int) ((values[row] - minimum) >>> shift) & mask)]++;
      }
      for (int digit = 1; digit <= mask; digit++) {
        offsets[digit] += offsets[digit - 1];
      }
      for (int row : rows) {
        output[offsets[(int) ((values[row] - minimum) >>> shift) & mask]++] = row;
      }
      int[] input = rows;
      rows = output;
      output = input;
    }
    return rows;
  }
}
