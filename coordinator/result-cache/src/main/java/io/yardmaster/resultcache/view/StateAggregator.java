package io.yardmaster.resultcache.view;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the states of several partitions in one step, where an answer for each would have to
 * be copied and hashed again. The methods return null if only those answers can give the result.
 *
 * <p>{@code lookups} has a candidate of one {@link ViewPlanner} for each partition, and {@code
 * states} the argument of its {@link ViewLookup#computeAnswer}.
 */
public final class StateAggregator {
  private StateAggregator() {}

  /** Returns the answer for the union of the partitions. */
  public static @Nullable Batch tryCombineAnswers(
      List<ViewLookup> lookups, List<List<ViewState>> states, WorkingMemory memory) {
    return !lookups.isEmpty() && lookups.getFirst() instanceof AggregateLookup first
        ? tryComputeRollup(castLookups(lookups), states, first.getGroupCount(), memory)
        : null;
  }

  /** Returns what {@code merge} computes from the answers of the partitions. */
  public static @Nullable Batch tryMerge(
      LogicalPlan.Aggregate merge,
      List<ViewLookup> lookups,
      List<List<ViewState>> states,
      WorkingMemory memory) {
    if (lookups.isEmpty() || !(lookups.getFirst() instanceof AggregateLookup first)) {
      return null;
    }
    List<AggregateLookup> aggregates = castLookups(lookups);
    int groupCount = merge.groupColumns().size();
    Batch totals =
        isRollup(merge, aggregates)
            ? tryComputeRollup(aggregates, states, groupCount, memory)
            : null;
    if (totals == null || (groupCount == 0 && totals.getRowCount() == 0)) {
      return null;
    }
    Batch groups = totals.selectColumns(merge.groupColumns());
    Supplier<DistinctCounter> counter =
        Suppliers.memoize(() -> new DistinctCounter(aggregates, states, groups));
    Vector[] results = new Vector[merge.calls().size()];
    try {
      for (int index = 0; index < results.length; index++) {
        AggregateCall call = merge.calls().get(index);
        int column = call.arguments().getFirst();
        results[index] =
            call.distinct()
                ? counter.get().countValues(column, merge.input().types().get(column), memory)
                : totals.getColumn(column - first.getGroupCount() + groupCount);
      }
    } catch (EngineException _) {
      return null; // The answers need working memory for only one partition at a time.
    }
    return groups.appendColumns(Batch.of(groups.getRowCount(), results));
  }

  private static List<AggregateLookup> castLookups(List<ViewLookup> lookups) {
    return Lists.transform(lookups, AggregateLookup.class::cast);
  }

  private static @Nullable Batch tryComputeRollup(
      List<AggregateLookup> lookups,
      List<List<ViewState>> states,
      int groupCount,
      WorkingMemory memory) {
    try {
      return lookups.getFirst().computeRollup(lookups, states, groupCount, memory)
              instanceof Answer.Rows(Batch rows)
          ? rows
          : null;
    } catch (EngineException _) {
      return null; // The answer of each partition shows whether it must be scanned.
    }
  }

  /** Requires that {@code merge} group by a prefix of the groups, and only count the others. */
  private static boolean isRollup(LogicalPlan.Aggregate merge, List<AggregateLookup> lookups) {
    int partialGroupCount = lookups.getFirst().getGroupCount();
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
                        && !Iterables.any(lookups, AggregateLookup::hasResidualFilter)
                    : isMergeCall(call, lookups.getFirst()));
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
}
