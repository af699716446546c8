package io.yardmaster.engine.expression;

import io.yardmaster.engine.vector.Batch;
import java.util.Arrays;
import java.util.List;

/**
 * A compiled predicate. Each conjunct sees only the rows that passed the earlier ones. Thread-safe.
 */
public final class RowFilter {
  private final List<Conjunct> conjuncts;

  RowFilter(List<Conjunct> conjuncts) {
    this.conjuncts = conjuncts;
  }

  /** Returns the rows for which the predicate is TRUE. */
  public Batch filter(Batch batch) {
    int[] rows = findRows(batch);
    return batch.retainRows(rows, rows.length);
  }

  /** Returns the ascending indexes of the rows for which the predicate is TRUE. */
  public int[] findRows(Batch batch) {
    int[] rows = Batch.createRowRange(0, batch.getRowCount());
    int count = rows.length;
    for (int index = 0; index < conjuncts.size() && count > 0; index++) {
      count = conjuncts.get(index).retainRows(batch, rows, count);
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }
}
