package io.yardmaster.query.operator;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.query.spill.RowStore;
import io.yardmaster.query.spill.Workspace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Aggregates groups that are given one after another as row ranges of a store, which may overlap.
 */
final class GroupSequence {
  private final RowStore source;
  private final Workspace workspace;
  private final AccumulatorSet accumulators;
  private final IntArrayList pendingRows = new IntArrayList();
  private final IntArrayList pendingGroups = new IntArrayList();
  private int groupCount;

  GroupSequence(RowStore source, List<AggregateCall> calls, Workspace workspace) {
    this.source = source;
    this.workspace = workspace;
    this.accumulators = new AccumulatorSet(source.getTypes(), calls, workspace);
  }

  /** Adds rows to the current group. */
  void addRows(int startRow, int endRow) {
    for (int row = startRow; row < endRow; row++) {
      pendingRows.add(row);
      pendingGroups.add(groupCount);
      if (pendingRows.size() == Batch.TARGET_ROW_COUNT) {
        aggregatePendingRows();
      }
    }
  }

  /** Ends the current group, which may be empty. */
  void endGroup() {
    groupCount++;
  }

  int getGroupCount() {
    return groupCount;
  }

  /** Returns one row for each group, in order, with one column for each call. */
  Batch finish() {
    aggregatePendingRows();
    return accumulators.finish(groupCount);
  }

  private void aggregatePendingRows() {
    workspace.checkRunning();
    int[] rows = pendingRows.toIntArray();
    accumulators.addRows(
        pendingGroups.toIntArray(),
        groupCount + 1,
        Batch.createLazy(
            rows.length, source.getTypes().size(), column -> source.selectValues(column, rows)));
    pendingRows.clear();
    pendingGroups.clear();
  }
}
