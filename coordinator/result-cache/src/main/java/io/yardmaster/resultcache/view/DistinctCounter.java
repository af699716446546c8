package io.yardmaster.resultcache.view;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.operator.Aggregator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.RowRanges;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finishes an aggregate with COUNT DISTINCT directly from the states of all its partitions.
 *
 * <p>The partial result has a row for each group, value and partition, which the final aggregate
 * would hash. Here only the runs' dictionaries are hashed, and a row costs one array update.
 */
public final class DistinctCounter {
  /** The rows of {@code run} that a query selects, as ranges within one group. */
  private record Selection(
      SortedRun run, List<Integer> groupKeys, RowRanges ranges, boolean isOnlyRun) {}

  /** The rows in [{@code start}, {@code end}) of the run of one selection. */
  private record Segment(int selectionIndex, int start, int end) {}

  private final LogicalPlan.Aggregate merge;
  private final int groupCount;
  private final List<Selection> selections = new ArrayList<>();

  private DistinctCounter(LogicalPlan.Aggregate merge) {
    this.merge = merge;
    groupCount = merge.groupColumns().size();
  }

  /**
   * Returns what {@code merge} computes from the answers of all {@code lookups}, or null if that
   * needs the answers themselves.
   *
   * @param states for each lookup, the argument of {@link ViewLookup#computeAnswer}
   */
  public static @Nullable Batch tryMerge(
      LogicalPlan.Aggregate merge, List<ViewLookup> lookups, List<List<ViewState>> states) {
    if (lookups.isEmpty()
        || !Iterables.any(merge.calls(), AggregateCall::distinct)
        || !Iterables.all(lookups, lookup -> isSupported(merge, lookup))) {
      return null;
    }
    return new DistinctCounter(merge)
        .mergeStates(Lists.transform(lookups, AggregateLookup.class::cast), states);
  }

  /** Requires that {@code merge} group by a prefix of the groups, and only count the others. */
  private static boolean isSupported(LogicalPlan.Aggregate merge, ViewLookup lookup) {
    if (!(lookup instanceof AggregateLookup aggregate)
        || Iterables.any(aggregate.getReaders(), ViewReader::hasResidualFilter)) {
      return false;
    }
    int partialGroupCount = aggregate.getGroupCount();
    int groupCount = merge.groupColumns().size();
    return groupCount <= partialGroupCount
        && merge.groupColumns().equals(RowLayout.listIndexes(0, groupCount))
        && Iterables.all(
            merge.calls(),
            call ->
                call.distinct()
                    ? call.kind() == AggregateCall.Kind.COUNT
                        && call.arguments().size() == 1
                        && call.arguments().getFirst() < partialGroupCount
                    : isMergeCall(call, aggregate));
  }

  /** Returns whether {@code call} has the same result over a rollup of the lookup's rows. */
  private static boolean isMergeCall(AggregateCall call, AggregateLookup lookup) {
    if (call.arguments().size() != 1 || call.arguments().getFirst() < lookup.getGroupCount()) {
      return false;
    }
    Measure partial = lookup.getCalls().get(call.arguments().getFirst() - lookup.getGroupCount());
    return partial.isCount()
        ? call.kind() == AggregateCall.Kind.SUM
        : call.kind().name().equals(partial.function().name());
  }

  private @Nullable Batch mergeStates(List<AggregateLookup> lookups, List<List<ViewState>> states) {
    List<Batch> rollups = new ArrayList<>();
    for (int index = 0; index < lookups.size(); index++) {
      if (!(lookups.get(index).computeRollup(states.get(index), groupCount)
          instanceof Answer.Rows(Batch rows))) {
        return null;
      }
      rollups.add(rows);
      addSelections(lookups.get(index), states.get(index));
    }
    Batch totals = mergeRollups(rollups, lookups.getFirst().getGroupCount());
    List<List<Segment>> segmentsByGroup = listSegments(totals.selectColumns(merge.groupColumns()));
    List<Vector> columns =
        new ArrayList<>(
            Lists.transform(RowLayout.listIndexes(0, totals.getColumnCount()), totals::getColumn));
    for (int index = 0; index < merge.calls().size(); index++) {
      AggregateCall call = merge.calls().get(index);
      if (call.distinct()) {
        columns.add(groupCount + index, countValues(call.arguments().getFirst(), segmentsByGroup));
      }
    }
    return Batch.of(totals.getRowCount(), columns.toArray(Vector[]::new));
  }

  private void addSelections(AggregateLookup lookup, List<ViewState> states) {
    for (int index = 0; index < lookup.getReaders().size(); index++) {
      ViewReader reader = lookup.getReaders().get(index);
      List<Integer> groupKeys = reader.getGroupKeys();
      List<SortedRun> runs = states.get(index).getRuns();
      for (SortedRun run : runs) {
        RowRanges ranges = reader.findRanges(run, groupKeys.subList(0, groupCount));
        selections.add(new Selection(run, groupKeys, ranges, runs.size() == 1));
      }
    }
  }

  /** Returns the groups, followed by the results of the calls without DISTINCT. */
  private Batch mergeRollups(List<Batch> rollups, int partialGroupCount) {
    List<DataType> types = new ArrayList<>(merge.input().types());
    types.subList(groupCount, partialGroupCount).clear();
    List<Aggregator.AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : merge.calls()) {
      if (!call.distinct()) {
        List<Integer> arguments =
            List.of(call.arguments().getFirst() - partialGroupCount + groupCount);
        Accumulator accumulator =
            Accumulator.create(
                PlanNode.Aggregate.Function.valueOf(call.kind().name()),
                Types.select(types, arguments));
        calls.add(new Aggregator.AggregateCall(accumulator, arguments, false));
      }
    }
    Aggregator merger = new Aggregator(types, merge.groupColumns(), calls);
    rollups.forEach(merger::addBatch);
    return merger.finish();
  }

  /** Returns the segments of each row of {@code groups}. */
  private List<List<Segment>> listSegments(Batch groups) {
    KeyTable groupTable = new KeyTable(merge.types().subList(0, groupCount));
    List<List<Segment>> segmentsByGroup = new ArrayList<>();
    for (int _ : groupTable.addKeys(groups)) {
      segmentsByGroup.add(new ArrayList<>());
    }
    for (int index = 0; index < selections.size(); index++) {
      Selection selection = selections.get(index);
      RowRanges ranges = selection.ranges();
      int[] groupIds =
          groupTable.findKeys(
              selection
                  .run()
                  .readRanges(ranges)
                  .selectColumns(selection.groupKeys().subList(0, groupCount)));
      for (int range = 0; range < groupIds.length; range++) {
        if (groupIds[range] != KeyTable.ABSENT) {
          segmentsByGroup
              .get(groupIds[range])
              .add(new Segment(index, ranges.getStart(range), ranges.getEnd(range)));
        }
      }
    }
    return segmentsByGroup;
  }

  /** Returns the number of values of the partial group {@code column} that each group has. */
  private Vector countValues(int column, List<List<Segment>> segmentsByGroup) {
    ValueMultiset values = new ValueMultiset(merge.input().types().get(column));
    for (Selection selection : selections) {
      values.addRun(
          selection.run(),
          selection.groupKeys().get(column),
          selection.ranges(),
          selection.isOnlyRun());
    }
    long[] distinctCounts = new long[segmentsByGroup.size()];
    for (int group = 0; group < distinctCounts.length; group++) {
      RequestControl.checkCurrent();
      for (Segment segment : segmentsByGroup.get(group)) {
        values.addRows(segment.selectionIndex(), segment.start(), segment.end());
      }
      distinctCounts[group] = values.countDistinctAndClear();
    }
    return Vector.wrap(Types.BIGINT, distinctCounts);
  }
}
