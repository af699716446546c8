package io.yardmaster.query.routing;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.expression.FlatTreeReader;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.Generator;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.query.proto.EncodedOperator;
import io.yardmaster.query.proto.EncodedOperator.Kind;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link LogicalPlan} and the flat list of operators that a peer gets. */
final class PlanCodec {
  private PlanCodec() {}

  /**
   * Returns false for a plan with literal rows, which may be those of this coordinator's listings,
   * or with a shared relation, whose references would each be a copy.
   */
  static boolean canEncode(LogicalPlan plan) {
    return !(plan instanceof LogicalPlan.Values || plan instanceof LogicalPlan.Shared)
        && Iterables.all(plan.getInputs(), PlanCodec::canEncode);
  }

  static List<EncodedOperator> encodePlan(LogicalPlan plan) {
    List<EncodedOperator> operators = new ArrayList<>();
    appendOperators(plan, operators);
    return operators;
  }

  static LogicalPlan decodePlan(List<EncodedOperator> operators) {
    FlatTreeReader<LogicalPlan> reader = new FlatTreeReader<>("plan", operators.size());
    for (EncodedOperator operator : operators) {
      reader.addEntry(operator.getInputsList(), inputs -> decodeOperator(operator, inputs));
    }
    return reader.getRoot();
  }

  private static void appendOperators(LogicalPlan plan, List<EncodedOperator> operators) {
    EncodedOperator.Builder operator = encodeOperator(plan);
    for (LogicalPlan input : plan.getInputs()) {
      appendOperators(input, operators);
      operator.addInputs(operators.size() - 1);
    }
    operators.add(operator.setEstimatedRowCount(plan.estimatedRowCount()).build());
  }

  /** The patterns name every component, so that a new one does not compile until it is sent. */
  private static EncodedOperator.Builder encodeOperator(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan(long tableId, var partitionNames, var columns, var predicate, _) ->
          createOperator(Kind.SCAN, predicate)
              .setTableId(tableId)
              .addAllPartitionNames(partitionNames)
              .addAllColumns(columns);
      case LogicalPlan.Filter(_, var predicate, _) -> createOperator(Kind.FILTER, predicate);
      case LogicalPlan.Project(_, var expressions) ->
          createOperator(Kind.PROJECT, null)
              .addAllExpressions(Lists.transform(expressions, ExpressionCodec::encode));
      case LogicalPlan.Aggregate(_, var groupColumns, var calls, _) ->
          createOperator(Kind.AGGREGATE, null)
              .addAllKeyColumns(groupColumns)
              .addAllCalls(Lists.transform(calls, call -> encodeAggregate(call).build()));
      case LogicalPlan.Join(var kind, _, _, var keys, var residual, _) ->
          createOperator(Kind.JOIN, residual).setJoinKind(kind).addAllJoinKeys(keys);
      case LogicalPlan.Sort(_, var keys, long offset, var limit) -> {
        EncodedOperator.Builder sort =
            createOperator(Kind.SORT, null).addAllOrderKeys(keys).setOffset(offset);
        yield limit.isPresent() ? sort.setLimit(limit.getAsLong()) : sort;
      }
      case LogicalPlan.UnionAll(_) -> createOperator(Kind.UNION_ALL, null);
      case LogicalPlan.Explode(_, var generator, boolean outer, _) ->
          createOperator(Kind.EXPLODE, null).setGenerator(generator.name()).setOuter(outer);
      case LogicalPlan.Window(_, var partitionColumns, var orderKeys, var calls) ->
          createOperator(Kind.WINDOW, null)
              .addAllKeyColumns(partitionColumns)
              .addAllOrderKeys(orderKeys)
              .addAllCalls(Lists.transform(calls, PlanCodec::encodeWindowCall));
      case LogicalPlan.Values _, LogicalPlan.Shared _ ->
          throw new IllegalArgumentException("Cannot encode " + plan.getClass().getSimpleName());
    };
  }

  private static EncodedOperator.Builder createOperator(Kind kind, @Nullable Expr predicate) {
    EncodedOperator.Builder operator = EncodedOperator.newBuilder().setKind(kind);
    return predicate == null
        ? operator
        : operator.addExpressions(ExpressionCodec.encode(predicate));
  }

  private static EncodedOperator.Call.Builder encodeAggregate(AggregateCall call) {
    return EncodedOperator.Call.newBuilder()
        .setFunction(call.kind().name())
        .addAllArguments(call.arguments())
        .setDistinct(call.distinct())
        .addAllOrderKeys(call.orderKeys())
        .setType(call.type());
  }

  private static EncodedOperator.Call encodeWindowCall(WindowCall call) {
    return switch (call) {
      case WindowCall.Aggregation(var aggregate, var frame) ->
          addFrame(encodeAggregate(aggregate), frame);
      case WindowCall.Analytic(var kind, var arguments, var frame, var type) ->
          addFrame(
              EncodedOperator.Call.newBuilder()
                  .setAnalytic(true)
                  .setFunction(kind.name())
                  .addAllArguments(arguments)
                  .setType(type),
              frame);
    };
  }

  private static EncodedOperator.Call addFrame(EncodedOperator.Call.Builder call, Frame frame) {
    return call.setFrameInRows(frame.rows())
        .setFrameLowerOffset(frame.lowerOffset())
        .setFrameUpperOffset(frame.upperOffset())
        .build();
  }

  private static LogicalPlan decodeOperator(EncodedOperator operator, List<LogicalPlan> inputs) {
    List<Expr> expressions =
        operator.getExpressionsList().stream().map(ExpressionCodec::decode).toList();
    Expr predicate = expressions.isEmpty() ? null : expressions.getFirst();
    double rowCount = operator.getEstimatedRowCount();
    return switch (operator.getKind()) {
      case SCAN ->
          new LogicalPlan.Scan(
              operator.getTableId(),
              List.copyOf(operator.getPartitionNamesList()),
              operator.getColumnsList(),
              predicate,
              rowCount);
      case FILTER -> new LogicalPlan.Filter(inputs.getFirst(), expressions.getFirst(), rowCount);
      case PROJECT -> new LogicalPlan.Project(inputs.getFirst(), expressions);
      case AGGREGATE ->
          new LogicalPlan.Aggregate(
              inputs.getFirst(),
              List.copyOf(operator.getKeyColumnsList()),
              operator.getCallsList().stream().map(PlanCodec::decodeAggregate).toList(),
              rowCount);
      case JOIN ->
          new LogicalPlan.Join(
              operator.getJoinKind(),
              inputs.getFirst(),
              inputs.getLast(),
              operator.getJoinKeysList(),
              predicate,
              rowCount);
      case SORT ->
          new LogicalPlan.Sort(
              inputs.getFirst(),
              operator.getOrderKeysList(),
              operator.getOffset(),
              operator.hasLimit() ? OptionalLong.of(operator.getLimit()) : OptionalLong.empty());
      case UNION_ALL -> new LogicalPlan.UnionAll(List.copyOf(inputs));
      case EXPLODE ->
          new LogicalPlan.Explode(
              inputs.getFirst(),
              Generator.valueOf(operator.getGenerator()),
              operator.getOuter(),
              rowCount);
      case WINDOW ->
          new LogicalPlan.Window(
              inputs.getFirst(),
              List.copyOf(operator.getKeyColumnsList()),
              operator.getOrderKeysList(),
              operator.getCallsList().stream().map(PlanCodec::decodeWindowCall).toList());
      case UNRECOGNIZED ->
          throw new IllegalArgumentException("Unknown operator kind=" + operator.getKindValue());
    };
  }

  private static AggregateCall decodeAggregate(EncodedOperator.Call call) {
    return new AggregateCall(
        AggregateCall.Kind.valueOf(call.getFunction()),
        List.copyOf(call.getArgumentsList()),
        call.getDistinct(),
        call.getOrderKeysList(),
        call.getType());
  }

  private static WindowCall decodeWindowCall(EncodedOperator.Call call) {
    Frame frame =
        new Frame(call.getFrameInRows(), call.getFrameLowerOffset(), call.getFrameUpperOffset());
    return call.getAnalytic()
        ? new WindowCall.Analytic(
            WindowCall.Kind.valueOf(call.getFunction()),
            List.copyOf(call.getArgumentsList()),
            frame,
            call.getType())
        : new WindowCall.Aggregation(decodeAggregate(call), frame);
  }
}
