package io.yardmaster.query.plan;

import io.yardmaster.planner.plan.LogicalPlan;
import java.util.Collections;
import java.util.IdentityHashMap;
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

  public void markLarge(LogicalPlan operator) {
    largeOperators.add(operator);
  }

  public boolean isLarge(LogicalPlan operator) {
    return largeOperators.contains(operator);
  }
}
