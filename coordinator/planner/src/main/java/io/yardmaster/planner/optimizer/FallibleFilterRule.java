package io.yardmaster.planner.optimizer;

import io.yardmaster.planner.algebra.EngineOperators;
import io.yardmaster.planner.algebra.ExplodeNode;
import java.util.List;
import org.apache.calcite.plan.RelOptRuleCall;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.plan.RelRule;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;

/**
 * Keeps conditions that can fail, such as by overflow, above the inner query whose result they
 * filter. Below it, a row that the inner query excludes could fail the statement. The rule splits
 * the other conditions off, so that they can move on.
 */
final class FallibleFilterRule extends RelRule<RelRule.Config> {

  FallibleFilterRule() {
    // Calcite has no neutral implementation of Config.
    super(
        CoreRules.FILTER_MERGE.config.withOperandSupplier(
            builder ->
                builder.operand(Filter.class).predicate(filter -> !isMovable(filter)).anyInputs()));
  }

  /** Returns whether other rules may move {@code filter} into its input. */
  static boolean isMovable(Filter filter) {
    return !canFail(filter.getCondition(), filter.getInput()) || !isBarrier(filter.getInput());
  }

  @Override
  public void onMatch(RelOptRuleCall call) {
    Filter filter = call.rel(0);
    List<RexNode> conjuncts = RelOptUtil.conjunctions(filter.getCondition());
    List<RexNode> safe =
        conjuncts.stream().filter(conjunct -> !canFail(conjunct, filter.getInput())).toList();
    if (!safe.isEmpty()) {
      List<RexNode> fallible =
          conjuncts.stream().filter(conjunct -> canFail(conjunct, filter.getInput())).toList();
      call.transformTo(createFilter(createFilter(filter.getInput(), safe), fallible));
    }
  }

  static RelNode createFilter(RelNode input, List<RexNode> conjuncts) {
    return LogicalFilter.create(
        input, RexUtil.composeConjunction(input.getCluster().getRexBuilder(), conjuncts));
  }

  /** A join of the filter's own FROM clause is no barrier, because it may need the conditions. */
  private static boolean isBarrier(RelNode node) {
    return switch (node.stripped()) {
      case Filter filter -> isBarrier(filter.getInput());
      case Project project -> containsJoin(project) || isBarrier(project.getInput());
      case Join join -> !join.getJoinType().projectsRight();
      case Aggregate _ -> true;
      default -> false;
    };
  }

  private static boolean containsJoin(RelNode node) {
    return node.stripped() instanceof Join
        || node.stripped() instanceof ExplodeNode
        || node.stripped().getInputs().stream().anyMatch(FallibleFilterRule::containsJoin);
  }

  /** Moving a condition through a projection would move the expressions that it reads, too. */
  private static boolean canFail(RexNode condition, RelNode input) {
    return switch (input.stripped()) {
      case Filter filter -> canFail(condition, filter.getInput());
      case Project project ->
          EngineOperators.canFail(condition)
              || RelOptUtil.InputFinder.bits(condition).asList().stream()
                  .anyMatch(index -> EngineOperators.canFail(project.getProjects().get(index)));
      default -> EngineOperators.canFail(condition);
    };
  }
}
