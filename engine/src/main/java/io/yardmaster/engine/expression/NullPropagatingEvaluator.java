package io.yardmaster.engine.expression;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import java.time.DateTimeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the rows that have a NULL argument before it calls a kernel, and returns NULL for them.
 * Kernels then need no test for NULL, and cannot fail on a value that is not there.
 */
record NullPropagatingEvaluator(
    Call call, List<Evaluator> arguments, Implementation.VectorKernel kernel) implements Evaluator {

  @Override
  public Vector evaluate(Batch batch) {
    Vector[] values = Evaluator.evaluateAll(arguments, batch);
    int[] resultRows = markNullRows(values, batch.getRowCount());
    if (resultRows == null) {
      return applyKernel(values);
    }
    int[] argumentRows = new int[resultRows.length];
    int count = 0;
    for (int row = 0; row < resultRows.length; row++) {
      if (resultRows[row] == 0) {
        resultRows[row] = count;
        argumentRows[count++] = row;
      }
    }
    for (int index = 0; index < values.length; index++) {
      values[index] = values[index].select(argumentRows, count);
    }
    return applyKernel(values).selectOrNull(resultRows, resultRows.length);
  }

  /** Returns -1 for each row with a NULL and 0 for the others, or null if there is no NULL. */
  private static int @Nullable [] markNullRows(Vector[] values, int rowCount) {
    int[] marks = null;
    for (Vector value : values) {
      for (int row = 0; value.mayHaveNulls() && row < rowCount; row++) {
        if (value.isNull(row)) {
          marks = marks == null ? new int[rowCount] : marks;
          marks[row] = -1;
        }
      }
    }
    return marks;
  }

  private Vector applyKernel(Vector[] values) {
    try {
      return kernel.apply(values, call.type());
    } catch (ArithmeticException | DateTimeException e) {
      throw EngineException.evaluationError(
          "%s value is out of range in function=%s: %s"
              .formatted(Types.format(call.type()), call.function(), e.getMessage()));
    }
  }
}
