package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.spill.Workspace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The state of some aggregate calls, for groups that are numbered in order of appearance. */
final class AccumulatorSet {
  private final List<Accumulator> accumulators = new ArrayList<>();
  private final List<List<Integer>> argumentColumns = new ArrayList<>();
  private final Workspace.Allocation memory;
  private long retainedBytes;
  private int groupCapacity;

  AccumulatorSet(List<DataType> inputTypes, List<AggregateCall> calls, Workspace workspace) {
    memory = workspace.createAllocation();
    for (AggregateCall call : calls) {
      List<Integer> columns = new ArrayList<>(call.arguments());
      call.orderKeys().forEach(key -> columns.add(key.getColumn()));
      argumentColumns.add(columns);
      accumulators.add(
          createAccumulator(call, Types.select(inputTypes, columns), workspace, calls));
    }
  }

  /**
   * Returns the size to which one group's state can grow with further rows, apart from DISTINCT.
   */
  static long getMaxGrowthBytes(List<AggregateCall> calls) {
    long byteCount = 0;
    for (AggregateCall call : calls) {
      byteCount +=
          switch (call.kind()) {
            case GROUP_CONCAT -> Types.MAX_STRING_BYTES;
            case APPROXIMATE_PERCENTILE -> DigestAccumulator.MAX_GROUP_BYTES;
            default -> 0;
          };
    }
    return byteCount;
  }

  /** Adds each of {@code rows} to its group, which is below {@code groupCount}. */
  void addRows(int[] groups, int groupCount, Batch rows) {
    growTo(groupCount);
    long byteCount = 0;
    for (int index = 0; index < accumulators.size(); index++) {
      Batch arguments = rows.selectColumns(argumentColumns.get(index));
      // Reserved before the copy, because rows that share one long string can expand to gigabytes.
      retainedBytes += sumStringLengths(arguments);
      memory.resize(retainedBytes);
      accumulators.get(index).addRows(groups, arguments);
      byteCount += accumulators.get(index).getRetainedBytes();
    }
    retainedBytes = byteCount;
    memory.resize(retainedBytes);
  }

  /** Returns one row for each group, with one column for each call. Call once. */
  Batch finish(int groupCount) {
    growTo(groupCount);
    Vector[] results = new Vector[accumulators.size()];
    Arrays.setAll(results, index -> accumulators.get(index).finish(groupCount));
    accumulators.clear();
    memory.resize(0);
    return Batch.of(groupCount, results);
  }

  static long sumStringLengths(Batch batch) {
    long byteCount = 0;
    for (int column = 0; column < batch.getColumnCount(); column++) {
      byteCount += batch.getColumn(column).sumStringLengths();
    }
    return byteCount;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  private void growTo(int groupCount) {
    if (groupCount > groupCapacity) {
      groupCapacity = Math.max(groupCount, groupCapacity + groupCapacity / 2);
      accumulators.forEach(accumulator -> accumulator.growTo(groupCapacity));
    }
  }

  private static Accumulator createAccumulator(
      AggregateCall call, List<DataType> types, Workspace workspace, List<AggregateCall> allCalls) {
    if (call.kind() == AggregateCall.Kind.GROUP_CONCAT) {
      // It applies DISTINCT itself, because its order keys take no part in that.
      return new GroupConcatAccumulator(call, types, workspace, divideBuffer(workspace, allCalls));
    }
    Accumulator accumulator =
        switch (call.kind()) {
          case PERCENTILE ->
              new PercentileAccumulator(types.size(), workspace, divideBuffer(workspace, allCalls));
          case APPROXIMATE_PERCENTILE -> new DigestAccumulator();
          case WINDOW_FUNNEL -> new FunnelAccumulator(workspace, divideBuffer(workspace, allCalls));
          case SQUARED_DEVIATIONS -> new SquaredDeviationsAccumulator();
          default -> Accumulator.create(PlanNodes.encodeFunction(call.kind()), types);
        };
    return call.distinct()
        ? new DistinctAccumulator(accumulator, types, workspace, divideBuffer(workspace, allCalls))
        : accumulator;
  }

  /** The calls that sort their values share one buffer. */
  private static long divideBuffer(Workspace workspace, List<AggregateCall> calls) {
    return workspace.getBufferBytes()
        / calls.stream().filter(AccumulatorSet::maySortValues).count();
  }

  private static boolean maySortValues(AggregateCall call) {
    return switch (call.kind()) {
      case GROUP_CONCAT, PERCENTILE, WINDOW_FUNNEL -> true;
      default -> call.distinct();
    };
  }
}
