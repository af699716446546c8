package io.yardmaster.planner;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.expression.FlatTreeReader;
import io.yardmaster.planner.expression.ConstantFolder;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Aggregate;
import io.yardmaster.planner.plan.LogicalPlan.Explode;
import io.yardmaster.planner.plan.LogicalPlan.Filter;
import io.yardmaster.planner.plan.LogicalPlan.Join;
import io.yardmaster.planner.plan.LogicalPlan.Project;
import io.yardmaster.planner.plan.LogicalPlan.Scan;
import io.yardmaster.planner.plan.LogicalPlan.Sort;
import io.yardmaster.planner.plan.LogicalPlan.UnionAll;
import io.yardmaster.planner.plan.LogicalPlan.Values;
import io.yardmaster.planner.plan.LogicalPlan.Window;
import io.yardmaster.sql.SqlLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Copies a plan with values in its slots, and removes what those values make unnecessary. */
final class PlanInstantiator {
  private final ConstantFolder folder;
  private final Map<Integer, LogicalPlan> sharedPlans = new HashMap<>();

  PlanInstantiator(ConstantFolder folder) {
    this.folder = folder;
  }

  LogicalPlan instantiatePlan(LogicalPlan plan) {
    return switch (plan) {
      case Values values -> values;
      case LogicalPlan.Shared shared -> instantiateShared(shared);
      case Scan scan -> {
        Expr predicate = foldPredicate(scan.predicate());
        yield predicate instanceof Constant
            ? createEmpty(plan)
            : new Scan(
                scan.tableId(),
                scan.partitionNames(),
                scan.columns(),
                predicate,
                scan.estimatedRowCount());
      }
      case Filter filter ->
          switch (foldPredicate(filter.predicate())) {
            case null -> instantiatePlan(filter.input());
            case Constant _ -> createEmpty(plan);
            case Expr predicate ->
                new Filter(instantiatePlan(filter.input()), predicate, filter.estimatedRowCount());
          };
      case Project project ->
          new Project(
              instantiatePlan(project.input()),
              project.expressions().stream().map(this::foldExpression).toList());
      case Aggregate aggregate ->
          DeferredProjection.rewriteAggregate(
              new Aggregate(
                  instantiatePlan(aggregate.input()),
                  aggregate.groupColumns(),
                  aggregate.calls(),
                  aggregate.estimatedRowCount()));
      case Join join ->
          new Join(
              join.kind(),
              instantiatePlan(join.left()),
              instantiatePlan(join.right()),
              join.keys(),
              foldPredicate(join.residual()),
              join.estimatedRowCount());
      case Sort sort when sort.limit().equals(OptionalLong.of(0)) -> createEmpty(plan);
      case Sort sort ->
          DeferredProjection.rewriteSort(
              new Sort(instantiatePlan(sort.input()), sort.keys(), sort.offset(), sort.limit()));
      case UnionAll union ->
          new UnionAll(union.inputs().stream().map(this::instantiatePlan).toList());
      case Explode explode ->
          new Explode(
              instantiatePlan(explode.input()),
              explode.generator(),
              explode.outer(),
              explode.estimatedRowCount());
      case Window window ->
          new Window(
              instantiatePlan(window.input()),
              window.partitionColumns(),
              window.orderKeys(),
              window.calls());
    };
  }

  /** All references get one copy, because the executor identifies large operators by identity. */
  private LogicalPlan instantiateShared(LogicalPlan.Shared shared) {
    LogicalPlan copy = sharedPlans.get(shared.id());
    if (copy == null) {
      copy = new LogicalPlan.Shared(shared.id(), shared.cause(), instantiatePlan(shared.input()));
      sharedPlans.put(shared.id(), copy);
    }
    return copy;
  }

  /** Returns null for a predicate that is always TRUE, so a constant result is never TRUE. */
  private @Nullable Expr foldPredicate(@Nullable Expr predicate) {
    Expr folded = predicate == null ? null : foldExpression(predicate);
    return Expressions.TRUE.equals(folded) ? null : folded;
  }

  private Expr foldExpression(Expr expression) {
    Expr folded = folder.fold(expression);
    SqlLimits.checkLimit(
        "the depth of an expression with its conversions",
        measureDepth(folded),
        FlatTreeReader.MAX_DEPTH);
    return folded;
  }

  private static int measureDepth(Expr expression) {
    int maxArgumentDepth = 0;
    if (expression instanceof Expr.Call call) {
      for (Expr argument : call.arguments()) {
        maxArgumentDepth = Math.max(maxArgumentDepth, measureDepth(argument));
      }
    }
    return maxArgumentDepth + 1;
  }

  private static LogicalPlan createEmpty(LogicalPlan plan) {
    return new Values(plan.types(), List.of());
  }
}
