package io.yardmaster.query.operator;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.operator.BlockingOperator;
import io.yardmaster.engine.operator.FilterOperator;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ProjectOperator;
import io.yardmaster.engine.operator.UnionAllOperator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.plan.OperatorFactory;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.plan.PlanNodes;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the operators that run on the coordinator. */
public final class LocalOperatorFactory {
  private final ExpressionCompiler compiler;
  private final Runnable cancellationCheck;

  /** {@code cancellationCheck} runs during long computations, and throws to stop them. */
  public LocalOperatorFactory(ExpressionCompiler compiler, Runnable cancellationCheck) {
    this.compiler = compiler;
    this.cancellationCheck = cancellationCheck;
  }

  /** Returns the root of {@code plan} as an operator over {@code inputs}. */
  public Operator createOperator(
      LogicalPlan plan, List<? extends Operator> inputs, MemoryReservation memory) {
    return switch (plan) {
      case LogicalPlan.Scan _ ->
          throw new IllegalArgumentException("Only storage nodes run a scan");
      case LogicalPlan.Values values -> createValues(values);
      case LogicalPlan.UnionAll _ -> new UnionAllOperator(inputs.getFirst().getTypes(), inputs);
      case LogicalPlan.Filter filter ->
          new FilterOperator(
              inputs.getFirst(),
              compiler.compileFilter(filter.predicate(), inputs.getFirst().getTypes()));
      case LogicalPlan.Project project ->
          new ProjectOperator(inputs.getFirst(), project.expressions(), compiler);
      case LogicalPlan.Sort sort ->
          OperatorFactory.createSort(PlanNodes.encodeSort(sort), inputs.getFirst(), memory);
      case LogicalPlan.Join join ->
          OperatorFactory.createJoin(
              PlanNodes.encodeJoin(join),
              inputs.getFirst(),
              inputs.getLast(),
              memory,
              compiler,
              cancellationCheck);
      case LogicalPlan.Aggregate aggregate ->
          new BlockingOperator(
              inputs.getFirst(),
              Aggregators.createAggregator(
                  inputs.getFirst().getTypes(), aggregate.groupColumns(), aggregate.calls()),
              memory);
      case LogicalPlan.Window window ->
          new BlockingOperator(
              inputs.getFirst(), new WindowCollector(window, memory, cancellationCheck), memory);
    };
  }

  private static Operator createValues(LogicalPlan.Values values) {
    Iterator<List<@Nullable Object>> rows =
        Iterators.transform(
            values.rows().iterator(),
            row -> Lists.<Expr.Constant, @Nullable Object>transform(row, Expr.Constant::value));
    return new ValuesOperator(values.types(), new RowBatchIterator(values.types(), rows));
  }
}
