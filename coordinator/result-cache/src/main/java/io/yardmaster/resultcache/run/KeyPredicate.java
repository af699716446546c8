package io.yardmaster.resultcache.run;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows for whose key at {@code keyIndex}, as the only column, a predicate is TRUE.
 *
 * @param prefilter passes at least those keys
 */
public record KeyPredicate(int keyIndex, Evaluator predicate, @Nullable SubstringFilter prefilter)
    implements KeyCondition {
  // Neighbors in a dictionary share their prefixes, so the samples are many and short.
  private static final int SAMPLE_COUNT = 32;
  private static final int SAMPLE_SIZE = 8;

  @Override
  public BitSet findRanks(KeyColumn key) {
    BitSet matches = new BitSet();
    for (int start = 0; start < key.getCardinality(); start += Batch.TARGET_ROW_COUNT) {
      RequestControl.checkCurrent();
      int end = Math.min(key.getCardinality(), start + Batch.TARGET_ROW_COUNT);
      int[] ranks =
          prefilter == null
              ? Batch.createRowRange(start, end)
              : key.findCandidates(prefilter, start, end);
      if (ranks.length > 0) {
        Vector results = predicate.evaluate(Batch.of(ranks.length, key.selectRanks(ranks)));
        for (int index = 0; index < ranks.length; index++) {
          if (results.getBoolean(index)) {
            matches.set(ranks[index]);
          }
        }
      }
    }
    return matches;
  }

  /** Returns for about how many values of {@code key} the predicate is evaluated. */
  int estimateCandidateCount(KeyColumn key) {
    int stride = key.getCardinality() / SAMPLE_COUNT;
    if (prefilter == null || stride < SAMPLE_SIZE) {
      return key.getCardinality();
    }
    long candidateCount = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      int start = sample * stride;
      candidateCount += key.findCandidates(prefilter, start, start + SAMPLE_SIZE).length;
    }
    return (int) (candidateCount * stride / SAMPLE_SIZE);
  }
}
