package io.yardmaster.resultcache.view;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * {@code SELECT keys, measures FROM source WHERE conjuncts GROUP BY keys}.
 *
 * @param leadingKeyCount see {@link SortedRun}
 */
record ViewQuery(
    RowSource source,
    List<Expr> conjuncts,
    List<Expr> keys,
    int leadingKeyCount,
    List<Measure> measures) {
  /** Returns the same query without unused columns, which would tell equal views apart. */
  ViewQuery pruneColumns() {
    if (!source.joins().isEmpty()) {
      return this;
    }
    List<Integer> usedColumns = new ArrayList<>();
    UnaryOperator<Expr> renumbering =
        expression ->
            Expressions.mapColumns(
                expression,
                column -> {
                  if (!usedColumns.contains(column)) {
                    usedColumns.add(column);
                  }
                  return usedColumns.indexOf(column);
                });
    List<Expr> newConjuncts = new ArrayList<>(conjuncts);
    newConjuncts.replaceAll(renumbering);
    List<Expr> newKeys = new ArrayList<>(keys);
    newKeys.replaceAll(renumbering);
    List<Measure> newMeasures = new ArrayList<>(measures);
    newMeasures.replaceAll(measure -> measure.mapArguments(renumbering));
    RowSource newSource =
        new RowSource(List.copyOf(Lists.transform(usedColumns, source.columns()::get)));
    return new ViewQuery(newSource, newConjuncts, newKeys, leadingKeyCount, newMeasures);
  }

  List<PlanNode> createPlan() {
    PlanWriter plan = new PlanWriter();
    source.writePlan(plan, conjuncts);
    plan.addAggregate(keys, measures);
    return plan.getNodes();
  }
}
