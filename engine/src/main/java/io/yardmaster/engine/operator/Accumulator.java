package io.yardmaster.engine.operator;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate function for all the groups of an {@link Aggregator}. */
public interface Accumulator {
  DataType getResultType();

  /** Makes room for the groups below {@code groupCapacity}, which only rises. */
  void growTo(int groupCapacity);

  /** Adds each row of {@code arguments} to the group that {@code groups} gives for it. */
  void addRows(int[] groups, Batch arguments);

  /** Returns the results of the first {@code groupCount} groups. */
  Vector finish(int groupCount);

  long getRetainedBytes();

  /** Returns a function of rule Q1, or throws INVALID_ARGUMENT if it does not take these types. */
  static Accumulator create(PlanNode.Aggregate.Function function, List<DataType> argumentTypes) {
    int count = argumentTypes.size();
    Accumulator accumulator =
        switch (function) {
          case COUNT -> new CountAccumulator();
          case SUM -> count == 1 ? createSum(argumentTypes.getFirst()) : null;
          case MIN ->
              count == 1 ? new ExtremumAccumulator(argumentTypes, /* maximum= */ false) : null;
          case MAX ->
              count == 1 ? new ExtremumAccumulator(argumentTypes, /* maximum= */ true) : null;
          case MIN_BY ->
              count == 2 ? new ExtremumAccumulator(argumentTypes, /* maximum= */ false) : null;
          case MAX_BY ->
              count == 2 ? new ExtremumAccumulator(argumentTypes, /* maximum= */ true) : null;
          case FUNCTION_UNSPECIFIED, UNRECOGNIZED -> null;
        };
    if (accumulator == null) {
      throw EngineException.invalidArgument(
          "No aggregate matches " + function + Types.format(argumentTypes));
    }
    return accumulator;
  }

  private static @Nullable Accumulator createSum(DataType type) {
    return switch (type.getKind()) {
      case BOOLEAN, TINYINT, SMALLINT, INT, BIGINT -> new ExactSumAccumulator(Types.BIGINT);
      case DECIMAL ->
          new ExactSumAccumulator(
              Types.createDecimal(Types.MAX_DECIMAL_PRECISION, type.getScale()));
      case FLOAT, DOUBLE -> new DoubleSumAccumulator();
      default -> null;
    };
  }
}
