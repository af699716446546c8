package io.yardmaster.ingest.lookup;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.transaction.WriteSchema;

/** Predicts what nodes will make of written rows and the stored ones (R4), and corrects it. */
sealed interface MergeRule extends LookupRule permits NewKeyRule, SumRangeRule {
  /** Returns the schema of the rows that {@link #mergeRows} returns. */
  WriteSchema getOutputSchema();

  /**
   * Applies {@code rows} to {@code stored}. Returns the rows to write, or throws {@code
   * INVALID_DATA}.
   */
  Batch mergeRows(Batch rows, StoredRows stored);
}
