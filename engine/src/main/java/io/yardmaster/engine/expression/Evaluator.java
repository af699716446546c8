package io.yardmaster.engine.expression;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import java.util.List;

/** A compiled expression. Thread-safe. */
@FunctionalInterface
public interface Evaluator {
  /** Returns one value for each row of {@code batch}, or throws EVALUATION_ERROR. */
  Vector evaluate(Batch batch);

  static Vector[] evaluateAll(List<Evaluator> evaluators, Batch batch) {
    Vector[] results = new Vector[evaluators.size()];
    for (int index = 0; index < results.length; index++) {
      results[index] = evaluators.get(index).evaluate(batch);
    }
    return results;
  }
}
