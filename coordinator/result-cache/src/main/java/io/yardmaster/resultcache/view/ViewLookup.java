package io.yardmaster.resultcache.view;

import io.yardmaster.engine.EngineException;
import java.util.List;

/** One way to compute a fragment's rows for a partition from views. Thread-safe. */
public interface ViewLookup {
  List<ViewDefinition> getViews();

  /**
   * Computes the rows from a state of each of {@link #getViews}, all at one version of a partition.
   *
   * @throws EngineException if a predicate fails or a sum overflows. The cause may be a row that
   *     the query does not read, so only a scan can decide whether the query fails.
   */
  Answer computeAnswer(List<ViewState> states, WorkingMemory memory);

  /** Returns the {@link FilterCost} of {@link #computeAnswer}, in a small part of its time. */
  long estimateVisitCount(List<ViewState> states);

  /**
   * Returns the views to build before retractions use up the reserve of {@code states}. Requires
   * states that were built from all rows, and so at their capacity.
   */
  default List<ViewDefinition> listRefills(List<ViewState> states, WorkingMemory memory) {
    return List.of();
  }
}
