package io.yardmaster.resultcache.run;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import java.util.BitSet;

/** Selects the rows for whose key at {@code keyIndex}, as the only column, a predicate is TRUE. */
public record KeyPredicate(int keyIndex, Evaluator predicate) implements KeyCondition {
  @Override
  public BitSet findRanks(KeyColumn key) {
    BitSet matches = new BitSet();
    for (int start = 0; start < key.getCardinality(); start += Batch.TARGET_ROW_COUNT) {
      RequestControl.checkCurrent();
      int end = Math.min(key.getCardinality(), start + Batch.TARGET_ROW_COUNT);
      Vector results =
          predicate.evaluate(
              Batch.of(end - start, key.selectRanks(Batch.createRowRange(start, end))));
      for (int rank = start; rank < end; rank++) {
        if (results.getBoolean(rank - start)) {
          matches.set(rank);
        }
      }
    }
    return matches;
  }
}
