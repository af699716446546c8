package io.yardmaster.planner.optimizer;

import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.plan.LogicalPlan;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;

/** The sequence of rewrites from a bound query to a logical plan. */
public final class Optimizer {
  private Optimizer() {}

  /** Returns a plan for {@code query}. Its slots are still placeholders. */
  public static LogicalPlan optimizeQuery(RelNode query, Algebra algebra) {
    RowCountEstimator estimator = new RowCountEstimator();
    RelNode node = PredicatePushDown.pushDown(query);
    if (RelOptUtil.countJoins(node) > 0) {
      SemiJoinRewriter semiJoins = new SemiJoinRewriter(algebra, estimator);
      node = JoinOrderer.orderJoins(semiJoins.pushBelowInnerJoins(node), estimator);
      node = PredicatePushDown.pushDown(semiJoins.deduplicateLargeInputs(node));
    }
    node = new ColumnPruner(Algebra.BUILDER_FACTORY.create(node.getCluster(), null)).trim(node);
    return new PlanConverter(algebra.getConverter(), estimator).convertNode(node);
  }
}
