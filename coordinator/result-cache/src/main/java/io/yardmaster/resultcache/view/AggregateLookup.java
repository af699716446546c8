package io.yardmaster.resultcache.view;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.RowRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Answers an aggregate. Counts and sums come from one view for each filter. So do extrema if the
 * table only appends rows; otherwise they come from the views of {@link ExtremumLookup}s.
 */
final class AggregateLookup implements ViewLookup {
  /** Bounds the working memory of a rollup of several partitions, at about 100 bytes a range. */
  private static final int MAX_COMBINED_RANGE_COUNT = 250_000;

  private final List<Expr> groups;
  private final List<Measure> calls;
  private final RowLayout layout;
  private final List<ViewReader> readers = new ArrayList<>();
  private final List<ExtremumLookup> extrema = new ArrayList<>();
  private final List<ViewDefinition> views = new ArrayList<>();

  /** The aggregate's input is the union of the disjoint {@code filters} of {@code source}. */
  AggregateLookup(
      RowSource source,
      List<FilterSplit> filters,
      List<Expr> groups,
      List<Measure> calls,
      boolean isAppendOnly) {

    this.groups = groups;
    this.calls = calls;
    Set<Measure> measures = new LinkedHashSet<>(List.of(Measure.ROW_COUNT));
    Map<Measure, List<Measure>> extremaByKey = new LinkedHashMap<>();
    for (Measure call : calls) {
      if (call.isCount()) {
        measures.add(countValues(call));
      } else if (call.isSum()) {
        Collections.addAll(measures, call, countValues(call));
      } else if (isAppendOnly) {
        Collections.addAll(measures, call, call.getKeyMeasure());
      } else {
        extremaByKey.computeIfAbsent(call.getKeyMeasure(), _ -> new ArrayList<>()).add(call);
      }
    }
    layout = RowLayout.create(groups, ImmutableList.sortedCopyOf(Measure.ORDER, measures));
    for (FilterSplit filter : filters) {
      readers.add(ViewReader.forMeasures(source, filter, groups, layout.measures()));
      views.add(readers.getLast().getView());
    }
    for (List<Measure> extremumCalls : extremaByKey.values()) {
      extrema.add(new ExtremumLookup(source, filters, groups, extremumCalls));
      views.addAll(extrema.getLast().getReader().getViews());
    }
  }

  @Override
  public List<ViewDefinition> getViews() {
    return Collections.unmodifiableList(views);
  }

  @Override
  public Answer computeAnswer(List<ViewState> states, WorkingMemory memory) {
    return computeRollup(List.of(this), List.of(states), groups.size(), memory);
  }

  int getGroupCount() {
    return groups.size();
  }

  List<Measure> getCalls() {
    return calls;
  }

  boolean hasResidualFilter() {
    return Iterables.any(readers, ViewReader::hasResidualFilter);
  }

  /** Returns the selected rows of the first views, whose row counts decide which groups exist. */
  List<RunSelection> selectRows(List<ViewState> states, int groupCount) {
    List<RunSelection> selections = new ArrayList<>();
    for (ViewRead read : ViewRead.pairStates(readers, states)) {
      selections.addAll(read.selectRows(groupCount));
    }
    return selections;
  }

  /**
   * Like {@link #computeAnswer}, but for the union of several partitions, and by only the first
   * {@code groupCount} groups. If that has no rows as its answer, each partition still may.
   *
   * @param lookups for each partition, a lookup from the same {@link ViewPlanner} as this one
   */
  Answer computeRollup(
      List<AggregateLookup> lookups,
      List<List<ViewState>> states,
      int groupCount,
      WorkingMemory memory) {
    List<RunSelection> selections = new ArrayList<>();
    long rangeCount = 0;
    for (int partition = 0; partition < lookups.size(); partition++) {
      if (rangeCount > MAX_COMBINED_RANGE_COUNT) {
        return new Answer.Unavailable();
      }
      RequestControl.checkCurrent();
      for (RunSelection selection :
          lookups.get(partition).selectRows(states.get(partition), groupCount)) {
        selections.add(selection);
        rangeCount += selection.ranges().size();
      }
    }
    Batch rows = mergeMeasures(selections, groupCount, memory);
    Batch groupRows = rows.selectColumns(RowLayout.listIndexes(0, groupCount));
    Map<Measure, Vector> extremumResults = new HashMap<>();
    List<ViewDefinition> rebuilds = new ArrayList<>();
    for (int index = 0; index < extrema.size(); index++) {
      List<ViewRead> reads = new ArrayList<>();
      for (int partition = 0; partition < lookups.size(); partition++) {
        reads.addAll(lookups.get(partition).listExtremumReads(index, states.get(partition)));
      }
      ExtremumLookup extremum = extrema.get(index);
      Map<Measure, Vector> results = extremum.computeResults(reads, groupRows, memory);
      if (results == null) {
        rebuilds.addAll(extremum.getReader().listRebuilds(Lists.transform(reads, ViewRead::state)));
      } else {
        extremumResults.putAll(results);
      }
    }
    if (!rebuilds.isEmpty()) {
      return new Answer.Rebuild(rebuilds);
    }
    Vector[] results = new Vector[calls.size()];
    for (int index = 0; index < results.length; index++) {
      Vector extremum = extremumResults.get(calls.get(index));
      results[index] = extremum != null ? extremum : finishCall(calls.get(index), rows, groupCount);
    }
    return new Answer.Rows(groupRows.appendColumns(Batch.of(rows.getRowCount(), results)));
  }

  /** Returns the measure that counts the rows in which no argument of {@code call} is NULL. */
  private static Measure countValues(Measure call) {
    // A NOT NULL column can store NULL, for example after a partial update by release 0.1.0.
    return Iterables.any(
            call.arguments(),
            argument -> !(argument instanceof Expr.Constant constant) || constant.value() == null)
        ? new Measure(PlanNode.Aggregate.Function.COUNT, call.arguments())
        : Measure.ROW_COUNT;
  }

  private List<ViewRead> listExtremumReads(int extremumIndex, List<ViewState> states) {
    return ViewRead.pairStates(
        extrema.get(extremumIndex).getReader().getReaders(),
        states.subList((extremumIndex + 1) * readers.size(), states.size()));
  }

  /** Returns the groups that have rows, with their measures. Without groups, returns one row. */
  private Batch mergeMeasures(List<RunSelection> selections, int groupCount, WorkingMemory memory) {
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

  private Vector finishCall(Measure call, Batch rows, int groupCount) {
    List<Measure> measures = layout.measures();
    if (call.isExtremum()) {
      return rows.getColumn(groupCount + measures.indexOf(call));
    }
    Vector valueCounts = rows.getColumn(groupCount + measures.indexOf(countValues(call)));
    if (call.isCount()) {
      return RowLayout.replaceNullsWithZero(valueCounts);
    }
    Vector sums = rows.getColumn(groupCount + measures.indexOf(call));
    if (!groups.isEmpty() && countValues(call).equals(Measure.ROW_COUNT)) {
      return sums;
    }
    int[] sumRows = new int[sums.size()];
    boolean hasEmptySum = false;
    for (int row = 0; row < sumRows.length; row++) {
      boolean isEmpty = valueCounts.getLong(row) == 0;
      sumRows[row] = isEmpty ? -1 : row;
      hasEmptySum |= isEmpty;
    }
    return hasEmptySum ? sums.selectOrNull(sumRows, sumRows.length) : sums;
  }
}
