package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** Passes each distinct tuple of arguments of a group to another accumulator once. */
final class DistinctAccumulator implements Accumulator {
  private final Accumulator delegate;
  private final KeyTable seenTuples;

  DistinctAccumulator(Accumulator delegate, List<DataType> argumentTypes) {
    this.delegate = delegate;
    this.seenTuples = new KeyTable(Types.concat(List.of(Types.INT), argumentTypes));
  }

  @Override
  public DataType getResultType() {
    return delegate.getResultType();
  }

  @Override
  public void growTo(int groupCapacity) {
    delegate.growTo(groupCapacity);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    int nextTupleId = seenTuples.size();
    int[] tupleIds = seenTuples.addKeys(GroupValues.prependGroups(groups, arguments));
    IntList newRows = new IntArrayList();
    IntList newGroups = new IntArrayList();
    for (int row = 0; row < tupleIds.length; row++) {
      if (tupleIds[row] == nextTupleId) {
        nextTupleId++;
        newRows.add(row);
        newGroups.add(groups[row]);
      }
    }
    delegate.addRows(
        newGroups.toIntArray(), arguments.retainRows(newRows.toIntArray(), newRows.size()));
  }

  @Override
  public Vector finish(int groupCount) {
    return delegate.finish(groupCount);
  }

  @Override
  public long getRetainedBytes() {
    return delegate.getRetainedBytes() + seenTuples.getRetainedBytes();
  }
}
