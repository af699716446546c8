package io.yardmaster.resultcache.run;

import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/**
 * A stable in-memory sort: a radix sort of the {@link KeyPrefixes} of one key after another, and
 * comparisons only where those do not decide.
 */
public final class BatchSorter {
  private static final int MIN_RADIX_ROW_COUNT = 32;

  /** Bounds the recursion into strings with a long common prefix. */
  private static final int MAX_STRING_OFFSET = 56;

  private static final int COMPARISONS_PER_CHECK = 1 << 14;

  private final Batch batch;
  private final RowOrder order;
  private final List<KeyPrefixes> keys;
  private final Runnable cancellationCheck;
  private final int[] rows;
  private int comparisonCount;

  private BatchSorter(Batch batch, List<PlanNode.Sort.Key> keys, Runnable cancellationCheck) {
    this.batch = batch;
    this.order = new RowOrder(keys);
    this.keys = keys.stream().map(key -> new KeyPrefixes(batch, key)).toList();
    this.cancellationCheck = cancellationCheck;
    this.rows = Batch.createRowRange(0, batch.getRowCount());
  }

  /** Returns the memory that {@link #sortBatch} needs besides the batch. */
  public static long getScratchBytes(int rowCount) {
    return (Integer.BYTES + 2L * Long.BYTES) * rowCount;
  }

  /** Returns the indexes of the rows of {@code batch} in the order of {@code keys}. */
  public static int[] sortBatch(
      Batch batch, List<PlanNode.Sort.Key> keys, Runnable cancellationCheck) {
    BatchSorter sorter = new BatchSorter(batch, keys, cancellationCheck);
    int rowCount = batch.getRowCount();
    sorter.sortRange(0, rowCount, 0, 0, new long[rowCount], new long[rowCount]);
    return sorter.rows;
  }

  /**
   * Sorts rows that are equal in the keys before {@code keyIndex}, and in the first {@code
   * stringOffset} bytes of that one.
   */
  private void sortRange(
      int start, int end, int keyIndex, int stringOffset, long[] prefixes, long[] indexes) {
    if (keyIndex == keys.size()) {
      return;
    }
    if (end - start < MIN_RADIX_ROW_COUNT) {
      sortByComparison(start, end);
      return;
    }
    cancellationCheck.run();
    KeyPrefixes key = keys.get(keyIndex);
    for (int position = start; position < end; position++) {
      prefixes[position] = key.getPrefix(rows[position], stringOffset);
      indexes[position] = rows[position];
    }
    LongArrays.radixSort(prefixes, indexes, start, end);
    int tieStart = start;
    for (int position = start; position < end; position++) {
      rows[position] = (int) indexes[position];
      if (position + 1 == end || prefixes[position + 1] != prefixes[position]) {
        if (key.isExact(prefixes[position])) {
          sortRange(tieStart, position + 1, keyIndex + 1, 0, prefixes, indexes);
        } else if (stringOffset < MAX_STRING_OFFSET && key.isOfLongerStrings(prefixes[position])) {
          int nextOffset = stringOffset + KeyPrefixes.STRING_PREFIX_BYTES;
          sortRange(tieStart, position + 1, keyIndex, nextOffset, prefixes, indexes);
        } else {
          sortByComparison(tieStart, position + 1);
        }
        tieStart = position + 1;
      }
    }
  }

  private void sortByComparison(int start, int end) {
    IntArrays.quickSort(rows, start, end, this::compareRows);
  }

  private int compareRows(int left, int right) {
    if (++comparisonCount % COMPARISONS_PER_CHECK == 0) {
      cancellationCheck.run();
    }
    int comparison = order.compareRows(batch, left, batch, right);
    return comparison != 0 ? comparison : Integer.compare(left, right);
  }
}
