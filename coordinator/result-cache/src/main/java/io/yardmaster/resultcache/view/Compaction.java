package io.yardmaster.resultcache.view;

import io.yardmaster.engine.EngineException;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/** A merge of adjacent runs of a {@link ViewState} that is too long for a query to wait for. */
public final class Compaction {

  private final ViewDefinition definition;
  private final List<SortedRun> runs;
  private final boolean includesBase;

  Compaction(ViewDefinition definition, List<SortedRun> runs, boolean includesBase) {
    this.definition = definition;
    this.runs = runs;
    this.includesBase = includesBase;
  }

  /** Returns about the peak memory of {@link #mergeRuns}. */
  public long estimateWorkingBytes() {
    return runs.stream().mapToLong(run -> run.estimateWorkingBytes(run.getRowCount())).sum();
  }

  /**
   * Returns a function that substitutes the merged run in any state that still has all the original
   * ones, such as those of later versions.
   *
   * @throws EngineException if a sum overflows
   */
  public UnaryOperator<ViewState> mergeRuns() {
    List<SortedRun> merged =
        definition.mergeRuns(runs, includesBase).map(run -> run.withParts(runs)).stream().toList();
    return state -> {
      List<SortedRun> newRuns = new ArrayList<>(state.getRuns());
      int start = Collections.indexOfSubList(newRuns, runs);
      if (start < 0) {
        return state;
      }
      newRuns.subList(start, start + runs.size()).clear();
      newRuns.addAll(start, merged);
      return new ViewState(definition, newRuns);
    };
  }
}
