package io.yardmaster.planner;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.TimeLiterals;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Project;
import io.yardmaster.planner.plan.LogicalPlan.Sort;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Moves outputs that depend on the clock above a top-N or an aggregate. That operator is then the
 * same in every run, so the result cache can maintain it.
 */
final class DeferredProjection {
  private DeferredProjection() {}

  /** Moves constant groups, as in {@code SELECT NOW(), hub, COUNT(*) ... GROUP BY 1, 2}. */
  static LogicalPlan rewriteAggregate(LogicalPlan.Aggregate aggregate) {
    if (!(aggregate.input() instanceof Project(LogicalPlan input, List<Expr> outputs))) {
      return aggregate;
    }
    for (int column : aggregate.groupColumns()) {
      if (outputs.get(column) instanceof Expr.Constant time
          && (TimeLiterals.isUnixTime(time) || TimeLiterals.findVaryingTime(time) != null)
          && !Iterables.any(aggregate.calls(), call -> call.arguments().contains(column))) {
        List<Expr> inputs = new ArrayList<>(outputs);
        inputs.set(column, new Expr.Constant(time.type(), null));
        List<Expr> results = new ArrayList<>(Expressions.referenceColumns(aggregate.types()));
        results.set(aggregate.groupColumns().indexOf(column), time);
        return new Project(
            rewriteAggregate(
                new LogicalPlan.Aggregate(
                    new Project(input, inputs),
                    aggregate.groupColumns(),
                    aggregate.calls(),
                    aggregate.estimatedRowCount())),
            results);
      }
    }
    return aggregate;
  }

  /** Moves outputs such as {@code TIMESTAMPDIFF(MINUTE, t, NOW())} that are not sort keys. */
  static LogicalPlan rewriteSort(Sort sort) {
    if (sort.limit().isEmpty()
        || !(sort.input() instanceof Project(LogicalPlan input, List<Expr> outputs))) {
      return sort;
    }
    BitSet deferredIndexes = new BitSet();
    for (int index = 0; index < outputs.size(); index++) {
      deferredIndexes.set(index, TimeLiterals.findVaryingTime(outputs.get(index)) != null);
    }
    sort.keys().forEach(key -> deferredIndexes.clear(key.getColumn()));
    if (deferredIndexes.isEmpty()) {
      return sort;
    }
    Map<Expr, Expr.ColumnReference> sortedColumns = new LinkedHashMap<>();
    Function<Expr, Expr.ColumnReference> addSortedColumn =
        expression ->
            sortedColumns.computeIfAbsent(
                expression, _ -> new Expr.ColumnReference(sortedColumns.size(), expression.type()));
    List<Expr> results = new ArrayList<>();
    for (Expr output : outputs) {
      results.add(
          deferredIndexes.get(results.size())
              ? output.replaceColumns(addSortedColumn::apply)
              : addSortedColumn.apply(output));
    }
    List<PlanNode.Sort.Key> keys = new ArrayList<>();
    for (PlanNode.Sort.Key key : sort.keys()) {
      int column = addSortedColumn.apply(outputs.get(key.getColumn())).index();
      keys.add(key.toBuilder().setColumn(column).build());
    }
    Project sortedRows = new Project(input, List.copyOf(sortedColumns.keySet()));
    return new Project(new Sort(sortedRows, keys, sort.offset(), sort.limit()), results);
  }
}
