package io.yardmaster.ingest.lookup;

import io.yardmaster.admission.Budget;
import io.yardmaster.admission.RejectedException;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import org.jspecify.annotations.Nullable;

/** Finds a key that one partial update deletes and writes again, which no lookup can see. */
public final class DeletedKeys implements AutoCloseable {
  private final NewKeyRule rule;
  private final Budget memory;
  private final KeySet keys;
  private int deletedKeyCount;
  private @Nullable YardmasterException failure;

  public DeletedKeys(NewKeyRule rule, Budget memory) {
    this.rule = rule;
    this.memory = memory;
    keys = new KeySet(rule.table(), memory);
  }

  public void addRows(Batch rows) {
    Batch deletions = rows.retainRows(row -> rule.isDeletion(rows, row));
    keys.addKeys(deletions);
    if (keys.isOpen()) {
      findRewrittenKey(rows);
    } else if (failure == null && deletions.getRowCount() < rows.getRowCount()) {
      failure =
          memory.reject(
              RejectedException.Reason.EXHAUSTED,
              "the partial update cannot track more than deletedKeyCount=%d; send its deletions in a separate load"
                  .formatted(deletedKeyCount));
    }
  }

  public void requireNoRewrittenKey() {
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void close() {
    keys.close();
  }

  private void findRewrittenKey(Batch rows) {
    int[] ids = keys.findIds(rows);
    for (int row = 0; row < ids.length && failure == null; row++) {
      if (rule.isDeletion(rows, row)) {
        deletedKeyCount = Math.max(deletedKeyCount, ids[row] + 1);
      } else if (ids[row] != KeyTable.ABSENT && ids[row] < deletedKeyCount) {
        failure =
            new YardmasterException(
                ErrorCode.INVALID_DATA,
                "Key %s: the partial update deletes the key and writes it again without a NOT NULL or time-default column; send all such columns, or send the deletion in a separate load"
                    .formatted(
                        rows.getRow(row)
                            .subList(0, rule.table().definition().getKeyColumnCount())));
      }
    }
  }
}
