package io.yardmaster.query.operator;

import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.query.plan.SplitAggregate;
import io.yardmaster.query.spill.RowStore;
import io.yardmaster.query.spill.Workspace;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes an aggregate over the frame of every row.
 *
 * <p>Where partial results can be merged, they come from a {@link SegmentTree}. Other calls read
 * each frame's rows. In both cases, consecutive rows with the same frame share one result.
 */
final class FrameAggregator implements WindowFunction {
  private final AggregateCall call;
  private final Frame frame;
  private final WindowRows rows;
  private final Workspace workspace;
  private final Workspace.Allocation resultMemory;
  private final @Nullable SegmentTree tree;
  private int previousStart;
  private int previousEnd;

  /** The results of the latest block's distinct frames, after that of the frame before them. */
  private Vector results;

  FrameAggregator(
      WindowCall.Aggregation aggregation, WindowRows rows, Workspace workspace, long bufferBytes) {
    this.call = aggregation.call();
    this.frame = aggregation.frame();
    this.rows = rows;
    this.workspace = workspace;
    this.resultMemory = workspace.createAllocation();
    this.results = Vector.of(call.type(), new @Nullable Object[] {null});
    this.tree =
        call.distinct() || !SplitAggregate.isSupportedByNodes(List.of(call))
            ? null
            : new SegmentTree(call, rows.getStore(), workspace, bufferBytes);
  }

  @Override
  public Vector computeBlock() {
    GroupSequence frames =
        tree == null
            ? new GroupSequence(rows.getStore(), List.of(call), workspace)
            : tree.createSequence();
    int[] resultIndexes = rows.mapBlockRows(row -> addFrame(frames, row));
    Vector newResults = frames.finish().getColumn(0);
    resultMemory.resize(2 * newResults.getRetainedBytes());
    VectorBuilder allResults = new VectorBuilder(call.type(), 1 + newResults.size());
    allResults.appendFrom(results, results.size() - 1);
    allResults.appendAll(newResults);
    results = allResults.build();
    if (call.kind() == AggregateCall.Kind.COUNT) {
      return Vector.wrap(
          call.type(),
          Arrays.stream(resultIndexes)
              .mapToLong(index -> index == RowStore.NO_ROW ? 0 : results.getLong(index))
              .toArray());
    }
    return results.selectOrNull(resultIndexes, resultIndexes.length);
  }

  @Override
  public void release() {
    resultMemory.resize(0);
    if (tree != null) {
      tree.release();
    }
  }

  /** Returns the index that the result for {@code row} will have in {@link #results}. */
  private int addFrame(GroupSequence frames, int row) {
    int start = rows.getFrameStart(row, frame);
    int end = rows.getFrameEnd(row, frame);
    if (start >= end) {
      return RowStore.NO_ROW;
    }
    if (start != previousStart || end != previousEnd) {
      if (tree == null) {
        frames.addRows(start, end);
      } else {
        tree.addRange(frames, start, end);
      }
      frames.endGroup();
      previousStart = start;
      previousEnd = end;
    }
    return frames.getGroupCount();
  }
}
