package io.yardmaster.ingest.lookup;

import io.yardmaster.admission.Budget;
import io.yardmaster.admission.RejectedException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;

/**
 * The keys that earlier chunks of a partial update created, which no lookup can see. A rule that
 * {@linkplain NewKeyRule#usesTimeAsSequence uses its time as the sequence} would omit their
 * deletions.
 */
final class CreatedKeys implements AutoCloseable {
  private final NewKeyRule rule;
  private final Budget memory;
  private final KeySet keys;

  CreatedKeys(NewKeyRule rule, Budget memory) {
    this.rule = rule;
    this.memory = memory;
    keys = new KeySet(rule.table(), memory);
  }

  /**
   * Adds the created keys that {@code rows} delete to {@code stored}, and tracks their new ones.
   */
  void addChunk(Batch rows, StoredRows stored) {
    Batch createdRows = rows.retainRows(row -> rule.createsKey(rows, row, stored));
    Batch deletions =
        rows.retainRows(
            row ->
                rule.isDeletion(rows, row) && stored.findValues(stored.getKey(rows, row)) == null);
    if (deletions.getRowCount() > 0) {
      if (!keys.isOpen()) {
        throw memory.reject(
            RejectedException.Reason.EXHAUSTED,
            "the partial update cannot track all keys that it creates; send its deletions in a separate load");
      }
      int[] ids = keys.findIds(deletions);
      for (int row = 0; row < ids.length; row++) {
        if (ids[row] != KeyTable.ABSENT) {
          stored.putValues(stored.getKey(deletions, row), rule.getNewKeyTimes());
        }
      }
    }
    keys.addKeys(createdRows);
  }

  @Override
  public void close() {
    keys.close();
  }
}
