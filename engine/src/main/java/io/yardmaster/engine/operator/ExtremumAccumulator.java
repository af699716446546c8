package io.yardmaster.engine.operator;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.util.Arrays;
import java.util.List;

/**
 * MIN_BY and MAX_BY: keeps each group's row with the best last argument, and returns its first
 * argument. With a single argument that is MIN or MAX.
 */
final class ExtremumAccumulator implements Accumulator {
  private final boolean maximum;
  private final VectorBuilder[] bestRows;

  ExtremumAccumulator(List<DataType> argumentTypes, boolean maximum) {
    this.maximum = maximum;
    bestRows = new VectorBuilder[argumentTypes.size()];
    Arrays.setAll(bestRows, index -> new VectorBuilder(argumentTypes.get(index), 0));
  }

  @Override
  public DataType getResultType() {
    return bestRows[0].getType();
  }

  @Override
  public void growTo(int groupCapacity) {
    for (VectorBuilder column : bestRows) {
      while (column.size() < groupCapacity) {
        column.appendNull();
      }
    }
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    Vector keys = arguments.getColumn(bestRows.length - 1);
    VectorBuilder bestKeys = bestRows[bestRows.length - 1];
    for (int row = 0; row < groups.length; row++) {
      int group = groups[row];
      if (!keys.isNull(row)
          && (bestKeys.isNull(group) || isBetter(keys.compareValues(row, bestKeys, group)))) {
        for (int index = 0; index < bestRows.length; index++) {
          bestRows[index].setFrom(group, arguments.getColumn(index), row);
        }
      }
    }
  }

  @Override
  public Vector finish(int groupCount) {
    bestRows[0].truncate(groupCount);
    return bestRows[0].build();
  }

  @Override
  public long getRetainedBytes() {
    long byteCount = 0;
    for (VectorBuilder column : bestRows) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }

  private boolean isBetter(int comparison) {
    return maximum ? comparison > 0 : comparison < 0;
  }
}
