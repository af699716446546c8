package io.yardmaster.planner.binder;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.context.RowFilter;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.Slots;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Computes the rows of a virtual table, and lets it skip those that the query's filter excludes.
 */
record VirtualTableReader(VirtualTable table, Slots slots) {
  LogicalPlan readRows(List<Expr> conjuncts) {
    Map<String, Evaluator> conditions = new HashMap<>();
    RowFilter filter =
        (columnName, value) ->
            maySatisfy(
                conditions.computeIfAbsent(
                    columnName, _ -> compileCondition(conjuncts, columnName)),
                value);
    List<DataType> types = table.columns().stream().map(NamedColumn::type).toList();
    List<List<Constant>> rows = new ArrayList<>();
    for (var row : table.source().listRows(filter)) {
      rows.add(
          IntStream.range(0, types.size())
              .mapToObj(index -> new Constant(types.get(index), row.get(index)))
              .toList());
    }
    return new LogicalPlan.Values(types, rows);
  }

  /** Compiles the conjuncts that need no other column, over a row of only that column. */
  private Evaluator compileCondition(List<Expr> conjuncts, String columnName) {
    Expr condition =
        Expressions.createConjunction(
            conjuncts.stream()
                .filter(conjunct -> !needsOtherColumn(conjunct, columnName))
                .toList());
    return BuiltInFunctions.COMPILER.compile(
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
