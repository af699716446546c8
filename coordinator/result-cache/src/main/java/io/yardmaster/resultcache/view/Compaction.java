package io.yardmaster.resultcache.view;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/** A merge of adjacent runs of a {@link ViewState} that is too long for a query to wait for. */
public final class Compaction {
  /** The hash table's entry and the sort's indexes. */
  private static final int WORKING_BYTES_PER_ROW = 48;

  /** An accumulator or a dictionary's hash table, with its growth slack, and the merged vector. */
  private static final int WORKING_BYTES_PER_VALUE = 32;

  private final ViewDefinition definition;
  private final List<SortedRun> runs;
  private final boolean includesBase;

  Compaction(ViewDefinition definition, List<SortedRun> runs, boolean includesBase) {
    this.definition = definition;
    this.runs = runs;
    this.includesBase = includesBase;
  }

  /** Returns about the peak memory of {@link #mergeRuns}, which copies strings three times. */
  public long estimateWorkingBytes() {
    long bytesPerRow =
        WORKING_BYTES_PER_ROW + (long) WORKING_BYTES_PER_VALUE * definition.getBuildTypes().size();
    return runs.stream()
        .mapToLong(run -> bytesPerRow * run.getRowCount() + 3 * sumStringLengths(run))
        .sum();
  }

  /**
   * Returns a function that substitutes the merged run in any state that still has all the original
   * ones, such as those of later versions.
   *
   * @throws EngineException if a sum overflows
   */
  public UnaryOperator<ViewState> mergeRuns() {
    List<SortedRun> merged =
        definition
            .createRun(definition.getLayout().mergeRows(SortedRun.readAllRows(runs)), includesBase)
            .stream()
            .toList();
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

  private long sumStringLengths(SortedRun run) {
    List<DataType> types = definition.getBuildTypes();
    long byteCount = 0;
    for (Batch rows : SortedRun.readAllRows(List.of(run))) {
      for (int column = 0; column < types.size(); column++) {
        byteCount +=
            Types.isString(types.get(column)) ? rows.getColumn(column).sumStringLengths() : 0;
      }
    }
    return byteCount;
  }
}
