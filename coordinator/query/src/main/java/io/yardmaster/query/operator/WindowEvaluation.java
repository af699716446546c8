package io.yardmaster.query.operator;

import com.google.common.collect.AbstractIterator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.spill.ExternalSorter;
import io.yardmaster.query.spill.RowStore;
import io.yardmaster.query.spill.Workspace;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends the results of window functions to the rows of an input. It sorts them, stores one
 * segment of whole partitions at a time, and computes that block by block.
 */
final class WindowEvaluation extends AbstractIterator<Batch> {
  private final LogicalPlan.Window window;
  private final List<DataType> inputTypes;
  private final Workspace workspace;
  private final List<PlanNode.Sort.Key> partitionKeys;
  private final SegmentReader segments;
  private @Nullable WindowRows rows;
  private List<WindowFunction> functions = List.of();

  WindowEvaluation(LogicalPlan.Window window, Iterator<Batch> input, Workspace workspace) {
    this.window = window;
    this.inputTypes = window.input().types();
    this.workspace = workspace;
    this.partitionKeys = ExternalSorter.createKeys(window.partitionColumns());
    List<PlanNode.Sort.Key> keys =
        Stream.concat(partitionKeys.stream(), window.orderKeys().stream()).toList();
    this.segments =
        new SegmentReader(
            ExternalSorter.sortBatches(input, inputTypes, keys, workspace), partitionKeys);
  }

  @Override
  protected @Nullable Batch computeNext() {
    while (rows == null || !rows.advanceBlock()) {
      if (rows != null) {
        functions.forEach(WindowFunction::release);
        rows.getStore().release();
        functions = List.of();
        rows = null;
      }
      if (!segments.hasSegment()) {
        return endOfData();
      }
      readSegment();
    }
    Batch block = rows.getBlock();
    Vector[] results = functions.stream().map(WindowFunction::computeBlock).toArray(Vector[]::new);
    return block.appendColumns(Batch.of(block.getRowCount(), results));
  }

  private void readSegment() {
    RowStore store = new RowStore(workspace, inputTypes, workspace.getBufferBytes());
    segments.readSegment(store::addBatch);
    WindowRows segment = new WindowRows(store, partitionKeys, window.orderKeys());
    rows = segment;
    functions = window.calls().stream().map(call -> createFunction(call, segment)).toList();
  }

  private WindowFunction createFunction(WindowCall call, WindowRows segment) {
    return switch (call) {
      case WindowCall.Analytic analytic -> new AnalyticFunctions(analytic, segment);
      case WindowCall.Aggregation aggregation ->
          new FrameAggregator(
              aggregation, segment, workspace, workspace.getBufferBytes() / window.calls().size());
    };
  }
}
