package io.yardmaster.testing.history;

import java.util.function.ObjIntConsumer;

/**
 * The effect of one load on the contents of its table.
 *
 * <p>All three key models have this form. An appended row is added. A row that replaces another
 * (UNIQUE) or is folded into it (AGGREGATE) removes the old row and adds the resulting one. The
 * effect is known in advance because the workload writes a key again only after its previous write
 * was acknowledged.
 */
public record RowChanges(RowList added, RowList removed) {
  public RowChanges() {
    this(new RowList(), new RowList());
  }

  /** Passes each row to {@code action} with its sign: 1 if added, -1 if removed. */
  void forEach(ObjIntConsumer<Row> action) {
    for (int index = 0; index < added.size(); index++) {
      action.accept(added.get(index), 1);
    }
    for (int index = 0; index < removed.size(); index++) {
      action.accept(removed.get(index), -1);
    }
  }
}
