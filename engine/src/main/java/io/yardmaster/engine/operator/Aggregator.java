package io.yardmaster.engine.operator;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Groups rows by hashing, and returns the group columns followed by the aggregates. */
public final class Aggregator implements BlockingOperator.RowCollector {
  /** An aggregate function applied to the input columns {@code arguments}. */
  public record AggregateCall(Accumulator accumulator, List<Integer> arguments, boolean distinct) {}

  private final List<Integer> groupColumns;
  private final List<AggregateCall> calls;
  private final List<DataType> types;
  private final List<Integer> usedColumns;
  private final KeyTable groups;

  /** For each DISTINCT call, the tuples of arguments and group id that it has seen. */
  private final @Nullable KeyTable[] seenArguments;

  private int groupCapacity;

  public Aggregator(
      List<DataType> inputTypes, List<Integer> groupColumns, List<AggregateCall> calls) {
    this.groupColumns = groupColumns;
    this.calls = calls;
    types = new ArrayList<>(Types.select(inputTypes, groupColumns));
    usedColumns = new ArrayList<>(groupColumns);
    groups = new KeyTable(types);
    seenArguments = new KeyTable[calls.size()];
    for (int index = 0; index < calls.size(); index++) {
      AggregateCall call = calls.get(index);
      types.add(call.accumulator().getResultType());
      usedColumns.addAll(call.arguments());
      if (call.distinct()) {
        seenArguments[index] =
            new KeyTable(
                Types.concat(Types.select(inputTypes, call.arguments()), List.of(Types.INT)));
      }
    }
    if (groupColumns.isEmpty()) {
      assignGroups(Batch.of(1));
    }
  }

  @Override
  public List<DataType> getTypes() {
    return Collections.unmodifiableList(types);
  }

  @Override
  public Batch selectStoredColumns(Batch batch) {
    return batch.selectColumns(usedColumns);
  }

  @Override
  public void addBatch(Batch batch) {
    int[] groupIds = assignGroups(batch.selectColumns(groupColumns));
    for (int index = 0; index < calls.size(); index++) {
      AggregateCall call = calls.get(index);
      Batch arguments = batch.selectColumns(call.arguments());
      KeyTable seen = seenArguments[index];
      if (seen == null) {
        call.accumulator().addRows(groupIds, arguments);
      } else {
        addUnseenRows(call.accumulator(), seen, groupIds, arguments);
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    long byteCount = groups.getRetainedBytes();
    for (int index = 0; index < calls.size(); index++) {
      KeyTable seen = seenArguments[index];
      byteCount +=
          calls.get(index).accumulator().getRetainedBytes()
              + (seen == null ? 0 : seen.getRetainedBytes());
    }
    return byteCount;
  }

  @Override
  public Batch finish() {
    Vector[] results = new Vector[calls.size()];
    Arrays.setAll(results, index -> calls.get(index).accumulator().finish(groups.size()));
    return groups.getKeys().appendColumns(Batch.of(groups.size(), results));
  }

  private int[] assignGroups(Batch keys) {
    int[] groupIds = groups.addKeys(keys);
    if (groups.size() > groupCapacity) {
      groupCapacity = Math.max(groups.size(), groupCapacity + groupCapacity / 2);
      for (AggregateCall call : calls) {
        call.accumulator().growTo(groupCapacity);
      }
    }
    return groupIds;
  }

  private static void addUnseenRows(
      Accumulator accumulator, KeyTable seen, int[] groupIds, Batch arguments) {
    long[] groupSlots = new long[groupIds.length];
    Arrays.setAll(groupSlots, row -> groupIds[row]);
    int oldSize = seen.size();
    int[] tupleIds =
        seen.addKeys(
            arguments.appendColumns(Batch.of(groupIds.length, Vector.wrap(Types.INT, groupSlots))));
    int[] unseenRows = new int[seen.size() - oldSize];
    int[] unseenGroupIds = new int[unseenRows.length];
    for (int row = 0; row < tupleIds.length; row++) {
      if (tupleIds[row] >= oldSize) {
        unseenRows[tupleIds[row] - oldSize] = row;
        unseenGroupIds[tupleIds[row] - oldSize] = groupIds[row];
      }
    }
    accumulator.addRows(unseenGroupIds, arguments.selectRows(unseenRows, unseenRows.length));
  }
}
