package io.yardmaster.engine.operator;

import io.yardmaster.engine.expression.RowFilter;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns the rows that pass a filter. */
public final class FilterOperator implements Operator {
  private final Operator input;
  private final RowFilter filter;

  public FilterOperator(Operator input, RowFilter filter) {
    this.input = input;
    this.filter = filter;
  }

  @Override
  public List<DataType> getTypes() {
    return input.getTypes();
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = input.readBatch();
    return batch == null ? null : filter.filter(batch);
  }

  @Override
  public long getScannedRowCount() {
    return input.getScannedRowCount();
  }

  @Override
  public void close() {
    input.close();
  }
}
