package io.yardmaster.query.lookup;

import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.createConjunction;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Moves a condition {@code column IN (values)} on the output of a plan into its scans. */
final class KeyPushdown {
  /** The assumed number of rows that have one key. */
  private static final double ROWS_PER_KEY = 10;

  private KeyPushdown() {}

  /**
   * Returns a plan with the same rows as {@code plan} among those whose {@code column} has one of
   * {@code values}, which are not null. Its other rows are arbitrary, and mostly absent. Returns
   * {@code plan} itself if the column comes from no scan.
   */
  static LogicalPlan restrictColumn(LogicalPlan plan, int column, Collection<Object> values) {
    return switch (plan) {
      case LogicalPlan.Scan scan -> restrictScan(scan, column, values);
      case LogicalPlan.Filter _, LogicalPlan.UnionAll _ -> restrictInputs(plan, column, values);
      case LogicalPlan.Project project ->
          restrictInputs(plan, findSourceColumn(project.expressions().get(column)), values);
      case LogicalPlan.Aggregate aggregate when column < aggregate.groupColumns().size() ->
          restrictInputs(plan, aggregate.groupColumns().get(column), values);
      case LogicalPlan.Window window when window.partitionColumns().contains(column) ->
          restrictInputs(plan, column, values);
      case LogicalPlan.Join join -> restrictJoin(join, column, values);
      default -> plan;
    };
  }

  private static LogicalPlan restrictInputs(
      LogicalPlan plan, int column, Collection<Object> values) {
    return column < 0
        ? plan
        : plan.withInputs(
            List.copyOf(
                Lists.transform(plan.getInputs(), input -> restrictColumn(input, column, values))));
  }

  /** A removed row of one input must not turn rows of the other one into unmatched rows. */
  private static LogicalPlan restrictJoin(
      LogicalPlan.Join join, int column, Collection<Object> values) {
    PlanNode.Join.Kind kind = join.kind();
    int leftWidth = join.left().types().size();
    if (column < leftWidth) {
      return kind == PlanNode.Join.Kind.RIGHT || kind == PlanNode.Join.Kind.FULL
          ? join
          : join.withInputs(List.of(restrictColumn(join.left(), column, values), join.right()));
    }
    return kind == PlanNode.Join.Kind.INNER || kind == PlanNode.Join.Kind.RIGHT
        ? join.withInputs(
            List.of(join.left(), restrictColumn(join.right(), column - leftWidth, values)))
        : join;
  }

  /** Returns the input column whose values {@code output} has, or -1. */
  private static int findSourceColumn(Expr output) {
    return switch (output) {
      case Expr.ColumnReference column -> column.index();
      case Expr.Call(String function, DataType type, List<Expr> arguments)
          when function.equals("cast") && isWideningOfInteger(arguments.getFirst().type(), type) ->
          findSourceColumn(arguments.getFirst());
      default -> -1;
    };
  }

  private static boolean isWideningOfInteger(DataType source, DataType target) {
    return Types.isInteger(source)
        && Types.isInteger(target)
        && Types.getMaxLong(source) <= Types.getMaxLong(target);
  }

  private static LogicalPlan restrictScan(
      LogicalPlan.Scan scan, int column, Collection<Object> values) {
    DataType type = scan.columns().get(column).getType();
    // A value of a widened key may be outside the column's type, and then matches no row.
    List<Object> keys =
        values.stream()
            .filter(
                value ->
                    !(value instanceof Long number)
                        || (number >= Types.getMinLong(type) && number <= Types.getMaxLong(type)))
            .toList();
    int keyCount = keys.size();
    if (keyCount == 0) {
      return new LogicalPlan.Values(scan.types(), List.of());
    }
    List<Expr> conjuncts = new ArrayList<>();
    if (scan.predicate() != null) {
      conjuncts.addAll(scan.predicate().getConjuncts());
    }
    conjuncts.add(createMembership(column, type, keys));
    return new LogicalPlan.Scan(
        scan.tableId(),
        scan.partitionNames(),
        scan.columns(),
        createConjunction(conjuncts),
        Math.min(scan.estimatedRowCount(), keyCount * ROWS_PER_KEY));
  }

  /** Returns {@code column IN (values)}, for at least one value. */
  static Expr createMembership(int column, DataType type, Collection<?> values) {
    List<Expr> arguments = new ArrayList<>(values.size() + 1);
    arguments.add(new Expr.ColumnReference(column, type));
    values.forEach(value -> arguments.add(new Expr.Constant(type, value)));
    return createCall(values.size() == 1 ? "equal" : "in", arguments.toArray(Expr[]::new));
  }
}
