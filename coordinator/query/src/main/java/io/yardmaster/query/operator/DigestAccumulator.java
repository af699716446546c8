package io.yardmaster.query.operator;

import com.tdunning.math.stats.MergingDigest;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A percentile in bounded memory: exact for a small group, and from a t-digest for a large one. Its
 * arguments are the value and the fraction.
 */
final class DigestAccumulator implements Accumulator {
  /** An upper bound on a group's exact values, and on its digest. */
  static final int MAX_GROUP_BYTES = 96 << 10;

  private static final int MAX_EXACT_VALUE_COUNT = 8_192;
  private static final int COMPRESSION = 250;
  private static final int EMPTY_GROUP_BYTES = 128;

  private static final class Group {
    DoubleArrayList values = new DoubleArrayList();
    @Nullable MergingDigest digest;

    double computePercentile(double fraction) {
      if (digest != null) {
        return digest.quantile(fraction);
      }
      values.unstableSort(null);
      double position = fraction * (values.size() - 1);
      return PercentileAccumulator.interpolateValue(
          position,
          values.getDouble((int) Math.floor(position)),
          values.getDouble((int) Math.ceil(position)));
    }
  }

  private @Nullable Group[] states = {};
  private long stateBytes;
  private double fraction;

  @Override
  public DataType getResultType() {
    return Types.DOUBLE;
  }

  @Override
  public void growTo(int groupCapacity) {
    states = Arrays.copyOf(states, groupCapacity);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    Vector values = arguments.getColumn(0);
    for (int row = 0; row < groups.length; row++) {
      if (!values.isNull(row)) {
        fraction = arguments.getColumn(1).getDouble(row);
        addValue(getOrCreateState(groups[row]), values.getDouble(row));
      }
    }
  }

  @Override
  public Vector finish(int groupCount) {
    VectorBuilder results = new VectorBuilder(Types.DOUBLE, groupCount);
    for (int group = 0; group < groupCount; group++) {
      RequestControl.checkCurrent();
      Group state = states[group];
      results.appendObject(state == null ? null : state.computePercentile(fraction));
    }
    return results.build();
  }

  @Override
  public long getRetainedBytes() {
    return stateBytes + (long) EMPTY_GROUP_BYTES * states.length;
  }

  private Group getOrCreateState(int group) {
    Group state = states[group];
    if (state == null) {
      state = new Group();
      states[group] = state;
    }
    return state;
  }

  private void addValue(Group state, double value) {
    if (!Double.isFinite(value)) {
      throw EngineException.evaluationError(
          "percentile_approx got value=%s, expected a finite number".formatted(value));
    }
    if (state.digest != null) {
      state.digest.add(value);
      return;
    }
    state.values.add(value);
    stateBytes += MAX_GROUP_BYTES / MAX_EXACT_VALUE_COUNT;
    if (state.values.size() > MAX_EXACT_VALUE_COUNT) {
      MergingDigest digest = new MergingDigest(COMPRESSION);
      state.values.doubleStream().forEach(digest::add);
      state.values = new DoubleArrayList();
      state.digest = digest;
    }
  }
}
