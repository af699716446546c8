package io.yardmaster.resultcache.view;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.resultcache.run.RowRanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Reads a row count and other measures by group, from one view for each disjoint filter. */
final class MeasureReader {
  private final List<Expr> groups;
  private final RowLayout layout;
  private final List<ViewReader> readers = new ArrayList<>();

  MeasureReader(
      RowSource source,
      List<FilterSplit> filters,
      List<Expr> groups,
      Collection<Measure> measures,
      RangeOrder order) {
    this.groups = groups;
    Set<Measure> allMeasures = new LinkedHashSet<>(measures);
    allMeasures.add(Measure.ROW_COUNT);
    layout = RowLayout.create(groups, ImmutableList.sortedCopyOf(Measure.ORDER, allMeasures));
    for (FilterSplit filter : filters) {
      readers.add(ViewReader.forMeasures(source, filter, groups, layout.measures(), order));
    }
  }

  RowLayout getLayout() {
    return layout;
  }

  List<ViewReader> getReaders() {
    return readers;
  }

  /** {@code rows} come from {@link #mergeMeasures}. */
  Vector getMeasureColumn(Batch rows, Measure measure) {
    List<Measure> measures = layout.measures();
    return rows.getColumn(rows.getColumnCount() - measures.size() + measures.indexOf(measure));
  }

  /**
   * Returns the values of the first {@code groupCount} groups that have rows, with their measures.
   * Without groups, returns one row.
   */
  Batch mergeMeasures(List<RunSelection> selections, int groupCount, WorkingMemory memory) {
    if (!groups.isEmpty() && selections.size() == 1 && selections.getFirst().hasUniqueGroups()) {
      memory.reserveBytes(
          (long) Long.BYTES * layout.types().size() * selections.getFirst().ranges().getRowCount());
      return selections.getFirst().readRows();
    }
    RowLayout rollup =
        groupCount == groups.size()
            ? layout
            : RowLayout.create(groups.subList(0, groupCount), layout.measures());
    if (!groups.isEmpty() && selections.isEmpty()) {
      return new BatchBuilder(rollup.types()).build();
    }
    boolean sumsRanges =
        !selections.isEmpty() && layout.isInvertible() && RunSelection.areSummable(selections);
    memory.reserveBytes(
        RunSelection.estimateWorkingBytes(
            selections, sumsRanges ? RowRanges::size : RowRanges::getRowCount));
    Batch merged =
        sumsRanges
            ? RunSelection.sumGroups(selections, rollup)
            : rollup.mergeRows(Lists.transform(selections, RunSelection::readRows));
    Vector rowCounts = merged.getColumn(groupCount);
    return groups.isEmpty() ? merged : merged.retainRows(row -> rowCounts.getLong(row) > 0);
  }
}
