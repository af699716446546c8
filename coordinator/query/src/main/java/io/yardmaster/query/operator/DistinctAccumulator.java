package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.spill.ExternalSorter;
import io.yardmaster.query.spill.Workspace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes each distinct tuple of arguments of a group to another accumulator once. It hashes the
 * tuples that fit in its buffer, and sorts the others.
 */
final class DistinctAccumulator implements Accumulator {
  private final Accumulator delegate;
  private final List<DataType> tupleTypes;
  private final KeyTable seenTuples;
  private final Workspace workspace;
  private final long bufferBytes;
  private @Nullable ExternalSorter overflow;

  DistinctAccumulator(
      Accumulator delegate, List<DataType> argumentTypes, Workspace workspace, long bufferBytes) {
    this.delegate = delegate;
    this.tupleTypes = Types.concat(List.of(Types.INT), argumentTypes);
    this.seenTuples = new KeyTable(tupleTypes);
    this.workspace = workspace;
    this.bufferBytes = bufferBytes;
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
    Batch tuples = GroupValues.prependGroups(groups, arguments);
    if (overflow == null && seenTuples.getRetainedBytes() > bufferBytes / 2) {
      overflow = new ExternalSorter(workspace, tupleTypes, createSortKeys(), bufferBytes / 2);
    }
    if (overflow == null) {
      hashTuples(tuples, groups, arguments);
    } else {
      int[] tupleIds = seenTuples.findKeys(tuples);
      overflow.addBatch(tuples.retainRows(row -> tupleIds[row] == KeyTable.ABSENT));
    }
  }

  private void hashTuples(Batch tuples, int[] groups, Batch arguments) {
    int nextTupleId = seenTuples.size();
    int[] tupleIds = seenTuples.addKeys(tuples);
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
    if (overflow != null) {
      addSortedTuples(overflow.sortRows());
    }
    return delegate.finish(groupCount);
  }

  @Override
  public long getRetainedBytes() {
    return delegate.getRetainedBytes() + seenTuples.getRetainedBytes();
  }

  private void addSortedTuples(Iterator<Batch> batches) {
    RowOrder order = new RowOrder(createSortKeys());
    List<Integer> argumentColumns = IntStream.range(1, tupleTypes.size()).boxed().toList();
    Batch previous = null;
    while (batches.hasNext()) {
      Batch batch = batches.next();
      boolean startsWithNewTuple =
          previous == null
              || order.compareRows(previous, previous.getRowCount() - 1, batch, 0) != 0;
      Batch tuples =
          batch.retainRows(
              row ->
                  row == 0
                      ? startsWithNewTuple
                      : order.compareRows(batch, row - 1, batch, row) != 0);
      int[] groups = new int[tuples.getRowCount()];
      Arrays.setAll(groups, row -> (int) tuples.getColumn(0).getLong(row));
      delegate.addRows(groups, tuples.selectColumns(argumentColumns));
      previous = batch;
    }
  }

  private List<PlanNode.Sort.Key> createSortKeys() {
    return ExternalSorter.createKeys(IntStream.range(0, tupleTypes.size()).boxed().toList());
  }
}
