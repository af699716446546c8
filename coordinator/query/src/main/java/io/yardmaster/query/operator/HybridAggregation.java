package io.yardmaster.query.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.spill.ExternalSorter;
import io.yardmaster.query.spill.Workspace;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates as many groups by hashing as fit in the buffer. The rows of the other groups are
 * sorted, and aggregated one segment at a time.
 */
final class HybridAggregation extends AbstractIterator<Batch> {
  private final LogicalPlan.Aggregate aggregate;
  private final List<DataType> inputTypes;
  private final Workspace workspace;
  private final Workspace.Allocation resultMemory;
  private @Nullable SegmentReader overflowSegments;
  private Batch result = Batch.of(0);
  private int nextRow;

  /** Reads all of {@code input}. */
  HybridAggregation(
      LogicalPlan.Aggregate aggregate,
      List<DataType> inputTypes,
      Iterator<Batch> input,
      Workspace workspace) {
    this.aggregate = aggregate;
    this.inputTypes = inputTypes;
    this.workspace = workspace;
    this.resultMemory = workspace.createAllocation();
    readInput(input);
  }

  @Override
  protected @Nullable Batch computeNext() {
    if (nextRow == result.getRowCount()) {
      setResult(Batch.of(0));
      if (overflowSegments == null || !overflowSegments.hasSegment()) {
        return endOfData();
      }
      GroupTable table = new GroupTable(aggregate, inputTypes, workspace, Long.MAX_VALUE);
      overflowSegments.readSegment(table::addBatch);
      setResult(table.finish());
    }
    int startRow = nextRow;
    nextRow = Math.min(result.getRowCount(), startRow + Batch.TARGET_ROW_COUNT);
    return result.slice(startRow, nextRow);
  }

  private void readInput(Iterator<Batch> input) {
    GroupTable table = new GroupTable(aggregate, inputTypes, workspace, workspace.getBufferBytes());
    Iterator<Batch> overflow =
        Iterators.filter(
            Iterators.transform(input, table::addBatch), rows -> rows.getRowCount() > 0);
    if (overflow.hasNext()) {
      List<PlanNode.Sort.Key> keys = ExternalSorter.createKeys(aggregate.groupColumns());
      overflowSegments =
          new SegmentReader(
              ExternalSorter.sortBatches(overflow, inputTypes, keys, workspace), keys);
    }
    setResult(table.finish());
  }

  private void setResult(Batch rows) {
    result = rows;
    nextRow = 0;
    resultMemory.resize(rows.getRetainedBytes());
  }
}
