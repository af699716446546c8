package io.yardmaster.query.operator;

import com.google.common.collect.Lists;
import io.yardmaster.engine.operator.Aggregator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Aggregates groups that are given one after another as row ranges of one batch, which may overlap.
 */
final class GroupSequence {
  private static final int MAX_PENDING_ROW_COUNT = 4 * Batch.TARGET_ROW_COUNT;

  private final Batch source;
  private final List<DataType> inputTypes;
  private final List<AggregateCall> calls;
  private final LongConsumer resultBytesListener;
  private final BatchBuilder results;
  private final IntArrayList pendingRows = new IntArrayList();
  private final LongArrayList pendingGroupIds = new LongArrayList();
  private int groupCount;

  /** {@code resultBytesListener} is told of each growth of the results, and may throw to stop. */
  GroupSequence(
      Batch source,
      List<DataType> sourceTypes,
      List<AggregateCall> calls,
      LongConsumer resultBytesListener) {
    this.source = source;
    this.inputTypes = Types.concat(sourceTypes, List.of(Types.INT));
    this.calls = calls;
    this.resultBytesListener = resultBytesListener;
    this.results = new BatchBuilder(Lists.transform(calls, AggregateCall::type));
  }

  /** Adds rows to the current group. */
  void addRows(int startRow, int endRow) {
    for (int row = startRow; row < endRow; row++) {
      pendingRows.add(row);
      pendingGroupIds.add(groupCount);
    }
  }

  /** Ends the current group, which must have a row. */
  void endGroup() {
    groupCount++;
    if (pendingRows.size() >= MAX_PENDING_ROW_COUNT) {
      aggregatePendingRows();
    }
  }

  int getGroupCount() {
    return groupCount;
  }

  /** Returns one row for each group, in order, with one column for each call. */
  Batch finish() {
    aggregatePendingRows();
    return results.build();
  }

  /** An aggregator returns its groups in the order of their first rows. */
  private void aggregatePendingRows() {
    int rowCount = pendingRows.size();
    Aggregator aggregator =
        Aggregators.createAggregator(inputTypes, List.of(source.getColumnCount()), calls);
    aggregator.addBatch(
        source
            .selectRows(pendingRows.toIntArray(), rowCount)
            .appendColumns(
                Batch.of(rowCount, Vector.wrap(Types.INT, pendingGroupIds.toLongArray()))));
    long oldBytes = results.getRetainedBytes();
    results.appendAll(
        aggregator.finish().selectColumns(IntList.of(Batch.createRowRange(1, 1 + calls.size()))));
    resultBytesListener.accept(results.getRetainedBytes() - oldBytes);
    pendingRows.clear();
    pendingGroupIds.clear();
  }
}
