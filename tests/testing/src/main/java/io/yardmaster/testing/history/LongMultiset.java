package io.yardmaster.testing.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongList;

/** A min-heap with lazy deletion, which takes 8 bytes per value. Not thread-safe. */
final class LongMultiset {
  private final LongHeapPriorityQueue addedValues = new LongHeapPriorityQueue();
  private final LongHeapPriorityQueue removedValues = new LongHeapPriorityQueue();

  /** Adds ({@code sign} 1) or removes (-1) one occurrence of {@code value}. */
  void applyChange(long value, int sign) {
    (sign > 0 ? addedValues : removedValues).enqueue(value);
  }

  /** Returns up to {@code count} values, ascending. Each removed value must have been added. */
  LongList listSmallest(int count) {
    LongList values = new LongArrayList();
    while (values.size() < count && !addedValues.isEmpty()) {
      long value = addedValues.dequeueLong();
      if (!removedValues.isEmpty() && removedValues.firstLong() == value) {
        removedValues.dequeueLong();
      } else {
        values.add(value);
      }
    }
    values.forEach((long value) -> addedValues.enqueue(value));
    return values;
  }
}
