package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.operator.Sorter;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeaps;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps only the top rows of the first batch of a top-N's input. The engine's {@link Sorter} sorts
 * its first batch whole, and has a bound that rejects rows only afterwards.
 */
final class TopRowsFilter implements Operator {
  private final Operator input;
  private final RowOrder order;
  private final int rowCount;
  private boolean isFirstBatch = true;

  /** {@code rowCount} is positive. */
  TopRowsFilter(Operator input, List<PlanNode.Sort.Key> keys, int rowCount) {
    this.input = input;
    this.order = new RowOrder(keys);
    this.rowCount = rowCount;
  }

  @Override
  public List<DataType> getTypes() {
    return input.getTypes();
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = input.readBatch();
    if (batch != null && isFirstBatch && batch.getRowCount() / 2 > rowCount) {
      batch = selectTopRows(batch);
    }
    isFirstBatch = false;
    return batch;
  }

  @Override
  public void close() {
    input.close();
  }

  /** Of rows that tie, the earlier ones stay, as in a stable sort. */
  private Batch selectTopRows(Batch batch) {
    IntComparator lastRowFirst =
        (left, right) -> {
          int comparison = order.compareRows(batch, right, batch, left);
          return comparison != 0 ? comparison : right - left;
        };
    int[] heap = Batch.createRowRange(0, rowCount);
    IntHeaps.makeHeap(heap, rowCount, lastRowFirst);
    for (int row = rowCount; row < batch.getRowCount(); row++) {
      if (order.compareRows(batch, row, batch, heap[0]) < 0) {
        heap[0] = row;
        IntHeaps.downHeap(heap, rowCount, 0, lastRowFirst);
      }
    }
    Arrays.sort(heap);
    return batch.retainRows(heap, rowCount);
  }
}
