package io.yardmaster.planner;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import java.util.Arrays;
import java.util.List;

/** A planner over a {@link FakeSession}, which prints plans on one line. */
final class PlannerFixture {
  final FakeSession session = new FakeSession();
  final SqlTextParser parser = new SqlTextParser();
  final QueryPlanner planner;
  private final MeterRegistry metrics = new SimpleMeterRegistry();

  PlannerFixture() {
    this(/* cacheBytes= */ 64 << 20);
  }

  PlannerFixture(long cacheBytes) {
    planner = new QueryPlanner(parser, cacheBytes, metrics);
  }

  @CanIgnoreReturnValue
  QueryPlan planQuery(String sql, Object... parameters) {
    return planner.planQuery(SqlText.tokenize(sql), Arrays.asList(parameters), session);
  }

  QueryPlan planWithoutCache(String sql, Object... parameters) {
    return planner.planQuery(
        parser.parseQuery(SqlText.tokenize(sql)), Arrays.asList(parameters), session);
  }

  long getCacheHitCount() {
    return (long) metrics.counter("yardmaster.planner.cache_hits").count();
  }

  /** Returns the operators of the plan other than projections. */
  String describePlan(String sql) {
    return describeOperator(planQuery(sql).root());
  }

  private String describeOperator(LogicalPlan plan) {
    String inputs = plan.getInputs().stream().map(this::describeOperator).collect(joining(", "));
    return switch (plan) {
      case LogicalPlan.Scan scan -> {
        Table table = session.getTable(scan.tableId());
        List<String> names =
            scan.columns().stream()
                .map(column -> table.definition().getColumns(column.getColumnId()).getName())
                .toList();
        yield table.name()
            + names
            + (scan.predicate() == null
                ? ""
                : " where " + describeExpression(scan.predicate(), names));
      }
      case LogicalPlan.Values values -> Iterables.size(values.rows()) + " rows";
      case LogicalPlan.Project _ -> inputs;
      case LogicalPlan.Join join ->
          "%s/%d%s(%s)"
              .formatted(
                  join.kind(),
                  join.keys().size(),
                  join.residual() == null ? "" : "+residual",
                  inputs);
      default -> plan.getClass().getSimpleName() + "(" + inputs + ")";
    };
  }

  static String describeExpression(Expr expression, List<String> columnNames) {
    return switch (expression) {
      case ColumnReference column -> columnNames.get(column.index());
      case Constant constant -> String.valueOf(constant.value());
      case Expr.Call call ->
          call.arguments().stream()
              .map(argument -> describeExpression(argument, columnNames))
              .collect(joining(", ", call.function() + "(", ")"));
    };
  }
}
