package io.yardmaster.resultcache.view;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/**
 * Plans a scan of a view that leaves the grouping to the coordinator. It needs no memory on the
 * nodes, and is the faster one if a tablet has few rows in each group.
 */
final class StreamingScan {
  private StreamingScan() {}

  static BuildPlan createPlan(ViewQuery query) {
    List<Expr> inputs = new ArrayList<>(query.keys());
    query.measures().forEach(measure -> inputs.addAll(measure.arguments()));
    List<Expr> columns = ExpressionOrder.sortDistinct(inputs);

    PlanWriter plan = new PlanWriter();
    query.source().writePlan(plan, query.conjuncts());
    plan.addProject(columns);
    return new BuildPlan(
        plan.getNodes(), Expr.getTypes(columns), rows -> convertToGroups(query, columns, rows));
  }

  /** Returns the keys and measures of each of {@code rows} as a group of its own. */
  private static Batch convertToGroups(ViewQuery query, List<Expr> columns, Batch rows) {
    int rowCount = rows.getRowCount();
    int[] groupIds = Batch.createRowRange(0, rowCount);
    Vector[] results = new Vector[query.measures().size()];
    for (int index = 0; index < results.length; index++) {
      Measure measure = query.measures().get(index);
      Accumulator accumulator =
          Accumulator.create(measure.function(), Expr.getTypes(measure.arguments()));
      accumulator.growTo(rowCount);
      accumulator.addRows(
          groupIds, rows.selectColumns(Lists.transform(measure.arguments(), columns::indexOf)));
      results[index] = accumulator.finish(rowCount);
    }
    return rows.selectColumns(Lists.transform(query.keys(), columns::indexOf))
        .appendColumns(Batch.of(rowCount, results));
  }
}
