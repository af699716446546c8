package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * An aggregate that needs all the values of a group at once. It skips rows whose first argument is
 * NULL, and a group without other rows gives NULL.
 */
final class CollectingAccumulator implements Accumulator {
  /** The group id of a row, its index in the group, and one value of scratch space. */
  private static final long BYTES_PER_ROW = 2L * Integer.BYTES + Long.BYTES;

  interface GroupFunction {
    /** Appends the result for {@code rows} of {@code arguments}, which it may reorder. */
    void appendResult(Batch arguments, int[] rows, VectorBuilder results);
  }

  private final DataType resultType;
  private final GroupFunction function;
  private final BatchBuilder collectedRows;
  private final IntList groupIds = new IntArrayList();

  CollectingAccumulator(List<DataType> argumentTypes, DataType resultType, GroupFunction function) {
    this.resultType = resultType;
    this.function = function;
    this.collectedRows = new BatchBuilder(argumentTypes);
  }

  @Override
  public DataType getResultType() {
    return resultType;
  }

  @Override
  public void growTo(int groupCapacity) {}

  @Override
  public void addRows(int[] groups, Batch arguments) {
    for (int row = 0; row < groups.length; row++) {
      if (!arguments.getColumn(0).isNull(row)) {
        collectedRows.appendRow(arguments, row);
        groupIds.add(groups[row]);
      }
    }
  }

  @Override
  public Vector finish(int groupCount) {
    Batch arguments = collectedRows.build();
    VectorBuilder results = new VectorBuilder(resultType, groupCount);
    for (int[] rows : BucketHash.groupRows(groupIds.toIntArray(), groupCount)) {
      if (rows.length == 0) {
        results.appendNull();
      } else {
        function.appendResult(arguments, rows, results);
      }
    }
    return results.build();
  }

  /** The results can be as large as the rows. */
  @Override
  public long getRetainedBytes() {
    return 2 * collectedRows.getRetainedBytes() + BYTES_PER_ROW * groupIds.size();
  }
}
