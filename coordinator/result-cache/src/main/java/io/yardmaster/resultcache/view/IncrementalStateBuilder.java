package io.yardmaster.resultcache.view;

import io.yardmaster.engine.operator.Aggregator;
import io.yardmaster.engine.vector.Batch;

/** Merges node replies in a hash table, and stores the result as a single run. */
final class IncrementalStateBuilder implements ViewBuilder {
  private static final int MIN_ROWS_BETWEEN_TRUNCATIONS = 1 << 15;

  private final IncrementalView definition;
  private Aggregator merger;
  private long rowsUntilTruncation = MIN_ROWS_BETWEEN_TRUNCATIONS;

  IncrementalStateBuilder(IncrementalView definition) {
    this.definition = definition;
    merger = definition.getLayout().createMerger();
  }

  @Override
  public void addBatch(Batch rows) {
    merger.addBatch(rows);
    rowsUntilTruncation -= rows.getRowCount();
    if (definition.getTruncation() != null && rowsUntilTruncation < 0) {
      Batch keptRows = definition.truncateRows(merger.finish());
      merger = definition.getLayout().createMerger();
      merger.addBatch(keptRows);
      rowsUntilTruncation = Math.max(MIN_ROWS_BETWEEN_TRUNCATIONS, keptRows.getRowCount());
    }
  }

  @Override
  public long getRetainedBytes() {
    return merger.getRetainedBytes();
  }

  @Override
  public IncrementalState finish() {
    return new IncrementalState(
        definition,
        definition.createRun(definition.truncateRows(merger.finish())).stream().toList());
  }
}
