package io.yardmaster.query.plan;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a plan without its literals, so that the runs of one panel or look-up share what has been
 * measured about them. A collision affects speed, and never a result.
 */
public final class PlanShape {

  private long hash;

  private PlanShape() {}

  public static long computeHash(LogicalPlan plan) {
    PlanShape shape = new PlanShape();
    shape.addPlan(plan);
    return shape.hash;
  }

  private void addPlan(LogicalPlan plan) {
    addValue(plan.getClass().getName().hashCode());
    switch (plan) {
      case LogicalPlan.Scan scan -> {
        addValue(scan.tableId());
        scan.columns().forEach(column -> addValue(column.getColumnId()));
        addExpression(scan.predicate());
      }
      case LogicalPlan.Filter filter -> addExpression(filter.predicate());
      case LogicalPlan.Project project -> project.expressions().forEach(this::addExpression);
      case LogicalPlan.Aggregate aggregate -> {
        addValue(aggregate.groupColumns().hashCode());
        for (AggregateCall call : aggregate.calls()) {
          addValue(call.kind().name().hashCode());
          addValue(Boolean.hashCode(call.distinct()));
        }
      }
      case LogicalPlan.Join join -> {
        addValue(join.kind().getNumber());
        addValue(join.keys().size());
        addExpression(join.residual());
      }
      case LogicalPlan.Sort sort -> addValue(sort.keys().size());
      default -> {}
    }
    plan.getInputs().forEach(this::addPlan);
  }

  private void addExpression(@Nullable Expr expression) {
    switch (expression) {
      case Expr.ColumnReference column -> addValue(column.index());
      case Expr.Call call -> {
        addValue(call.function().hashCode());
        // An IN list costs in proportion to its length.
        addValue(Integer.highestOneBit(call.arguments().size()));
        call.arguments().forEach(this::addExpression);
      }
      case null, default -> {}
    }
  }

  private void addValue(long value) {
    hash = HashCommon.mix(hash + value + 1);
  }
}
