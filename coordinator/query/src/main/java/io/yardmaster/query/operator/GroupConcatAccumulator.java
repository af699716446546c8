package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.spill.Workspace;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** GROUP_CONCAT. Its arguments are the value, the separator, and then the order keys. */
final class GroupConcatAccumulator implements Accumulator {
  private static final int SEPARATOR_COLUMN = 1;

  private final List<Integer> storedColumns;
  private final GroupValues values;
  private final Workspace.Allocation resultMemory;
  private final boolean distinct;
  private String separator = "";

  GroupConcatAccumulator(
      AggregateCall call, List<DataType> types, Workspace workspace, long bufferBytes) {
    storedColumns =
        IntStream.range(0, types.size())
            .filter(column -> column != SEPARATOR_COLUMN)
            .boxed()
            .toList();
    List<PlanNode.Sort.Key> keys = new ArrayList<>();
    for (PlanNode.Sort.Key key : call.orderKeys()) {
      keys.add(key.toBuilder().setColumn(GroupValues.VALUE_COLUMN + 1 + keys.size()).build());
    }
    values = new GroupValues(Types.select(types, storedColumns), keys, workspace, bufferBytes);
    resultMemory = workspace.createAllocation();
    distinct = call.distinct();
  }

  @Override
  public DataType getResultType() {
    return Types.STRING;
  }

  @Override
  public void growTo(int groupCapacity) {}

  @Override
  public void addRows(int[] groups, Batch arguments) {
    if (groups.length > 0) {
      separator = Objects.requireNonNullElse(arguments.getColumn(SEPARATOR_COLUMN).getText(0), "");
      values.addRows(groups, arguments.selectColumns(storedColumns));
    }
  }

  @Override
  public Vector finish(int groupCount) {
    VectorBuilder results = new VectorBuilder(Types.STRING, groupCount);
    for (int group = 0; group < groupCount; group++) {
      results.appendObject(values.advanceInGroup(group) ? concatenateValues(group) : null);
      resultMemory.resize(results.getRetainedBytes());
    }
    resultMemory.resize(0);
    return results.build();
  }

  /** The values reserve their own memory. */
  @Override
  public long getRetainedBytes() {
    return 0;
  }

  private String concatenateValues(int group) {
    StringJoiner text = new StringJoiner(separator);
    Set<String> seenValues = new HashSet<>();
    do {
      String value = values.getString();
      if (!distinct || seenValues.add(value)) {
        VectorBuilder.checkStringLength(text.add(value).length());
      }
    } while (values.advanceInGroup(group));
    return text.toString();
  }
}
