package io.yardmaster.query.operator;

import com.google.common.collect.AbstractIterator;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.protocol.DataType;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects rows of boxed values into batches, one batch at a time. */
public final class RowBatchIterator extends AbstractIterator<Batch> {
  private static final int MAX_BATCH_TEXT_LENGTH = 256 << 10;

  private final List<DataType> types;
  private final Iterator<? extends List<? extends @Nullable Object>> rows;

  public RowBatchIterator(
      List<DataType> types, Iterator<? extends List<? extends @Nullable Object>> rows) {
    this.types = types;
    this.rows = rows;
  }

  @Override
  protected @Nullable Batch computeNext() {
    if (!rows.hasNext()) {
      return endOfData();
    }
    BatchBuilder batch = new BatchBuilder(types);
    long textLength = 0;
    while (batch.getRowCount() < Batch.TARGET_ROW_COUNT
        && textLength < MAX_BATCH_TEXT_LENGTH
        && rows.hasNext()) {
      RequestControl.checkCurrent();
      @Nullable Object[] values = rows.next().toArray();
      batch.appendValues(values);
      for (Object value : values) {
        textLength += value instanceof String text ? text.length() : 0;
      }
    }
    return batch.build();
  }
}
