package io.yardmaster.engine.operator;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns given batches. */
public final class ValuesOperator implements Operator {
  private final List<DataType> types;
  private final Iterator<Batch> batches;

  public ValuesOperator(List<DataType> types, Iterator<Batch> batches) {
    this.types = types;
    this.batches = batches;
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    return batches.hasNext() ? batches.next() : null;
  }

  @Override
  public void close() {}
}
