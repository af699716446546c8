package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.util.Arrays;

/**
 * Sums the squared deviations from the mean by Welford's method, which stays accurate where the
 * difference of two sums of squares would cancel.
 */
final class SquaredDeviationsAccumulator implements Accumulator {
  private long[] counts = {};
  private double[] means = {};
  private double[] otherMeans = {};
  private double[] sums = {};

  @Override
  public DataType getResultType() {
    return Types.DOUBLE;
  }

  @Override
  public void growTo(int groupCapacity) {
    counts = Arrays.copyOf(counts, groupCapacity);
    means = Arrays.copyOf(means, groupCapacity);
    otherMeans = Arrays.copyOf(otherMeans, groupCapacity);
    sums = Arrays.copyOf(sums, groupCapacity);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    Vector values = arguments.getColumn(0);
    Vector otherValues = arguments.getColumn(arguments.getColumnCount() - 1);
    for (int row = 0; row < groups.length; row++) {
      if (!values.isNull(row)) {
        int group = groups[row];
        double value = values.getDouble(row);
        double deviation = value - means[group];
        means[group] += deviation / ++counts[group];
        double otherValue = otherValues.getDouble(row);
        otherMeans[group] += (otherValue - otherMeans[group]) / counts[group];
        sums[group] += deviation * (otherValue - otherMeans[group]);
      }
    }
  }

  @Override
  public Vector finish(int groupCount) {
    VectorBuilder results = new VectorBuilder(Types.DOUBLE, groupCount);
    for (int group = 0; group < groupCount; group++) {
      if (counts[group] == 0) {
        results.appendNull();
      } else {
        results.appendDouble(sums[group]);
      }
    }
    return results.build();
  }

  @Override
  public long getRetainedBytes() {
    return (Long.BYTES + 2L * Double.BYTES) * counts.length;
  }
}
