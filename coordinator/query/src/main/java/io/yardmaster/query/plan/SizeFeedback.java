package io.yardmaster.query.plan;

import io.yardmaster.planner.plan.LogicalPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The operators of one query's plan that an execution found to be large.
 *
 * <p>Without column statistics, the number of groups and the selectivity of a filter are guesses.
 * So a plan first assumes the case that is cheap and common, and is made again if that was wrong.
 */
public final class SizeFeedback {
  private final Set<LogicalPlan> largeOperators =
      Collections.newSetFromMap(new IdentityHashMap<>(2));

  private final List<LogicalPlan> eagerAggregates = new ArrayList<>();

  /**
   * Rules out the aggregations below joins and percentiles that the last plan had, and returns
   * whether it had any. They also evaluate rows that the join drops, and an overflow in those must
   * not fail the query. Nor must the memory of their groups.
   */
  public boolean revokeEagerAggregations() {
    return largeOperators.addAll(eagerAggregates);
  }

  void addEagerAggregation(LogicalPlan aggregate) {
    eagerAggregates.add(aggregate);
  }

  public void markLarge(LogicalPlan operator) {
    largeOperators.add(operator);
  }

  public boolean isLarge(LogicalPlan operator) {
    return largeOperators.contains(operator);
  }
}
