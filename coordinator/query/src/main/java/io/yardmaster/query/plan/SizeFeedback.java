package io.yardmaster.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import io.yardmaster.planner.plan.LogicalPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
  private final IdentityHashMap<LogicalPlan, LogicalPlan> rewrites = new IdentityHashMap<>(2);
  private boolean allowsViewJoins;

  /** Returns the feedback of an earlier plan of the same shape; see {@link #listLargeIndexes}. */
  public static SizeFeedback fromLargeIndexes(LogicalPlan plan, Set<Integer> largeIndexes) {
    SizeFeedback feedback = new SizeFeedback();
    if (!largeIndexes.isEmpty()) {
      List<LogicalPlan> operators = listOperators(plan);
      largeIndexes.stream()
          .filter(index -> index < operators.size())
          .map(operators::get)
          .forEach(feedback::markLarge);
    }
    return feedback;
  }

  /** Returns the positions of the large operators in a pre-order traversal of {@code plan}. */
  public ImmutableSet<Integer> listLargeIndexes(LogicalPlan plan) {
    if (largeOperators.isEmpty()) {
      return ImmutableSet.of();
    }
    List<LogicalPlan> operators = listOperators(plan);
    return ImmutableSet.copyOf(
        IntStream.range(0, operators.size())
            .filter(index -> isLarge(operators.get(index)))
            .iterator());
  }

  /**
   * Rules out the aggregations below joins and percentiles that the last plan had, and returns
   * whether it had any. They also evaluate rows that the join drops, and an overflow in those must
   * not fail the query. Nor must the memory of their groups.
   */
  public boolean revokeEagerAggregations() {
    return largeOperators.addAll(eagerAggregates);
  }

  /**
   * Every attempt gets the same result for {@code operator}, whose parts can be marked as large.
   */
  @Nullable LogicalPlan rewriteOnce(LogicalPlan operator, Supplier<@Nullable LogicalPlan> rewrite) {
    return rewrites.computeIfAbsent(operator, _ -> rewrite.get());
  }

  /** Assumes that the result cache has the views of each {@link PhysicalPlan.ViewJoin}. */
  public void allowViewJoins() {
    allowsViewJoins = true;
  }

  boolean allowsViewJoins() {
    return allowsViewJoins;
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

  private static List<LogicalPlan> listOperators(LogicalPlan plan) {
    return ImmutableList.copyOf(Traverser.forTree(LogicalPlan::getInputs).depthFirstPreOrder(plan));
  }
}
