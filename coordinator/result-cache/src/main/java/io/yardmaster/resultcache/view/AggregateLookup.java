package io.yardmaster.resultcache.view;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.RowRanges;
import io.yardmaster.resultcache.run.SortedRun;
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
  private final RowSource source;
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
    this.source = source;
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
  public Answer computeAnswer(List<ViewState> states) {
    return computeRollup(states, groups.size());
  }

  int getGroupCount() {
    return groups.size();
  }

  List<Measure> getCalls() {
    return calls;
  }

  /** Returns the readers of the first views, whose row counts decide which groups exist. */
  List<ViewReader> getReaders() {
    return readers;
  }

  /** Like {@link #computeAnswer}, but groups by only the first {@code groupCount} expressions. */
  Answer computeRollup(List<ViewState> states, int groupCount) {
    Batch rows = readMeasures(states, groupCount);
    Batch groupRows = rows.selectColumns(RowLayout.listIndexes(0, groupCount));
    Map<Measure, Vector> extremumResults = new HashMap<>();
    List<ViewDefinition> rebuilds = new ArrayList<>();
    int stateIndex = readers.size();
    for (ExtremumLookup extremum : extrema) {
      List<ViewState> extremumStates = states.subList(stateIndex, stateIndex + readers.size());
      Map<Measure, Vector> results = extremum.computeResults(extremumStates, groupRows);
      if (results == null) {
        rebuilds.addAll(extremum.getReader().listRebuilds(extremumStates));
      } else {
        extremumResults.putAll(results);
      }
      stateIndex += readers.size();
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
  private Measure countValues(Measure call) {
    return Iterables.any(call.arguments(), source::isNullable)
        ? new Measure(PlanNode.Aggregate.Function.COUNT, call.arguments())
        : Measure.ROW_COUNT;
  }

  /** Returns the groups that have rows, with their measures. Without groups, returns one row. */
  private Batch readMeasures(List<ViewState> states, int groupCount) {
    List<Batch> batches = new ArrayList<>();
    boolean isUnique = true;
    for (int index = 0; index < readers.size(); index++) {
      ViewReader reader = readers.get(index);
      List<Integer> groupKeys = reader.getGroupKeys().subList(0, groupCount);
      for (SortedRun run : states.get(index).getRuns()) {
        RowRanges ranges = reader.findRanges(run, groupKeys);
        if (ranges.size() > 0) {
          batches.add(readRanges(reader, run, ranges, groupKeys));
          isUnique &= reader.isUniqueBy(groupKeys);
        }
      }
    }
    if (!groups.isEmpty() && batches.size() == 1 && isUnique) {
      return batches.getFirst();
    }
    RowLayout rollup =
        groupCount == groups.size()
            ? layout
            : RowLayout.create(groups.subList(0, groupCount), layout.measures());
    if (!groups.isEmpty() && batches.isEmpty()) {
      return new BatchBuilder(rollup.types()).build();
    }
    Batch merged = rollup.mergeRows(batches);
    Vector rowCounts = merged.getColumn(groupCount);
    return merged.retainRows(row -> groups.isEmpty() || rowCounts.getLong(row) > 0);
  }

  private Batch readRanges(
      ViewReader reader, SortedRun run, RowRanges ranges, List<Integer> groupKeys) {
    boolean readsWholeRanges =
        ranges.getRowCount() == ranges.size()
            || (layout.isInvertible() && run.isSummable() && !reader.hasResidualFilter());
    RowLayout viewLayout = reader.getView().getLayout();
    List<Integer> columns = new ArrayList<>(groupKeys);
    columns.addAll(RowLayout.listIndexes(viewLayout.getKeyCount(), viewLayout.types().size()));
    return reader
        .filterRows(
            run.readRanges(readsWholeRanges ? ranges : ranges.splitIntoRows(Integer.MAX_VALUE)))
        .selectColumns(columns);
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
