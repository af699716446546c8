package io.yardmaster.resultcache.run;

import io.yardmaster.engine.vector.VectorBuilder;

/**
 * References to rows of several {@link PackedRows} with the same column types. Each method reads
 * them in one loop, so the processor overlaps their cache misses. Not thread-safe.
 */
public final class PackedRowList {
  private final PackedRows[] sources;
  private final int[] rows;
  private int size;

  public PackedRowList(int capacity) {
    sources = new PackedRows[capacity];
    rows = new int[capacity];
  }

  /** Adds the rows in [{@code start}, {@code end}) of {@code source}. */
  public void addRange(PackedRows source, int start, int end) {
    for (int row = start; row < end; row++) {
      sources[size] = source;
      rows[size++] = row;
    }
  }

  /** Retains the rows at whose index both arrays are equal. */
  public void retainMatches(long[] left, long[] right) {
    int count = 0;
    for (int index = 0; index < size; index++) {
      if (left[index] == right[index]) {
        sources[count] = sources[index];
        rows[count++] = rows[index];
      }
    }
    size = count;
  }

  public int size() {
    return size;
  }

  /** Requires that {@code column} has strings. */
  public long sumStringLengths(int column) {
    long byteCount = 0;
    for (int index = 0; index < size; index++) {
      byteCount += sources[index].getStringLength(column, rows[index]);
    }
    return byteCount;
  }

  public void appendColumn(int column, VectorBuilder output) {
    for (int index = 0; index < size; index++) {
      sources[index].appendValue(column, rows[index], output);
    }
  }
}
