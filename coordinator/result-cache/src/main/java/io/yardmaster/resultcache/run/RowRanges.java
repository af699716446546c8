package io.yardmaster.resultcache.run;

import io.yardmaster.engine.vector.Batch;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Half-open, non-empty ranges of the rows of a {@link SortedRun}. */
public final class RowRanges {
  private final IntArrayList starts = new IntArrayList();
  private final IntArrayList ends = new IntArrayList();
  private int rowCount;

  public void addRange(int start, int end) {
    starts.add(start);
    ends.add(end);
    rowCount += end - start;
  }

  /** Adds a range of its own for each row in [{@code start}, {@code end}). */
  public void addRows(int start, int end) {
    int[] bounds = Batch.createRowRange(start, end + 1);
    starts.addElements(starts.size(), bounds, 0, end - start);
    ends.addElements(ends.size(), bounds, 1, end - start);
    rowCount += end - start;
  }

  public int size() {
    return starts.size();
  }

  public int getStart(int index) {
    return starts.getInt(index);
  }

  public int getEnd(int index) {
    return ends.getInt(index);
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

  int[] copyStarts() {
    return starts.toIntArray();
  }
}
