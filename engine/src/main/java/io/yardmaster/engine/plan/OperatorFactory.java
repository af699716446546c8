package io.yardmaster.engine.plan;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.expression.RowFilter;
import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.operator.Aggregator;
import io.yardmaster.engine.operator.Aggregator.AggregateCall;
import io.yardmaster.engine.operator.BlockingOperator;
import io.yardmaster.engine.operator.FilterOperator;
import io.yardmaster.engine.operator.HashJoinOperator;
import io.yardmaster.engine.operator.JoinCondition;
import io.yardmaster.engine.operator.LimitOperator;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ProjectOperator;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.operator.SemiJoinOperator;
import io.yardmaster.engine.operator.Sorter;
import io.yardmaster.engine.operator.UnionAllOperator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Expression;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ScanReplicas;
import java.util.ArrayList;
import java.util.List;

/** Validates the nodes of one plan and creates their operators. */
public final class OperatorFactory {
  private final List<ScanReplicas> scanReplicas;
  private final ExecutionContext context;

  public OperatorFactory(List<ScanReplicas> scanReplicas, ExecutionContext context) {
    this.scanReplicas = scanReplicas;
    this.context = context;
  }

  /** Returns the operator of {@code node} over {@code inputs}, or throws INVALID_ARGUMENT. */
  public Operator createOperator(
      PlanNode node, List<? extends Operator> inputs, MemoryReservation memory) {
    checkInputCount(node, inputs.size());
    return switch (node.getOperatorCase()) {
      case SCAN -> createScan(node.getScan());
      case VALUES -> createValues(node.getValues());
      case EXCHANGE -> {
        node.getExchange().getTypesList().forEach(Types::validate);
        yield context.sources().openExchange(node.getExchange());
      }
      case FILTER ->
          new FilterOperator(
              inputs.getFirst(),
              compileFilter(node.getFilter().getPredicate(), inputs.getFirst().getTypes()));
      case PROJECT -> createProject(node.getProject(), inputs.getFirst());
      case AGGREGATE -> createAggregate(node.getAggregate(), inputs.getFirst(), memory);
      case JOIN ->
          createJoin(
              node.getJoin(),
              inputs.getFirst(),
              inputs.getLast(),
              memory,
              context.compiler(),
              context.cancellationCheck());
      case SORT -> createSort(node.getSort(), inputs.getFirst(), memory);
      case UNION_ALL -> new UnionAllOperator(inputs.getFirst().getTypes(), inputs);
      case OPERATOR_NOT_SET -> throw EngineException.invalidArgument("A plan node has no operator");
    };
  }

  private static void checkInputCount(PlanNode node, int inputCount) {
    int expectedCount =
        switch (node.getOperatorCase()) {
          case SCAN, VALUES, EXCHANGE -> 0;
          case FILTER, PROJECT, AGGREGATE, SORT -> 1;
          case JOIN -> 2;
          case UNION_ALL -> Math.max(1, inputCount);
          case OPERATOR_NOT_SET -> inputCount;
        };
    if (inputCount != expectedCount) {
      throw EngineException.invalidArgument(
          "operator=%s has %d inputs, expected %d"
              .formatted(node.getOperatorCase(), inputCount, expectedCount));
    }
  }

  private Operator createScan(PlanNode.Scan scan) {
    List<DataType> types = new ArrayList<>();
    for (Column column : scan.getColumnsList()) {
      types.add(Types.validate(column.getType()));
    }
    if (scan.getIncludePartitionId()) {
      types.add(Types.BIGINT);
    }
    if (scan.getIncludeTabletId()) {
      types.add(Types.BIGINT);
    }
    if (scan.getReplicasIndex() < 0 || scan.getReplicasIndex() >= scanReplicas.size()) {
      throw EngineException.invalidArgument(
          "replicas_index=%d, but the plan has %d scan_replicas"
              .formatted(scan.getReplicasIndex(), scanReplicas.size()));
    }
    RowFilter filter = scan.hasPredicate() ? compileFilter(scan.getPredicate(), types) : null;
    Operator source =
        context.sources().openScan(scan, scanReplicas.get(scan.getReplicasIndex()), types);
    return filter == null ? source : new FilterOperator(source, filter);
  }

  private static Operator createValues(PlanNode.Values values) {
    List<DataType> types = values.getTypesList();
    types.forEach(Types::validate);
    List<Operator> parts = new ArrayList<>();
    for (ColumnBatch batch : values.getBatchesList()) {
      try {
        BatchCodec.validate(batch, types);
      } catch (EngineException e) {
        throw EngineException.invalidArgument("Invalid Values: " + e.getMessage());
      }
      parts.add(new ValuesOperator(types, BatchCodec.decodeInChunks(batch, types)));
    }
    return new UnionAllOperator(types, parts);
  }

  private Operator createProject(PlanNode.Project project, Operator input) {
    List<Expr> expressions = new ArrayList<>(project.getExpressionsCount());
    for (Expression expression : project.getExpressionsList()) {
      expressions.add(ExpressionCodec.decode(expression));
    }
    return new ProjectOperator(input, expressions, context.compiler());
  }

  private static Operator createAggregate(
      PlanNode.Aggregate aggregate, Operator input, MemoryReservation memory) {
    List<AggregateCall> calls = new ArrayList<>(aggregate.getCallsCount());
    for (PlanNode.Aggregate.Call call : aggregate.getCallsList()) {
      List<DataType> argumentTypes = Types.select(input.getTypes(), call.getArgumentsList());
      calls.add(
          new AggregateCall(
              Accumulator.create(call.getFunction(), argumentTypes),
              call.getArgumentsList(),
              call.getDistinct()));
    }
    return new BlockingOperator(
        input, new Aggregator(input.getTypes(), aggregate.getGroupColumnsList(), calls), memory);
  }

  public static Operator createJoin(
      PlanNode.Join join,
      Operator left,
      Operator right,
      MemoryReservation memory,
      ExpressionCompiler compiler,
      Runnable cancellationCheck) {
    Evaluator residual =
        join.hasResidual()
            ? compiler.compilePredicate(
                ExpressionCodec.decode(join.getResidual()),
                Types.concat(left.getTypes(), right.getTypes()))
            : null;
    JoinCondition condition = new JoinCondition(join.getKeysList(), residual);
    List<DataType> leftKeyTypes = Types.select(left.getTypes(), condition.getLeftColumns());
    List<DataType> rightKeyTypes = Types.select(right.getTypes(), condition.getRightColumns());
    if (!leftKeyTypes.equals(rightKeyTypes)) {
      throw EngineException.invalidArgument(
          "The join keys have different types: left=%s, right=%s"
              .formatted(Types.format(leftKeyTypes), Types.format(rightKeyTypes)));
    }
    return switch (join.getKind()) {
      case INNER, LEFT, RIGHT, FULL ->
          new HashJoinOperator(join.getKind(), left, right, condition, memory);
      case SEMI, ANTI, MARK ->
          new SemiJoinOperator(join.getKind(), left, right, condition, memory, cancellationCheck);
      case KIND_UNSPECIFIED, UNRECOGNIZED ->
          throw EngineException.invalidArgument("Unknown join kind=" + join.getKindValue());
    };
  }

  public static Operator createSort(PlanNode.Sort sort, Operator input, MemoryReservation memory) {
    long offset = sort.getOffset();
    long limit = sort.hasLimit() ? sort.getLimit() : LimitOperator.NO_LIMIT;
    if (offset < 0 || limit < 0) {
      throw EngineException.invalidArgument(
          "offset=%d and limit=%d must not be negative".formatted(offset, sort.getLimit()));
    }
    if (sort.getKeysCount() == 0) {
      return new LimitOperator(input, offset, limit);
    }
    for (PlanNode.Sort.Key key : sort.getKeysList()) {
      Types.checkColumnIndex(input.getTypes(), key.getColumn());
    }
    long maxRowCount = limit + Math.min(offset, LimitOperator.NO_LIMIT - limit);
    Sorter sorter =
        new Sorter(input.getTypes(), new RowOrder(sort.getKeysList()), Math.max(1, maxRowCount));
    return new LimitOperator(new BlockingOperator(input, sorter, memory), offset, limit);
  }

  private RowFilter compileFilter(Expression predicate, List<DataType> inputTypes) {
    return context.compiler().compileFilter(ExpressionCodec.decode(predicate), inputTypes);
  }
}
