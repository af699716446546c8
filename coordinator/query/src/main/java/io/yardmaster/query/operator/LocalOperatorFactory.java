package io.yardmaster.query.operator;

import static io.yardmaster.query.operator.WorkspaceOperator.iterateBatches;
import static io.yardmaster.query.operator.WorkspaceOperator.iterateRows;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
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
import io.yardmaster.planner.expression.ExpressionGuards;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.plan.SplitAggregate;
import io.yardmaster.query.spill.ExternalSorter;
import io.yardmaster.query.spill.GraceHashJoin;
import io.yardmaster.query.spill.ParallelEvaluation;
import io.yardmaster.query.spill.Workspace;
import io.yardmaster.query.spill.WorkspaceContext;
import java.util.Iterator;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates the operators that run on the coordinator. */
public final class LocalOperatorFactory {
  /** Up to this LIMIT, a sort discards rows as it reads them, and does not spill. */
  private static final long MAX_TOP_ROW_COUNT = 10_000;

  private final ExpressionCompiler compiler;
  private final WorkspaceContext context;

  /** Creates a factory whose operators never spill. */
  public LocalOperatorFactory(ExpressionCompiler compiler, Runnable cancellationCheck) {
    this(compiler, WorkspaceContext.createUnlimited(cancellationCheck));
  }

  /** Creates a factory for one query. */
  public LocalOperatorFactory(ExpressionCompiler compiler, WorkspaceContext context) {
    this.compiler = compiler;
    this.context = context;
  }

  /** Returns the root of {@code plan} as an operator over {@code inputs}. */
  public Operator createOperator(
      LogicalPlan plan, List<? extends Operator> inputs, MemoryReservation memory) {
    return switch (plan) {
      case LogicalPlan.Scan _ ->
          throw new IllegalArgumentException("Only storage nodes run a scan");
      case LogicalPlan.Shared _ ->
          throw new IllegalArgumentException("A shared relation needs createSharedRows");
      case LogicalPlan.Values values -> createValues(values);
      case LogicalPlan.UnionAll _ -> new UnionAllOperator(inputs.getFirst().getTypes(), inputs);
      case LogicalPlan.Filter filter ->
          new FilterOperator(
              inputs.getFirst(),
              compiler.compileFilter(filter.predicate(), inputs.getFirst().getTypes()));
      case LogicalPlan.Project project ->
          new ProjectOperator(
              inputs.getFirst(),
              ExpressionGuards.guardRepeatedStrings(project.expressions()),
              compiler);
      case LogicalPlan.Explode explode ->
          new ExplodeOperator(explode, inputs.getFirst(), context.cancellationCheck());
      case LogicalPlan.Sort sort -> createSort(sort, inputs.getFirst(), memory);
      case LogicalPlan.Join join -> createJoin(join, inputs.getFirst(), inputs.getLast(), memory);
      case LogicalPlan.Aggregate aggregate ->
          createAggregate(aggregate, inputs.getFirst(), createWorkspace(memory));
      case LogicalPlan.Window window ->
          createParallelOperator(
              inputs.getFirst(),
              window.partitionColumns(),
              window.types(),
              createWorkspace(memory),
              (batches, workspace) -> new WindowEvaluation(window, batches, workspace));
    };
  }

  public SharedRows createSharedRows(Operator input, MemoryReservation memory) {
    return new SharedRows(input, createWorkspace(memory));
  }

  private static Operator createAggregate(
      LogicalPlan.Aggregate aggregate, Operator input, Workspace workspace) {
    List<DataType> inputTypes = input.getTypes();
    List<DataType> types =
        Types.concat(
            Types.select(inputTypes, aggregate.groupColumns()),
            Lists.transform(aggregate.calls(), AggregateCall::type));
    // The nodes' aggregates take less time for a row than passing it to another thread does.
    boolean isCheap = SplitAggregate.isSupportedByNodes(aggregate.calls());
    return createParallelOperator(
        input,
        isCheap ? List.of() : aggregate.groupColumns(),
        types,
        workspace,
        (batches, own) -> new HybridAggregation(aggregate, inputTypes, batches, own));
  }

  private static Operator createParallelOperator(
      Operator input,
      List<Integer> keyColumns,
      List<DataType> types,
      Workspace workspace,
      ParallelEvaluation.Algorithm algorithm) {
    return new WorkspaceOperator(
        List.of(input::close),
        types,
        workspace,
        () ->
            ParallelEvaluation.applyAlgorithm(
                algorithm, iterateRows(input), keyColumns, workspace));
  }

  private Operator createJoin(
      LogicalPlan.Join join, Operator left, Operator right, MemoryReservation memory) {
    PlanNode.Join definition = PlanNodes.encodeJoin(join);
    BinaryOperator<Operator> engineJoin =
        (probe, build) ->
            OperatorFactory.createJoin(
                definition, probe, build, memory, compiler, context.cancellationCheck());
    if (!join.isPartitionable()) {
      return engineJoin.apply(left, right);
    }
    Workspace workspace = createWorkspace(context.reservations().get());
    GraceHashJoin algorithm =
        new GraceHashJoin(
            new GraceHashJoin.Side(
                left.getTypes(), Lists.transform(join.keys(), PlanNode.Join.Key::getLeftColumn)),
            new GraceHashJoin.Side(
                right.getTypes(), Lists.transform(join.keys(), PlanNode.Join.Key::getRightColumn)),
            (probe, build) ->
                iterateBatches(
                    engineJoin.apply(
                        new ValuesOperator(left.getTypes(), probe),
                        new ValuesOperator(right.getTypes(), build))),
            workspace);
    return new WorkspaceOperator(
        List.of(left::close, right::close, memory::release),
        join.types(),
        workspace,
        () -> algorithm.joinRows(iterateRows(left), iterateRows(right)));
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
            List.of(input::close),
            types,
            workspace,
            () -> ExternalSorter.sortBatches(iterateRows(input), types, sort.keys(), workspace)),
        sort.offset(),
        limit);
  }

  private Workspace createWorkspace(MemoryReservation memory) {
    return new Workspace(memory, context);
  }

  private static Operator createValues(LogicalPlan.Values values) {
    Iterator<List<@Nullable Object>> rows =
        Iterators.transform(
            values.rows().iterator(),
            row -> Lists.<Expr.Constant, @Nullable Object>transform(row, Expr.Constant::value));
    return new ValuesOperator(values.types(), new RowBatchIterator(values.types(), rows));
  }
}
