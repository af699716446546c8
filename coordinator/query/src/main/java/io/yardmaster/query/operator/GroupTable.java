package io.yardmaster.query.operator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.spill.Workspace;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** A hash aggregation that accepts new groups until it may outgrow its memory. */
final class GroupTable {
  private final List<Integer> groupColumns;
  private final KeyTable keys;
  private final AccumulatorSet accumulators;
  private final Workspace.Allocation memory;
  private final long maxBytes;
  private int maxGroupCount;

  GroupTable(
      LogicalPlan.Aggregate aggregate,
      List<DataType> inputTypes,
      Workspace workspace,
      long maxBytes) {
    this.groupColumns = aggregate.groupColumns();
    this.keys = new KeyTable(Types.select(inputTypes, groupColumns));
    this.accumulators = new AccumulatorSet(inputTypes, aggregate.calls(), workspace);
    this.memory = workspace.createAllocation();
    this.maxBytes = maxBytes;
    long growthBytes = Math.max(1, AccumulatorSet.getMaxGrowthBytes(aggregate.calls()));
    this.maxGroupCount = Math.clamp(maxBytes / growthBytes, 1, Integer.MAX_VALUE);
    if (groupColumns.isEmpty()) {
      var _ = keys.addKeys(Batch.of(1));
    }
  }

  /** Returns the rows whose groups the table has not accepted, and never will. */
  @CanIgnoreReturnValue
  Batch addBatch(Batch batch) {
    int[] groups = assignGroups(batch.selectColumns(groupColumns));
    int groupCount = getGroupCount();
    IntPredicate isAccepted = group -> group != KeyTable.ABSENT && group < groupCount;
    Batch rejectedRows = batch.retainRows(row -> !isAccepted.test(groups[row]));
    if (rejectedRows.getRowCount() == 0) {
      accumulators.addRows(groups, groupCount, batch);
    } else {
      accumulators.addRows(
          Arrays.stream(groups).filter(isAccepted).toArray(),
          groupCount,
          batch.retainRows(row -> isAccepted.test(groups[row])));
    }
    if (keys.getRetainedBytes() + accumulators.getRetainedBytes() > maxBytes) {
      maxGroupCount = groupCount;
    }
    return rejectedRows;
  }

  /** Returns the group columns and the results, and releases the table's memory. Call once. */
  Batch finish() {
    int groupCount = getGroupCount();
    Batch result =
        keys.getKeys().slice(0, groupCount).appendColumns(accumulators.finish(groupCount));
    memory.resize(0);
    return result;
  }

  private int[] assignGroups(Batch keyRows) {
    if (keys.size() >= maxGroupCount) {
      return keys.findKeys(keyRows);
    }
    memory.resize(keys.getRetainedBytes() + AccumulatorSet.sumStringLengths(keyRows));
    int[] groups = keys.addKeys(keyRows);
    memory.resize(keys.getRetainedBytes());
    return groups;
  }

  /** The batch that filled the table can have added further keys. */
  private int getGroupCount() {
    return Math.min(keys.size(), maxGroupCount);
  }
}
