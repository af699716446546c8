package io.yardmaster.resultcache.view;

import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.vector.Batch;
import java.util.List;

/** Builds the state of a view on the coordinator, from the rows of its input. Thread-safe. */
public final class InputRowsBuilder {
  private final ViewDefinition view;
  private final ViewBuilder builder;

  public InputRowsBuilder(ViewDefinition view) {
    this.view = view;
    this.builder = view.createBuilder();
  }

  /** {@code rows} have {@link ViewDefinition#getInputColumns}. */
  public void addRows(List<Batch> rows, MemoryPool memory) {
    for (Batch groups : DeltaEvaluator.evaluatePlan(view.getQueryPlan(), rows, memory)) {
      synchronized (this) {
        builder.addBatch(groups);
      }
    }
  }

  public synchronized long getRetainedBytes() {
    return builder.getRetainedBytes();
  }

  public synchronized ViewState finishState() {
    return builder.finish();
  }
}
