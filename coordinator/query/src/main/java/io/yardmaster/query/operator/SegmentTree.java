package io.yardmaster.query.operator;

import static java.util.Objects.requireNonNull;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.plan.SplitAggregate;
import io.yardmaster.query.spill.RowStore;
import io.yardmaster.query.spill.Workspace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** Partial aggregates of stored rows, of which O(log n) cover any range of the rows. */
final class SegmentTree {
  private static final int FAN_OUT = 4;

  private final Workspace workspace;
  private final RowStore entries;
  private final List<AggregateCall> mergeCalls;

  /** The index of the first entry of each level. Level 0 has one entry for each row. */
  private final IntList levelStarts = new IntArrayList();

  SegmentTree(AggregateCall call, RowStore rows, Workspace workspace, long bufferBytes) {
    SplitAggregate split =
        SplitAggregate.split(
            new LogicalPlan.Aggregate(
                new LogicalPlan.Values(rows.getTypes(), List.of()), List.of(), List.of(call), 1));
    this.workspace = workspace;
    this.entries = new RowStore(workspace, split.partial().types(), bufferBytes);
    this.mergeCalls = split.merge().calls();
    List<AggregateCall> levelCalls =
        requireNonNull(SplitAggregate.combineDisjointResults(split.partial())).calls();
    addLevel(rows, 0, split.partial().calls(), 1);
    while (entries.getRowCount() - getTopLevelStart() >= 2 * FAN_OUT) {
      addLevel(entries, getTopLevelStart(), levelCalls, FAN_OUT);
    }
  }

  /** Returns a sequence for {@link #addRange}. */
  GroupSequence createSequence() {
    return new GroupSequence(entries, mergeCalls, workspace);
  }

  /** Adds the entries that cover a range of rows to the current group of {@code groups}. */
  void addRange(GroupSequence groups, int startRow, int endRow) {
    addEntries(groups, 0, startRow, endRow);
  }

  void release() {
    entries.release();
  }

  /**
   * Adds an entry for each complete run of {@code runLength} rows of {@code source} from {@code
   * start} on.
   */
  private void addLevel(RowStore source, int start, List<AggregateCall> calls, int runLength) {
    int lastRunStart = source.getRowCount() - runLength;
    levelStarts.add(entries.getRowCount());
    for (int row = start; row <= lastRunStart; ) {
      GroupSequence runs = new GroupSequence(source, calls, workspace);
      for (;
          row <= lastRunStart && runs.getGroupCount() < Batch.TARGET_ROW_COUNT;
          row += runLength) {
        runs.addRows(row, row + runLength);
        runs.endGroup();
      }
      entries.addBatch(runs.finish());
    }
  }

  private int getTopLevelStart() {
    return levelStarts.getInt(levelStarts.size() - 1);
  }

  /** Adds the ends of the range from {@code level}, and its middle from the levels above. */
  private void addEntries(GroupSequence groups, int level, int start, int end) {
    int base = levelStarts.getInt(level);
    int parentStart = Math.ceilDiv(start, FAN_OUT);
    int parentEnd = end / FAN_OUT;
    if (level + 1 == levelStarts.size() || parentStart >= parentEnd) {
      groups.addRows(base + start, base + end);
      return;
    }
    groups.addRows(base + start, base + parentStart * FAN_OUT);
    addEntries(groups, level + 1, parentStart, parentEnd);
    groups.addRows(base + parentEnd * FAN_OUT, base + end);
  }
}
