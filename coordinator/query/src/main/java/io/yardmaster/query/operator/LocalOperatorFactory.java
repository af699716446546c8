package io.yardmaster.query.operator;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.operator.FilterOperator;
import io.yardmaster.engine.operator.LimitOperator;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ProjectOperator;
import io.yardmaster.engine.operator.UnionAllOperator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.plan.OperatorFactory;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.spill.ExternalSorter;
import io.yardmaster.query.spill.Workspace;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates the operators that run on the coordinator. */
public final class LocalOperatorFactory {
  /** Up to this LIMIT, a sort discards rows as it reads them, and does not spill. */
  private static final long MAX_TOP_ROW_COUNT = 10_000;

  private final ExpressionCompiler compiler;
  private final Runnable cancellationCheck;
  private final Supplier<SpillFile> spillFiles;
  private final long bufferBytes;

  /** Creates a factory whose operators never spill. */
  public LocalOperatorFactory(ExpressionCompiler compiler, Runnable cancellationCheck) {
    this(
        compiler,
        cancellationCheck,
        () -> {
          throw new IllegalStateException("An unlimited buffer cannot spill");
        },
        Long.MAX_VALUE);
  }

  /**
   * Creates a factory for one query.
   *
   * @param cancellationCheck runs during long computations, and throws to stop them
   * @param bufferBytes see {@link Workspace#getBufferBytes}
   */
  public LocalOperatorFactory(
      ExpressionCompiler compiler,
      Runnable cancellationCheck,
      Supplier<SpillFile> spillFiles,
      long bufferBytes) {
    this.compiler = compiler;
    this.cancellationCheck = cancellationCheck;
    this.spillFiles = spillFiles;
    this.bufferBytes = bufferBytes;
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
      case LogicalPlan.Sort sort -> createSort(sort, inputs.getFirst(), memory);
      case LogicalPlan.Join join ->
          OperatorFactory.createJoin(
              PlanNodes.encodeJoin(join),
              inputs.getFirst(),
              inputs.getLast(),
              memory,
              compiler,
              cancellationCheck);
      case LogicalPlan.Aggregate aggregate ->
          createAggregate(aggregate, inputs.getFirst(), createWorkspace(memory));
      case LogicalPlan.Window window -> {
        Workspace workspace = createWorkspace(memory);
        yield new WorkspaceOperator(
            inputs.getFirst(),
            window.types(),
            workspace,
            batches -> new WindowEvaluation(window, batches, workspace));
      }
    };
  }

  private static Operator createAggregate(
      LogicalPlan.Aggregate aggregate, Operator input, Workspace workspace) {
    List<DataType> inputTypes = input.getTypes();
    List<DataType> types =
        Types.concat(
            Types.select(inputTypes, aggregate.groupColumns()),
            Lists.transform(aggregate.calls(), AggregateCall::type));
    return new WorkspaceOperator(
        input,
        types,
        workspace,
        batches -> new HybridAggregation(aggregate, inputTypes, batches, workspace));
  }

  private Operator createSort(LogicalPlan.Sort sort, Operator input, MemoryReservation memory) {
    long limit = sort.limit().orElse(LimitOperator.NO_LIMIT);
    if (sort.keys().isEmpty() || limit == 0) {
      return OperatorFactory.createSort(PlanNodes.encodeSort(sort), input, memory);
    }
    long topRowCount = LongMath.saturatedAdd(sort.offset(), limit);
    if (topRowCount <= MAX_TOP_ROW_COUNT) {
      Operator candidates = new TopRowsFilter(input, sort.keys(), (int) topRowCount);
      return OperatorFactory.createSort(PlanNodes.encodeSort(sort), candidates, memory);
    }
    Workspace workspace = createWorkspace(memory);
    List<DataType> types = input.getTypes();
    return new LimitOperator(
        new WorkspaceOperator(
            input,
            types,
            workspace,
            batches -> ExternalSorter.sortBatches(batches, types, sort.keys(), workspace)),
        sort.offset(),
        limit);
  }

  private Workspace createWorkspace(MemoryReservation memory) {
    return new Workspace(memory, bufferBytes, spillFiles, cancellationCheck);
  }

  private static Operator createValues(LogicalPlan.Values values) {
    Iterator<List<@Nullable Object>> rows =
        Iterators.transform(
            values.rows().iterator(),
            row -> Lists.<Expr.Constant, @Nullable Object>transform(row, Expr.Constant::value));
    return new ValuesOperator(values.types(), new RowBatchIterator(values.types(), rows));
  }
}
