package io.yardmaster.planner.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.context.RowFilter;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.planner.expression.Slots;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Computes the rows of a virtual table, and lets it skip those that the query's filter excludes.
 */
record VirtualTableReader(VirtualTable table, Slots slots) {
  /** The rows are computed only as the query reads them, so their number is unknown. */
  private static final double ESTIMATED_ROW_COUNT = 1_000;

  LogicalPlan readRows(List<Expr> conjuncts) {
    Map<String, Evaluator> conditions = new HashMap<>();
    RowFilter filter =
        (columnName, value) ->
            maySatisfy(
                conditions.computeIfAbsent(
                    columnName, _ -> compileCondition(conjuncts, columnName)),
                value);
    List<DataType> types = table.columns().stream().map(NamedColumn::type).toList();
    List<Integer> indexes = IntStream.range(0, types.size()).boxed().toList();
    return new LogicalPlan.Values(
        types,
        Iterables.transform(
            table.source().listRows(filter),
            row ->
                Lists.transform(indexes, index -> new Constant(types.get(index), row.get(index)))),
        ESTIMATED_ROW_COUNT);
  }

  /** Compiles the conjuncts that need no other column, over a row of only that column. */
  private Evaluator compileCondition(List<Expr> conjuncts, String columnName) {
    Expr condition =
        Expressions.createConjunction(
            conjuncts.stream()
                .filter(conjunct -> !needsOtherColumn(conjunct, columnName))
                .toList());
    return InterruptibleFunctions.COMPILER.compile(
        slots.pinAndFold(Expressions.mapColumns(condition, _ -> 0)), List.of(Types.STRING));
  }

  private boolean needsOtherColumn(Expr conjunct, String columnName) {
    return Expressions.containsNode(
        conjunct,
        node ->
            node instanceof ColumnReference column
                && !table.columns().get(column.index()).name().equals(columnName));
  }

  private static boolean maySatisfy(Evaluator condition, String value) {
    BatchBuilder row = new BatchBuilder(List.of(Types.STRING));
    row.appendValues(value);
    try {
      Vector result = condition.evaluate(row.build());
      return !result.isNull(0) && result.getBoolean(0);
    } catch (EngineException _) {
      return true; // The query's own filter reports the error, if a row reaches it.
    }
  }
}
