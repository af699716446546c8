package io.yardmaster.query.operator;

import static java.util.Objects.requireNonNull;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.plan.SplitAggregate;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Computes an aggregate over the frame of every row.
 *
 * <p>Where partial results can be merged, they form a segment tree, and a frame of any width merges
 * O(log n) of its entries. DISTINCT calls, GROUP_CONCAT and PERCENTILE read each frame's rows. In
 * both cases, consecutive rows with the same frame share one result.
 */
final class FrameAggregator {
  private static final int FAN_OUT = 4;

  private final AggregateCall call;
  private final List<DataType> inputTypes;
  private final LongConsumer resultBytesListener;

  /** The index of the first entry of each level of the tree. Level 0 has one entry for each row. */
  private final IntList levelStarts = new IntArrayList(IntList.of(0));

  FrameAggregator(AggregateCall call, List<DataType> inputTypes, LongConsumer resultBytesListener) {
    this.call = call;
    this.inputTypes = inputTypes;
    this.resultBytesListener = resultBytesListener;
  }

  Vector aggregateFrames(WindowRows rows, Frame frame) {
    GroupSequence frames =
        call.distinct() || !SplitAggregate.isSupportedByNodes(List.of(call))
            ? new GroupSequence(rows.getBatch(), inputTypes, List.of(call), resultBytesListener)
            : buildTree(rows.getBatch());
    int[] resultIndexes = new int[rows.getBatch().getRowCount()];
    int previousStart = 0;
    int previousEnd = 0;
    for (int row = 0; row < resultIndexes.length; row++) {
      int start = rows.getFrameStart(row, frame);
      int end = rows.getFrameEnd(row, frame);
      if (start < end && (start != previousStart || end != previousEnd)) {
        addEntries(frames, 0, start, end);
        frames.endGroup();
      }
      resultIndexes[row] = start < end ? frames.getGroupCount() - 1 : -1;
      previousStart = start;
      previousEnd = end;
    }
    Vector results = frames.finish().getColumn(0);
    if (call.kind() == AggregateCall.Kind.COUNT) {
      return Vector.wrap(
          call.type(),
          Arrays.stream(resultIndexes)
              .mapToLong(index -> index < 0 ? 0 : results.getLong(index))
              .toArray());
    }
    return results.selectOrNull(resultIndexes, resultIndexes.length);
  }

  /** Returns a sequence that merges entries of the tree. */
  private GroupSequence buildTree(Batch rows) {
    SplitAggregate split =
        SplitAggregate.split(
            new LogicalPlan.Aggregate(
                new LogicalPlan.Values(inputTypes, List.of()), List.of(), List.of(call), 1));
    List<DataType> stateTypes = split.partial().types();
    List<AggregateCall> levelCalls =
        requireNonNull(SplitAggregate.combineDisjointResults(split.partial())).calls();
    BatchBuilder entries = new BatchBuilder(stateTypes);
    Batch level = aggregateRuns(rows, inputTypes, split.partial().calls(), 1);
    entries.appendAll(level);
    while (level.getRowCount() >= 2 * FAN_OUT) {
      level = aggregateRuns(level, stateTypes, levelCalls, FAN_OUT);
      levelStarts.add(entries.getRowCount());
      entries.appendAll(level);
    }
    return new GroupSequence(
        entries.build(), stateTypes, split.merge().calls(), resultBytesListener);
  }

  /** Aggregates each complete run of {@code runLength} rows. */
  private Batch aggregateRuns(
      Batch rows, List<DataType> types, List<AggregateCall> calls, int runLength) {
    GroupSequence runs = new GroupSequence(rows, types, calls, resultBytesListener);
    for (int start = 0; start + runLength <= rows.getRowCount(); start += runLength) {
      runs.addRows(start, start + runLength);
      runs.endGroup();
    }
    return runs.finish();
  }

  /** Adds the ends of the range from {@code level}, and its middle from the levels above. */
  private void addEntries(GroupSequence frames, int level, int start, int end) {
    int base = levelStarts.getInt(level);
    int parentStart = Math.ceilDiv(start, FAN_OUT);
    int parentEnd = end / FAN_OUT;
    if (level + 1 == levelStarts.size() || parentStart >= parentEnd) {
      frames.addRows(base + start, base + end);
      return;
    }
    frames.addRows(base + start, base + parentStart * FAN_OUT);
    addEntries(frames, level + 1, parentStart, parentEnd);
    frames.addRows(base + parentEnd * FAN_OUT, base + end);
  }
}
