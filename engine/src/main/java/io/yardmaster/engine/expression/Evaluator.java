package io.yardmaster.engine.expression;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorTooLargeException;
import java.util.List;

/** A compiled expression. Thread-safe. */
@FunctionalInterface
public interface Evaluator {
  /** Bounds the temporary memory of the arguments of one call, and of one projection. */
  int MAX_RESULT_BYTES = 16 << 20;

  /** Returns one value for each row of {@code batch}, or throws EVALUATION_ERROR. */
  Vector evaluate(Batch batch);

  /** Throws {@link VectorTooLargeException} once the results exceed {@link #MAX_RESULT_BYTES}. */
  static Vector[] evaluateAll(List<Evaluator> evaluators, Batch batch) {
    Vector[] results = new Vector[evaluators.size()];
    long byteCount = 0;
    for (int index = 0; index < results.length; index++) {
      Vector result = evaluators.get(index).evaluate(batch);
      byteCount +=
          (long) Long.BYTES * result.size()
              + Math.min(result.sumStringLengths(), result.getStringBytes().length);
      if (byteCount > MAX_RESULT_BYTES) {
        throw new VectorTooLargeException(byteCount, MAX_RESULT_BYTES);
      }
      results[index] = result;
    }
    return results;
  }
}
