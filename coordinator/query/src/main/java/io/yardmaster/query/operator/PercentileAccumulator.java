package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.spill.ExternalSorter;
import io.yardmaster.query.spill.Workspace;
import java.util.Arrays;
import java.util.List;

/**
 * The exact percentile of any number of values. Its arguments are the value, the fraction, and
 * optionally how many rows have the value.
 */
final class PercentileAccumulator implements Accumulator {
  private final GroupValues values;
  private final boolean hasRowCounts;
  private long[] valueCounts = {};
  private double fraction;

  PercentileAccumulator(int argumentCount, Workspace workspace, long bufferBytes) {
    hasRowCounts = argumentCount > 2;
    values =
        new GroupValues(
            hasRowCounts ? List.of(Types.DOUBLE, Types.BIGINT) : List.of(Types.DOUBLE),
            ExternalSorter.createKeys(List.of(GroupValues.VALUE_COLUMN)),
            workspace,
            bufferBytes);
  }

  /**
   * Returns the value at the fractional index {@code position}, given those on either side of it.
   */
  static double interpolateValue(double position, double lower, double upper) {
    double weight = position - Math.floor(position);
    return lower == upper ? lower : lower * (1 - weight) + upper * weight;
  }

  @Override
  public DataType getResultType() {
    return Types.DOUBLE;
  }

  @Override
  public void growTo(int groupCapacity) {
    valueCounts = Arrays.copyOf(valueCounts, groupCapacity);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    for (int row = 0; row < groups.length; row++) {
      if (!arguments.getColumn(0).isNull(row)) {
        valueCounts[groups[row]] += hasRowCounts ? arguments.getColumn(2).getLong(row) : 1;
        fraction = arguments.getColumn(1).getDouble(row);
      }
    }
    values.addRows(groups, arguments.selectColumns(hasRowCounts ? List.of(0, 2) : List.of(0)));
  }

  @Override
  public Vector finish(int groupCount) {
    VectorBuilder results = new VectorBuilder(Types.DOUBLE, groupCount);
    for (int group = 0; group < groupCount; group++) {
      results.appendObject(valueCounts[group] == 0 ? null : computePercentile(group));
    }
    return results.build();
  }

  /** The values reserve their own memory. */
  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * valueCounts.length;
  }

  private double computePercentile(int group) {
    double position = fraction * (valueCounts[group] - 1);
    long lowerIndex = (long) Math.floor(position);
    long upperIndex = (long) Math.ceil(position);
    double lower = 0;
    double upper = 0;
    for (long index = 0;
        values.advanceInGroup(group);
        index += hasRowCounts ? values.getRowCount() : 1) {
      lower = index <= lowerIndex ? values.getDouble() : lower;
      upper = index <= upperIndex ? values.getDouble() : upper;
    }
    // Counted values do not tell -0 from 0, so the addition makes every zero positive.
    return interpolateValue(position, lower, upper) + 0.0;
  }
}
