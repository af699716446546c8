package io.yardmaster.resultcache.view;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.resultcache.run.KeyNumbering;
import io.yardmaster.resultcache.run.RowRanges;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The rows of {@code run} that satisfy the comparisons of {@code reader}, as ranges in which {@code
 * groupKeys} are constant.
 *
 * @param isBase whether the run is the first of its state, whose row counts are all positive
 */
record RunSelection(
    ViewReader reader, SortedRun run, boolean isBase, List<Integer> groupKeys, RowRanges ranges) {

  /** Returns whether invertible measures of {@code selections} can be summed in their runs. */
  static boolean areSummable(List<RunSelection> selections) {
    return computeSumBound(selections) < Long.MAX_VALUE;
  }

  /** Bounds the magnitude of any sum. It is {@link Long#MAX_VALUE} unless {@link #areSummable}. */
  static long computeSumBound(List<RunSelection> selections) {
    long sumBound = 0;
    for (RunSelection selection : selections) {
      if (selection.reader.hasResidualFilter()) {
        return Long.MAX_VALUE;
      }
      sumBound = LongMath.saturatedAdd(sumBound, selection.run.getSumBound());
    }
    return sumBound;
  }

  /**
   * Returns one row of {@code layout} for each group, without copying the measures of the selected
   * rows. Requires {@link #areSummable}.
   */
  static Batch sumGroups(List<RunSelection> selections, RowLayout layout) {
    int keyCount = layout.getKeyCount();
    KeyNumbering groups =
        KeyNumbering.create(
            layout.types().subList(0, keyCount),
            List.copyOf(Lists.transform(selections, RunSelection::readGroups)));
    int groupCount = groups.keys().getRowCount();
    Vector[] columns = new Vector[layout.measures().size()];
    for (int measure = 0; measure < columns.length; measure++) {
      long[] sums = new long[groupCount];
      for (int index = 0; index < selections.size(); index++) {
        RunSelection selection = selections.get(index);
        selection.run.addSums(measure, selection.ranges, groups.ids().get(index), sums);
      }
      columns[measure] = Vector.wrap(layout.types().get(keyCount + measure), sums);
    }
    return groups.keys().appendColumns(Batch.of(groupCount, columns));
  }

  /** {@code countDecodedRows} tells how many rows are decoded for a selection's ranges. */
  static long estimateWorkingBytes(
      List<RunSelection> selections, ToIntFunction<RowRanges> countDecodedRows) {
    long byteCount = 0;
    for (RunSelection selection : selections) {
      byteCount +=
          selection.run.estimateWorkingBytes(countDecodedRows.applyAsInt(selection.ranges));
    }
    return byteCount;
  }

  /** Returns whether the rows of {@link #readRows} all differ in their groups. */
  boolean hasUniqueGroups() {
    return reader.isUniqueBy(groupKeys);
  }

  /** Returns the group of each range. */
  Batch readGroups() {
    return run.readRanges(ranges).selectColumns(groupKeys);
  }

  /** Returns the groups and the measures of the rows that also pass the residual filter. */
  Batch readRows() {
    RowLayout layout = reader.getView().getLayout();
    boolean readsWholeRanges =
        ranges.getRowCount() == ranges.size()
            || (layout.isInvertible() && areSummable(List.of(this)));
    List<Integer> columns = new ArrayList<>(groupKeys);
    columns.addAll(RowLayout.listIndexes(layout.getKeyCount(), layout.types().size()));
    return reader
        .filterRows(
            run.readRanges(readsWholeRanges ? ranges : ranges.splitIntoRows(Integer.MAX_VALUE)))
        .selectColumns(columns);
  }
}
