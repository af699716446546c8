package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.PlanNode;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts sorted rows into <i>segments</i>, so that rows with equal keys are in the same one. A
 * segment is the rest of one batch, and the following rows that have its last key.
 */
final class SegmentReader {
  private final Iterator<Batch> batches;
  private final RowOrder order;
  private @Nullable Batch remainder;

  SegmentReader(Iterator<Batch> batches, List<PlanNode.Sort.Key> keys) {
    this.batches = batches;
    this.order = new RowOrder(keys);
  }

  boolean hasSegment() {
    return remainder != null || batches.hasNext();
  }

  void readSegment(Consumer<Batch> consumer) {
    Batch first = remainder == null ? batches.next() : remainder;
    remainder = null;
    consumer.accept(first);
    while (remainder == null && batches.hasNext()) {
      Batch batch = batches.next();
      int end = 0;
      while (end < batch.getRowCount()
          && order.compareRows(first, first.getRowCount() - 1, batch, end) == 0) {
        end++;
      }
      if (end > 0) {
        consumer.accept(batch.slice(0, end));
      }
      if (end < batch.getRowCount()) {
        remainder = batch.slice(end, batch.getRowCount());
      }
    }
  }
}
