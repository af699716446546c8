package io.yardmaster.resultcache.run;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;

/** Half-open, non-empty ranges of the rows of a {@link SortedRun}. */
public final class RowRanges {
  private final IntArrayList starts = new IntArrayList();

  /** Omits the ranges after the last one that has several rows. */
  private final IntArrayList ends = new IntArrayList();

  private int rowCount;

  public void addRange(int start, int end) {
    if (end - start > 1) {
      while (ends.size() < starts.size()) {
        ends.add(getEnd(ends.size()));
      }
      ends.add(end);
    }
    starts.add(start);
    rowCount += end - start;
  }

  /** Adds a range of its own for each row in [{@code start}, {@code end}). */
  public void addRows(int start, int end) {
    if (starts.isEmpty()) {
      starts.ensureCapacity(end - start);
    }
    for (int row = start; row < end; row++) {
      starts.add(row);
    }
    rowCount += end - start;
  }

  public int size() {
    return starts.size();
  }

  public int getStart(int index) {
    return starts.getInt(index);
  }

  public int getEnd(int index) {
    return index < ends.size() ? ends.getInt(index) : starts.getInt(index) + 1;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns a range for each of the first {@code maxRowCount} rows of each range. */
  public RowRanges splitIntoRows(int maxRowCount) {
    RowRanges rows = new RowRanges();
    for (int index = 0; index < size(); index++) {
      int start = getStart(index);
      rows.addRows(start, start + Math.min(maxRowCount, getEnd(index) - start));
    }
    return rows;
  }

  /**
   * Passes all rows to {@code action}, each as a range of its own, at most {@code maxRowCount} at a
   * time.
   */
  public void forEachChunk(int maxRowCount, Consumer<RowRanges> action) {
    RowRanges chunk = new RowRanges();
    for (int index = 0; index < size(); index++) {
      int start = getStart(index);
      while (start < getEnd(index)) {
        int end = Math.min(getEnd(index), start + maxRowCount - chunk.size());
        chunk.addRows(start, end);
        start = end;
        if (chunk.size() == maxRowCount) {
          action.accept(chunk);
          chunk = new RowRanges();
        }
      }
    }
    if (chunk.size() > 0) {
      action.accept(chunk);
    }
  }

  int[] copyStarts() {
    return starts.toIntArray();
  }
}
