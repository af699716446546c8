package io.yardmaster.engine.operator;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.protocol.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts, keeping only the first {@code maxRowCount} rows. Whenever it holds twice that many, it
 * drops the later half, and from then on refuses a row that is not before the last one kept. For a
 * small limit nearly every row thus costs one comparison and no copy.
 */
public final class Sorter implements BlockingOperator.RowCollector {
  /** The row indexes, and the merge sort's copy of them. */
  private static final long SORT_BYTES_PER_ROW = 2L * Integer.BYTES;

  private final List<DataType> types;
  private final RowOrder order;
  private final long maxRowCount;
  private BatchBuilder rows;
  private @Nullable Batch lastKeptRow;

  /** {@code maxRowCount} is positive, or {@link LimitOperator#NO_LIMIT}. */
  public Sorter(List<DataType> types, RowOrder order, long maxRowCount) {
    this.types = types;
    this.order = order;
    this.maxRowCount = maxRowCount;
    rows = new BatchBuilder(types);
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public void addBatch(Batch batch) {
    Batch bound = lastKeptRow;
    rows.appendAll(
        bound == null
            ? batch
            : batch.retainRows(row -> order.compareRows(batch, row, bound, 0) < 0));
    if (rows.getRowCount() / 2 >= maxRowCount) {
      Batch kept = finish();
      rows = new BatchBuilder(types);
      rows.appendAll(kept);
      lastKeptRow = kept.slice(kept.getRowCount() - 1, kept.getRowCount()).compact();
    }
  }

  @Override
  public long getRetainedBytes() {
    return rows.getRetainedBytes() + SORT_BYTES_PER_ROW * rows.getRowCount();
  }

  @Override
  public Batch finish() {
    Batch batch = rows.build();
    return batch.selectRows(
        order.sortRows(batch), (int) Math.min(batch.getRowCount(), maxRowCount));
  }
}
