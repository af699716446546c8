package io.yardmaster.engine.expression;

import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.function.Function;

/**
 * How a function is computed. Most functions are written as a kernel and passed to one of the
 * factories; only those that evaluate their arguments lazily or prepare a constant implement {@link
 * #bind} themselves.
 */
@FunctionalInterface
public interface Implementation {
  /** Returns a thread-safe evaluator of a type-checked {@code call}. */
  Evaluator bind(Call call, List<Evaluator> arguments);

  /** Computes all the rows of one or more argument vectors. */
  @FunctionalInterface
  interface VectorKernel {
    Vector apply(Vector[] arguments, DataType resultType);
  }

  /** Appends the result for one row, which may be NULL, to {@code output}. */
  @FunctionalInterface
  interface RowKernel {
    void apply(Vector[] arguments, int row, VectorBuilder output);

    default Vector applyToRows(Vector[] arguments, int rowCount, DataType resultType) {
      VectorBuilder output = VectorBuilder.createBounded(resultType, rowCount);
      for (int row = 0; row < rowCount; row++) {
        apply(arguments, row, output);
      }
      return output.build();
    }
  }

  /**
   * Returns NULL where any argument is NULL; {@code kernel} sees only the other rows. It reports
   * overflow by throwing {@link ArithmeticException} or {@link java.time.DateTimeException}.
   */
  static Implementation ofVectors(VectorKernel kernel) {
    return (call, arguments) -> new NullPropagatingEvaluator(call, arguments, kernel);
  }

  /** Like {@link #ofVectors}, one row at a time. */
  static Implementation ofRows(RowKernel kernel) {
    return ofVectors(
        (arguments, resultType) -> kernel.applyToRows(arguments, arguments[0].size(), resultType));
  }

  /** Calls {@code kernel} for every row, NULL arguments included. */
  static Implementation ofNullableRows(RowKernel kernel) {
    return (call, arguments) ->
        batch ->
            kernel.applyToRows(
                Evaluator.evaluateAll(arguments, batch), batch.getRowCount(), call.type());
  }

  /** Chooses the implementation once for each call, from its types or constant arguments. */
  static Implementation specialize(Function<Call, Implementation> factory) {
    return (call, arguments) -> factory.apply(call).bind(call, arguments);
  }
}
