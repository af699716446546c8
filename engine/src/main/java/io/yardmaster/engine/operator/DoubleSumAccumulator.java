package io.yardmaster.engine.operator;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.util.Arrays;

/** Sums FLOAT or DOUBLE values. */
final class DoubleSumAccumulator implements Accumulator {
  private double[] sums = {};
  private boolean[] hasValue = {};

  @Override
  public DataType getResultType() {
    return Types.DOUBLE;
  }

  @Override
  public void growTo(int groupCapacity) {
    sums = Arrays.copyOf(sums, groupCapacity);
    hasValue = Arrays.copyOf(hasValue, groupCapacity);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    Vector values = arguments.getColumn(0);
    for (int row = 0; row < groups.length; row++) {
      sums[groups[row]] += values.getDouble(row);
      hasValue[groups[row]] |= !values.isNull(row);
    }
  }

  @Override
  public Vector finish(int groupCount) {
    VectorBuilder results = new VectorBuilder(Types.DOUBLE, groupCount);
    for (int group = 0; group < groupCount; group++) {
      if (hasValue[group]) {
        results.appendDouble(sums[group]);
      } else {
        results.appendNull();
      }
    }
    return results.build();
  }

  @Override
  public long getRetainedBytes() {
    return (Double.BYTES + 1L) * sums.length;
  }
}
