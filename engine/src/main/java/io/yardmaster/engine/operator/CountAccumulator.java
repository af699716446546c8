package io.yardmaster.engine.operator;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import java.util.Arrays;

/** Counts the rows in which no argument is NULL. */
final class CountAccumulator implements Accumulator {
  private long[] counts = {};

  @Override
  public DataType getResultType() {
    return Types.BIGINT;
  }

  @Override
  public void growTo(int groupCapacity) {
    counts = Arrays.copyOf(counts, groupCapacity);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    boolean mayHaveNulls = arguments.mayHaveNulls();
    for (int row = 0; row < groups.length; row++) {
      if (!mayHaveNulls || !arguments.hasNull(row)) {
        counts[groups[row]]++;
      }
    }
  }

  @Override
  public Vector finish(int groupCount) {
    return Vector.wrap(Types.BIGINT, Arrays.copyOf(counts, groupCount));
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * counts.length;
  }
}
