package io.yardmaster.query.testing;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds logical plans over the tables of a {@link TestWarehouse}, and reads results. */
public final class Plans {

  private static final double ESTIMATED_ROW_COUNT = 5_000;

  private Plans() {}

  public static Expr createColumn(int index) {
    return new Expr.ColumnReference(index, Types.BIGINT);
  }

  public static Expr createConstant(@Nullable Long value) {
    return new Expr.Constant(Types.BIGINT, value);
  }

  public static Expr createCall(String function, Expr... arguments) {
    return BuiltInFunctions.REGISTRY.createCall(function, arguments);
  }

  public static Expr compareColumn(int column, String function, long value) {
    return createCall(function, createColumn(column), createConstant(value));
  }

  public static LogicalPlan scanTable(Table table, Expr... conjuncts) {
    Expr predicate = conjuncts.length == 0 ? null : createCall("and", conjuncts);
    return new LogicalPlan.Scan(
        table.id(), List.of(), TestWarehouse.getColumns(), predicate, ESTIMATED_ROW_COUNT);
  }

  public static AggregateCall createAggregateCall(
      AggregateCall.Kind kind, boolean distinct, Integer... arguments) {
    return new AggregateCall(kind, List.of(arguments), distinct, List.of(), Types.BIGINT);
  }

  /** Returns COUNT(*) and SUM(weight) by {@code groupColumns}. */
  public static LogicalPlan sumWeights(LogicalPlan input, Integer... groupColumns) {
    List<AggregateCall> calls =
        List.of(
            createAggregateCall(AggregateCall.Kind.COUNT, false),
            createAggregateCall(AggregateCall.Kind.SUM, false, TestWarehouse.WEIGHT));
    return new LogicalPlan.Aggregate(input, List.of(groupColumns), calls, ESTIMATED_ROW_COUNT);
  }

  /** Joins on {@code left.hub = right.id}. */
  public static LogicalPlan joinOnHub(LogicalPlan left, LogicalPlan right) {
    PlanNode.Join.Key key =
        PlanNode.Join.Key.newBuilder()
            .setLeftColumn(TestWarehouse.HUB)
            .setRightColumn(TestWarehouse.ID)
            .build();
    return new LogicalPlan.Join(
        PlanNode.Join.Kind.INNER, left, right, List.of(key), null, ESTIMATED_ROW_COUNT);
  }

  /** Returns the text of every row, in a canonical order. */
  public static List<String> readSortedRows(Supplier<@Nullable Batch> source) {
    List<String> rows = new ArrayList<>();
    for (Batch batch = source.get(); batch != null; batch = source.get()) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        rows.add(batch.getRow(row).toString());
      }
    }
    Collections.sort(rows);
    return rows;
  }
}
