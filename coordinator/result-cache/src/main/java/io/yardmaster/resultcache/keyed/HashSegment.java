package io.yardmaster.resultcache.keyed;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.resultcache.run.PackedVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * The immutable, compressed {@link WeightedRows} of the keys with one hash prefix. They are ordered
 * by <i>slot</i>, the next bits of the hash, so one array index finds a key's rows, and creating a
 * segment needs no comparison.
 */
final class HashSegment {
  private static final int ROWS_PER_SLOT = 2;
  private static final int OVERHEAD_BYTES = 96;

  private final int rowCount;
  private final int keyColumn;
  private final int slotShift;
  private final int slotMask;
  private final int usedSlotCount;
  private final boolean hasRemovals;
  private final long stringBytes;

  /** Has a further element, the row count. */
  private final PackedVector slotStarts;

  private final List<PackedVector> columns = new ArrayList<>();

  /** The hashes of the keys of {@code rows} all have the same first {@code prefixBits}. */
  HashSegment(Batch rows, int keyColumn, int prefixBits) {
    this.keyColumn = keyColumn;
    rowCount = rows.getRowCount();
    hasRemovals = WeightedRows.hasRemovals(rows);
    stringBytes = WeightedRows.sumStringLengths(rows);
    int slotBits = KeySet.computePrefixBits(rowCount, ROWS_PER_SLOT);
    slotShift = KeySet.HASH_BITS - prefixBits - slotBits;
    slotMask = (1 << slotBits) - 1;
    long[] hashes = KeySet.computeHashes(rows.getColumn(keyColumn));
    long[] starts = new long[slotMask + 2];
    int slotCount = 0;
    for (long hash : hashes) {
      slotCount += starts[getSlot(hash)]++ == 0 ? 1 : 0;
    }
    usedSlotCount = slotCount;
    for (int slot = 1; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    int[] order = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      order[(int) --starts[getSlot(hashes[row])]] = row;
    }
    slotStarts = new PackedVector(Vector.wrap(Types.BIGINT, starts));
    for (int column = 0; column < rows.getColumnCount(); column++) {
      columns.add(new PackedVector(rows.getColumn(column).select(order, rowCount)));
    }
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the length of all strings without the dictionaries, which may be far more. */
  long getStringBytes() {
    return stringBytes;
  }

  /** Returns a lower bound on the number of keys, which is mostly within half of it. */
  int getUsedSlotCount() {
    return usedSlotCount;
  }

  boolean hasRemovals() {
    return hasRemovals;
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + slotStarts.getRetainedBytes()
        + columns.stream().mapToLong(PackedVector::getRetainedBytes).sum();
  }

  Batch readAllRows() {
    return readRows(Batch.createRowRange(0, rowCount), rowCount);
  }

  /** Returns the rows with hashes from {@code low} to {@code high}, which have this prefix. */
  Batch readRange(long low, long high, ReadLimit limit) {
    int start = getStart(getSlot(low));
    int end = getStart(getSlot(high) + 1);
    limit.addRows(end - start);
    int[] rows = Batch.createRowRange(start, end);
    long slotWidth = 1L << slotShift;
    if (low % slotWidth == 0 && (high + 1) % slotWidth == 0) {
      return readRows(rows, rows.length);
    }
    long[] hashes = computeHashes(rows, rows.length);
    return readRows(rows, rows.length).retainRows(row -> hashes[row] >= low && hashes[row] <= high);
  }

  /** Returns the rows with the ascending {@code hashes} in [{@code start}, {@code end}). */
  Batch readKeys(LongList hashes, int start, int end, ReadLimit limit) {
    IntArrayList candidates = new IntArrayList();
    LongArrayList expectedHashes = new LongArrayList();
    for (int index = start; index < end; index++) {
      long hash = hashes.getLong(index);
      int firstRow = getStart(getSlot(hash));
      int endRow = getStart(getSlot(hash) + 1);
      limit.addRows(endRow - firstRow);
      for (int row = firstRow; row < endRow; row++) {
        candidates.add(row);
        expectedHashes.add(hash);
      }
    }
    int[] rows = candidates.elements();
    long[] actualHashes = computeHashes(rows, candidates.size());
    int count = 0;
    for (int index = 0; index < actualHashes.length; index++) {
      if (actualHashes[index] == expectedHashes.getLong(index)) {
        rows[count++] = rows[index];
      }
    }
    return readRows(rows, count);
  }

  /** Returns the rows in which {@code column}, an integer or a time, exceeds {@code maxValue}. */
  Batch readRowsAbove(int column, long maxValue, ReadLimit limit) {
    PackedVector values = columns.get(column);
    IntArrayList rows = new IntArrayList();
    if (values.getMaxValue() > maxValue) {
      for (int row = 0; row < rowCount; row++) {
        if (values.getLong(row) > maxValue) {
          rows.add(row);
        }
      }
    }
    limit.addRows(rows.size());
    Batch candidates = readRows(rows.elements(), rows.size());
    return candidates.retainRows(row -> !candidates.getColumn(column).isNull(row));
  }

  private long[] computeHashes(int[] rows, int count) {
    return KeySet.computeHashes(columns.get(keyColumn).selectRows(rows, count));
  }

  private Batch readRows(int[] rows, int count) {
    return Batch.createLazy(
        count, columns.size(), column -> columns.get(column).selectRows(rows, count));
  }

  private int getSlot(long hash) {
    return (int) (hash >>> slotShift) & slotMask;
  }

  private int getStart(int slot) {
    return (int) slotStarts.getLong(slot);
  }
}
