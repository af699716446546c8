package io.yardmaster.planner.optimizer;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.SourceNode;
import io.yardmaster.planner.plan.LogicalPlan;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelHomogeneousShuttle;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalFilter;

/** The sequence of rewrites from a bound query to a logical plan. */
public final class Optimizer {
  private Optimizer() {}

  /** Returns a plan for {@code query}. Its slots are still placeholders. */
  public static LogicalPlan optimizeQuery(RelNode query, Algebra algebra) {
    RowCountEstimator estimator = new RowCountEstimator();
    SharedRelations shared = new SharedRelations(algebra, node -> pushDownFilters(node, algebra));
    RelNode root = optimizeTree(shared.extractRelations(query), algebra, estimator);
    shared.optimizeDefinitions(root, node -> optimizeTree(node, algebra, estimator));
    return new PlanConverter(algebra.getConverter(), estimator, shared).convertNode(root);
  }

  private static RelNode optimizeTree(RelNode root, Algebra algebra, RowCountEstimator estimator) {
    RelNode node = pushDownFilters(root, algebra);
    if (RelOptUtil.countJoins(node) > 0) {
      SemiJoinRewriter semiJoins = new SemiJoinRewriter(algebra, estimator);
      node = JoinOrderer.orderJoins(semiJoins.pushBelowInnerJoins(node), estimator);
      node = PredicatePushDown.pushDown(semiJoins.deduplicateLargeInputs(node));
    }
    return new ColumnPruner(Algebra.BUILDER_FACTORY.create(node.getCluster(), null)).trim(node);
  }

  private static RelNode pushDownFilters(RelNode root, Algebra algebra) {
    return restrictSources(PredicatePushDown.pushDown(root), algebra);
  }

  /** Tells each leaf the filter above it, before an estimate makes a virtual table compute rows. */
  private static RelNode restrictSources(RelNode root, Algebra algebra) {
    return root.accept(
        new RelHomogeneousShuttle() {
          @Override
          public RelNode visit(LogicalFilter filter) {
            if (!(filter.getInput() instanceof SourceNode source)) {
              return super.visit(filter);
            }
            Expr predicate = algebra.getConverter().toEngine(filter.getCondition());
            return filter.copy(filter.getTraitSet(), List.of(source.restrictRows(predicate)));
          }
        });
  }
}
