package io.yardmaster.ingest.lookup;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds a key that one partial update deletes and writes again, which no lookup can see. */
public final class DeletedKeys implements AutoCloseable {
  private final NewKeyRule rule;
  private final StoredRows deletions;
  private @Nullable List<@Nullable Object> rewrittenKey;

  public DeletedKeys(KeyLookup lookup, NewKeyRule rule) {
    this.rule = rule;
    deletions = new StoredRows(rule.table(), lookup.memory());
  }

  public void addRows(Batch rows) {
    deletions.addKeys(rows.retainRows(row -> rule.isDeletion(rows, row)));
    for (int row = 0; row < rows.getRowCount() && rewrittenKey == null; row++) {
      List<@Nullable Object> key = deletions.getKey(rows, row);
      if (rule.isDeletion(rows, row)) {
        deletions.putValues(key, List.of());
      } else if (deletions.findValues(key) != null) {
        rewrittenKey = key;
      }
    }
  }

  public void requireNoRewrittenKey() {
    if (rewrittenKey != null) {
      throw new YardmasterException(
          ErrorCode.INVALID_DATA,
          "Key %s: the partial update deletes the key and writes it again without a NOT NULL or time-default column; send all such columns, or send the deletion in a separate load"
              .formatted(rewrittenKey));
    }
  }

  @Override
  public void close() {
    deletions.close();
  }
}
