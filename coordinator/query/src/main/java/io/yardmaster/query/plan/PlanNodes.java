package io.yardmaster.query.plan;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.expression.ExpressionGuards;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.PlanNode;
import java.util.List;

/** Encodes logical operators as the storage protocol's plan nodes, without their inputs. */
public final class PlanNodes {
  private PlanNodes() {}

  /** Encodes an operator that storage nodes can apply to other operators. */
  public static PlanNode.Builder encodeOperator(LogicalPlan operator) {
    PlanNode.Builder node = PlanNode.newBuilder();
    return switch (operator) {
      case LogicalPlan.Filter filter ->
          node.setFilter(
              PlanNode.Filter.newBuilder()
                  .setPredicate(ExpressionGuards.encodeForNode(filter.predicate())));
      case LogicalPlan.Project project -> node.setProject(encodeProject(project.expressions()));
      case LogicalPlan.Aggregate aggregate -> node.setAggregate(encodeAggregate(aggregate));
      case LogicalPlan.Join join -> node.setJoin(encodeJoin(join));
      case LogicalPlan.Sort sort -> node.setSort(encodeSort(sort));
      case LogicalPlan.Scan _,
          LogicalPlan.Values _,
          LogicalPlan.UnionAll _,
          LogicalPlan.Window _,
          LogicalPlan.Explode _,
          LogicalPlan.Shared _ ->
          throw new IllegalArgumentException(
              "Not an operation of a fragment: " + operator.getClass().getSimpleName());
    };
  }

  public static PlanNode.Scan.Builder encodeScan(List<Column> columns, List<Expr> conjuncts) {
    PlanNode.Scan.Builder scan = PlanNode.Scan.newBuilder().addAllColumns(columns);
    if (!conjuncts.isEmpty()) {
      scan.setPredicate(ExpressionGuards.encodeForNode(Expressions.createConjunction(conjuncts)));
    }
    return scan;
  }

  public static PlanNode.Project encodeProject(List<Expr> expressions) {
    PlanNode.Project.Builder project = PlanNode.Project.newBuilder();
    for (Expr expression : ExpressionGuards.guardRepeatedStrings(expressions)) {
      project.addExpressions(ExpressionGuards.encodeForNode(expression));
    }
    return project.build();
  }

  public static PlanNode.Join encodeJoin(LogicalPlan.Join join) {
    PlanNode.Join.Builder encoded =
        PlanNode.Join.newBuilder().setKind(join.kind()).addAllKeys(join.keys());
    if (join.residual() != null) {
      encoded.setResidual(ExpressionGuards.encodeForNode(join.residual()));
    }
    return encoded.build();
  }

  public static PlanNode.Sort encodeSort(LogicalPlan.Sort sort) {
    PlanNode.Sort.Builder encoded =
        PlanNode.Sort.newBuilder().addAllKeys(sort.keys()).setOffset(sort.offset());
    sort.limit().ifPresent(encoded::setLimit);
    return encoded.build();
  }

  /** Returns the storage nodes' function for {@code kind}, which must be one of theirs. */
  public static PlanNode.Aggregate.Function encodeFunction(AggregateCall.Kind kind) {
    return PlanNode.Aggregate.Function.valueOf(kind.name());
  }

  private static PlanNode.Aggregate encodeAggregate(LogicalPlan.Aggregate aggregate) {
    PlanNode.Aggregate.Builder encoded =
        PlanNode.Aggregate.newBuilder().addAllGroupColumns(aggregate.groupColumns());
    for (AggregateCall call : aggregate.calls()) {
      encoded.addCalls(
          PlanNode.Aggregate.Call.newBuilder()
              .setFunction(encodeFunction(call.kind()))
              .addAllArguments(call.arguments())
              .setDistinct(call.distinct()));
    }
    return encoded.build();
  }
}
