package io.yardmaster.planner.optimizer;

import static io.yardmaster.planner.optimizer.FallibleFilterRule.createFilter;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.EngineOperators;
import io.yardmaster.planner.algebra.ExplodeNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.RelOptRuleCall;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.plan.RelRule;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.rel.rules.FilterJoinRule.FilterIntoJoinRule;
import org.apache.calcite.rel.rules.FilterJoinRule.JoinConditionPushRule;
import org.apache.calcite.rex.RexNode;

/** Moves filters toward the scans with Calcite's rules, and merges adjacent projections. */
final class PredicatePushDown {
  private static final HepProgram PROGRAM =
      HepProgram.builder()
          .addRuleCollection(
              List.of(
                  new FallibleFilterRule(),
                  new FilterIntoJoin(),
                  new JoinConditionPush(),
                  new FilterBelowExplode(),
                  new FilterBelowBarrier(),
                  matchMovableFilter(CoreRules.FILTER_MERGE.config, Filter.class).toRule(),
                  matchMovableFilter(CoreRules.FILTER_PROJECT_TRANSPOSE.config, Project.class)
                      .toRule(),
                  matchMovableFilter(CoreRules.FILTER_AGGREGATE_TRANSPOSE.config, Aggregate.class)
                      .toRule(),
                  withoutSimplification(CoreRules.FILTER_SET_OP_TRANSPOSE),
                  withoutSimplification(CoreRules.FILTER_SORT_TRANSPOSE),
                  createWindowlessProjectMerge(),
                  withoutSimplification(CoreRules.PROJECT_REMOVE)))
          .addRuleCollection(
              List.of(
                  withoutSimplification(CoreRules.PROJECT_MERGE),
                  withoutSimplification(CoreRules.PROJECT_REMOVE)))
          .build();

  private PredicatePushDown() {}

  static RelNode pushDown(RelNode root) {
    HepPlanner planner =
        new HepPlanner(PROGRAM) {
          @Override
          public void checkCancel() {
            RequestControl.checkCurrent();
          }
        };
    planner.setLargePlanMode(true);
    planner.setRoot(root);
    return planner.findBestExp();
  }

  private static RelOptRule withoutSimplification(RelRule<?> rule) {
    return rule.config.withRelBuilderFactory(Algebra.BUILDER_FACTORY).toRule();
  }

  /** No filter can pass a projection with a window, so merges into one wait for the filters. */
  private static RelOptRule createWindowlessProjectMerge() {
    return CoreRules.PROJECT_MERGE
        .config
        .withRelBuilderFactory(Algebra.BUILDER_FACTORY)
        .withOperandSupplier(
            upper ->
                upper
                    .operand(Project.class)
                    .oneInput(
                        lower ->
                            lower
                                .operand(Project.class)
                                .predicate(project -> !project.containsOver())
                                .anyInputs()))
        .toRule();
  }

  private static RelRule.Config matchMovableFilter(
      RelRule.Config config, Class<? extends RelNode> inputClass) {
    return config
        .withRelBuilderFactory(Algebra.BUILDER_FACTORY)
        .withOperandSupplier(
            filter ->
                filter
                    .operand(Filter.class)
                    .predicate(FallibleFilterRule::isMovable)
                    .oneInput(input -> input.operand(inputClass).anyInputs()));
  }

  private static final class FilterBelowExplode extends RelRule<RelRule.Config> {
    FilterBelowExplode() {
      super(matchMovableFilter(CoreRules.FILTER_MERGE.config, ExplodeNode.class));
    }

    @Override
    public void onMatch(RelOptRuleCall call) {
      ExplodeNode explode = call.rel(1);
      moveConjunctsBelow(
          call,
          conjunct -> !RelOptUtil.InputFinder.bits(conjunct).get(explode.getElementIndex()),
          explode::withInput);
    }
  }

  private static final class FilterBelowBarrier extends RelRule<RelRule.Config> {
    FilterBelowBarrier() {
      super(matchMovableFilter(CoreRules.FILTER_MERGE.config, Sort.class));
    }

    @Override
    public void onMatch(RelOptRuleCall call) {
      Sort sort = call.rel(1);
      if (Algebra.isBarrier(sort)) {
        moveConjunctsBelow(
            call,
            EngineOperators::isLeakproof,
            input -> sort.copy(sort.getTraitSet(), List.of(input)));
      }
    }
  }

  /** {@code call} matches a filter and its input, which {@code copier} gives another input. */
  private static void moveConjunctsBelow(
      RelOptRuleCall call, Predicate<RexNode> isMovable, UnaryOperator<RelNode> copier) {
    Filter filter = call.rel(0);
    List<RexNode> above = new ArrayList<>();
    List<RexNode> below = new ArrayList<>();
    for (RexNode conjunct : RelOptUtil.conjunctions(filter.getCondition())) {
      (isMovable.test(conjunct) ? below : above).add(conjunct);
    }
    if (!below.isEmpty()) {
      RelNode copy = copier.apply(createFilter(call.rel(1).getInput(0), below));
      call.transformTo(above.isEmpty() ? copy : createFilter(copy, above));
    }
  }

  // Both rules would rewrite a = x AND a = y to a = x AND x = y. That keeps TRUE but exchanges
  // FALSE and NULL, which changes the result of a mark join. JoinGraph infers equalities for inner
  // joins.

  private static final class FilterIntoJoin extends FilterIntoJoinRule {
    FilterIntoJoin() {
      super(
          matchMovableFilter(FilterIntoJoinRuleConfig.DEFAULT, Join.class)
              .as(FilterIntoJoinRuleConfig.class));
    }

    @Override
    public void onMatch(RelOptRuleCall call) {
      KeyFilterInference.pushIntoBothInputs(call.rel(0), call.rel(1))
          .ifPresentOrElse(call::transformTo, () -> super.onMatch(call));
    }

    @Override
    protected List<RexNode> inferJoinEqualConditions(List<RexNode> conjuncts, Join join) {
      return conjuncts;
    }
  }

  private static final class JoinConditionPush extends JoinConditionPushRule {
    JoinConditionPush() {
      super(
          JoinConditionPushRuleConfig.DEFAULT
              .withRelBuilderFactory(Algebra.BUILDER_FACTORY)
              .as(JoinConditionPushRuleConfig.class));
    }

    @Override
    protected List<RexNode> inferJoinEqualConditions(List<RexNode> conjuncts, Join join) {
      return conjuncts;
    }
  }
}
