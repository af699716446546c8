package io.yardmaster.resultcache.view;

import com.google.common.primitives.Longs;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.Aggregator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.resultcache.run.KeyNumbering;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the replies to {@link ViewDefinition#getBuildPlan} as they arrive. Its methods throw
 * {@link EngineException} if a sum overflows. Not thread-safe.
 */
public final class ViewBuilder {
  private static final int MIN_ROWS_BETWEEN_TRUNCATIONS = 1 << 15;

  private final ViewDefinition definition;
  private final FilterCost.@Nullable Counter filterCounter;
  private Aggregator merger;
  private @Nullable SeriesCutoffs cutoffs;
  private long rowsUntilTruncation = MIN_ROWS_BETWEEN_TRUNCATIONS;

  ViewBuilder(ViewDefinition definition, FilterCost.@Nullable Counter filterCounter) {
    this.filterCounter = filterCounter;
    this.definition = definition;
    merger = definition.getLayout().createMerger();
  }

  public void addBatch(Batch rows) {
    Batch candidates = cutoffs == null ? rows : cutoffs.removeLaterRows(rows);
    merger.addBatch(candidates);
    if (filterCounter != null) {
      filterCounter.addBatch(candidates);
    }
    rowsUntilTruncation -= candidates.getRowCount();
    if (definition.getTruncation() != null && rowsUntilTruncation < 0) {
      Batch keptRows = definition.truncateRows(merger.finish());
      merger = definition.getLayout().createMerger();
      merger.addBatch(keptRows);
      cutoffs = new SeriesCutoffs(definition, keptRows);
      // With fewer rows than the series can hold, another sort would remove few of them.
      rowsUntilTruncation =
          Longs.max(
              MIN_ROWS_BETWEEN_TRUNCATIONS,
              keptRows.getRowCount(),
              countSeries(keptRows) * definition.getTruncation().getCapacity()
                  - keptRows.getRowCount());
    }
  }

  /** Returns the working memory, which may be ten times the size of the finished state. */
  public long getRetainedBytes() {
    return merger.getRetainedBytes()
        + (cutoffs == null ? 0 : cutoffs.getRetainedBytes())
        + (filterCounter == null ? 0 : filterCounter.getRetainedBytes());
  }

  /** Returns whether filtering the rows so far costs more than scanning {@code scannedRowCount}. */
  public boolean isFilterTooCostly(long scannedRowCount) {
    return filterCounter != null && filterCounter.isTooCostly(scannedRowCount);
  }

  private long countSeries(Batch rows) {
    int keyCount = definition.getLeadingKeyCount();
    return keyCount == 0
        ? 1
        : KeyNumbering.create(definition.getBuildTypes().subList(0, keyCount), List.of(rows))
            .keys()
            .getRowCount();
  }

  public ViewState finish() {
    return new ViewState(
        definition, definition.createRun(merger.finish(), /* isBase= */ true).stream().toList());
  }
}
