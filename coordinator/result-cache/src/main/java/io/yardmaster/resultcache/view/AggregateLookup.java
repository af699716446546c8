package io.yardmaster.resultcache.view;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Answers an aggregate. Counts and exact sums come from one view for each filter. So do extrema and
 * floating-point sums if the table only appends rows; otherwise they come from the further views of
 * {@link FloatSumLookup}s and {@link ExtremumLookup}s.
 */
final class AggregateLookup implements ViewLookup {
  /** Bounds the working memory of a rollup of several partitions, at about 100 bytes a range. */
  private static final int MAX_COMBINED_RANGE_COUNT = 250_000;

  private final RowSource source;
  private final List<FilterSplit> filters;
  private final List<Expr> groups;
  private final List<Measure> calls;
  private final MeasureReader measureReader;
  private final List<FloatSumLookup> floatSums = new ArrayList<>();
  private final List<ExtremumLookup> extrema = new ArrayList<>();

  /** For each filter one of {@link #measureReader}, then of each float sum and of each extremum. */
  private final List<ViewReader> readers = new ArrayList<>();

  /** The aggregate's input is the union of the disjoint {@code filters} of {@code source}. */
  AggregateLookup(
      RowSource source,
      List<FilterSplit> filters,
      List<Expr> groups,
      List<Measure> calls,
      boolean isAppendOnly,
      RangeOrder order) {

    this.source = source;
    this.filters = filters;
    this.groups = groups;
    this.calls = calls;
    Set<Measure> measures = new LinkedHashSet<>();
    Map<Measure, List<Measure>> extremaByKey = new LinkedHashMap<>();
    for (Measure call : new LinkedHashSet<>(calls)) {
      if (call.isCount()) {
        measures.add(countValues(call));
      } else if (call.isInexactSum() && !isAppendOnly) {
        floatSums.add(new FloatSumLookup(source, filters, groups, call, order));
      } else if (call.isSum()) {
        Collections.addAll(measures, call, countValues(call));
      } else if (isAppendOnly) {
        Collections.addAll(measures, call, call.getKeyMeasure());
      } else {
        extremaByKey.computeIfAbsent(call.getKeyMeasure(), _ -> new ArrayList<>()).add(call);
      }
    }
    measureReader = new MeasureReader(source, filters, groups, measures, order);
    readers.addAll(measureReader.getReaders());
    floatSums.forEach(sum -> readers.addAll(sum.getReader().getReaders()));
    for (List<Measure> extremumCalls : extremaByKey.values()) {
      extrema.add(new ExtremumLookup(source, filters, groups, extremumCalls));
      readers.addAll(extrema.getLast().getReader().getReaders());
    }
  }

  @Override
  public List<ViewDefinition> getViews() {
    return Lists.transform(readers, ViewReader::getView);
  }

  @Override
  public long estimateVisitCount(List<ViewState> states) {
    return ViewRead.estimateVisitCount(readers, states);
  }

  @Override
  public Answer computeAnswer(List<ViewState> states, WorkingMemory memory) {
    return computeRollup(List.of(this), List.of(states), groups.size(), memory);
  }

  /**
   * Returns a lookup for the rows of this one's views, after {@code newGroups} have replaced the
   * first {@code replacedCount} groups. They refer to columns from {@link #getSourceWidth} on. Its
   * readers correspond to this one's, and its views cannot be scanned.
   */
  AggregateLookup replaceGroups(int replacedCount, List<Expr> newGroups) {
    List<Column> columns = new ArrayList<>();
    for (DataType type : Types.concat(source.types(), Expr.getTypes(newGroups))) {
      columns.add(Column.newBuilder().setType(type).build());
    }
    return new AggregateLookup(
        new RowSource(columns),
        Lists.transform(filters, filter -> new FilterSplit(List.of(), filter.pulledUpConjuncts())),
        Expressions.concatLists(newGroups, groups.subList(replacedCount, groups.size())),
        calls,
        /* isAppendOnly= */ false,
        RangeOrder.LAST);
  }

  int getFilterCount() {
    return filters.size();
  }

  int getSourceWidth() {
    return source.types().size();
  }

  List<ViewReader> getReaders() {
    return readers;
  }

  List<Expr> getGroups() {
    return groups;
  }

  int getGroupCount() {
    return groups.size();
  }

  /** Returns the layout of an answer. Unlike a view's, it need not start with a row count. */
  RowLayout createAnswerLayout() {
    return RowLayout.create(groups, calls);
  }

  List<Measure> getCalls() {
    return calls;
  }

  boolean hasResidualFilter() {
    return Iterables.any(readers, ViewReader::hasResidualFilter);
  }

  /** Returns the selected rows of the first views, whose row counts decide which groups exist. */
  List<RunSelection> selectRows(List<ViewState> states, int groupCount) {
    return ViewRead.selectRows(ViewRead.pairStates(measureReader.getReaders(), states), groupCount);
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
    return finishRollup(
        lookups,
        states,
        measureReader.mergeMeasures(selections, groupCount, memory),
        groupCount,
        memory);
  }

  /**
   * Like {@link #computeRollup} by all groups, for calls without an extremum, and of any size.
   *
   * @param stateKeys identifies the first states of each partition, one for each filter, across
   *     versions
   */
  Batch computeSums(
      List<AggregateLookup> lookups,
      List<List<ViewState>> states,
      List<Object> stateKeys,
      DerivedData derivedData,
      WorkingMemory memory) {
    List<ViewRead> reads = listReads(0, lookups, states);
    Batch rows =
        GroupTotals.tryMergeMeasures(
            reads, stateKeys, measureReader.getLayout(), derivedData, memory);
    if (rows == null) {
      rows =
          measureReader.mergeMeasures(
              ViewRead.selectRows(reads, groups.size()), groups.size(), memory);
    }
    return ((Answer.Rows) finishRollup(lookups, states, rows, groups.size(), memory)).rows();
  }

  /** {@code rows} are the merged rows of the first views. */
  private Answer finishRollup(
      List<AggregateLookup> lookups,
      List<List<ViewState>> states,
      Batch rows,
      int groupCount,
      WorkingMemory memory) {
    Batch groupRows = rows.selectColumns(RowLayout.listIndexes(0, groupCount));
    Map<Measure, Vector> otherResults = new HashMap<>();
    for (int index = 0; index < floatSums.size(); index++) {
      FloatSumLookup sum = floatSums.get(index);
      otherResults.put(
          sum.getCall(), sum.computeSums(listReads(1 + index, lookups, states), groupRows, memory));
    }
    List<ViewDefinition> rebuilds = new ArrayList<>();
    for (int index = 0; index < extrema.size(); index++) {
      List<ViewRead> reads = listReads(1 + floatSums.size() + index, lookups, states);
      ExtremumLookup extremum = extrema.get(index);
      Map<Measure, Vector> results = extremum.computeResults(reads, groupRows, memory);
      if (results == null) {
        rebuilds.addAll(extremum.getReader().listRebuilds(Lists.transform(reads, ViewRead::state)));
      } else {
        otherResults.putAll(results);
      }
    }
    if (!rebuilds.isEmpty()) {
      return new Answer.Rebuild(rebuilds);
    }
    Vector[] results = new Vector[calls.size()];
    for (int index = 0; index < results.length; index++) {
      Vector result = otherResults.get(calls.get(index));
      results[index] = result != null ? result : finishCall(calls.get(index), rows);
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

  /** Returns the reads of all partitions for the part of {@link #readers} at {@code partIndex}. */
  private static List<ViewRead> listReads(
      int partIndex, List<AggregateLookup> lookups, List<List<ViewState>> states) {
    List<ViewRead> reads = new ArrayList<>();
    for (int partition = 0; partition < lookups.size(); partition++) {
      AggregateLookup lookup = lookups.get(partition);
      int filterCount = lookup.getFilterCount();
      reads.addAll(
          ViewRead.pairStates(lookup.readers, states.get(partition))
              .subList(partIndex * filterCount, (partIndex + 1) * filterCount));
    }
    return reads;
  }

  private Vector finishCall(Measure call, Batch rows) {
    if (call.isExtremum()) {
      return measureReader.getMeasureColumn(rows, call);
    }
    Vector valueCounts = measureReader.getMeasureColumn(rows, countValues(call));
    if (call.isCount()) {
      return RowLayout.replaceNullsWithZero(valueCounts);
    }
    Vector sums = measureReader.getMeasureColumn(rows, call);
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
