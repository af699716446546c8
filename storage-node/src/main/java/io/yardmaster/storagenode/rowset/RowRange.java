package io.yardmaster.storagenode.rowset;

import io.yardmaster.engine.vector.Batch;

/** The rows of {@code batch} from {@code fromRow} up to, but without, {@code toRow}. */
public record RowRange(Batch batch, int fromRow, int toRow) {
  public static RowRange of(Batch batch) {
    return new RowRange(batch, 0, batch.getRowCount());
  }

  public int getRowCount() {
    return toRow - fromRow;
  }
}
