package io.yardmaster.planner.subquery;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.ExpressionConverter;
import io.yardmaster.planner.expression.Expressions;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexInputRef;

/** Transfers the outer query's comparisons of a column with constants to an equal inner key. */
final class OuterKeyFilters {
  private static final Set<String> COMPARISONS =
      Set.of(
          "equal", "null_safe_equal", "in", "less", "less_or_equal", "greater", "greater_or_equal");

  private OuterKeyFilters() {}

  /**
   * Returns conditions that hold if {@code innerKey} equals {@code column} in a row of {@code
   * outer}.
   */
  static List<Expr> inferConjuncts(
      ExpressionConverter converter, RelNode outer, ColumnReference column, Expr innerKey) {
    if (!innerKey.type().equals(column.type()) || !isColumnOrIntegerCast(innerKey)) {
      return List.of();
    }
    return findComparisons(converter, outer, column.index()).stream()
        .map(comparison -> comparison.replaceColumns(_ -> innerKey))
        .toList();
  }

  private static boolean isColumnOrIntegerCast(Expr key) {
    return key instanceof ColumnReference
        || (key instanceof Expr.Call call
            && call.function().equals("cast")
            && call.arguments().getFirst() instanceof ColumnReference column
            && Types.isInteger(column.type())
            && Types.isInteger(call.type()));
  }

  private static List<Expr> findComparisons(
      ExpressionConverter converter, RelNode node, int index) {
    return switch (node) {
      case Filter filter ->
          Expressions.concatLists(
              findComparisons(converter, filter.getInput(), index),
              converter.toEngine(filter.getCondition()).getConjuncts().stream()
                  .filter(conjunct -> comparesWithConstants(conjunct, index))
                  .toList());
      case Project project when project.getProjects().get(index) instanceof RexInputRef input ->
          findComparisons(converter, project.getInput(), input.getIndex());
      case Join join
          when !join.getJoinType().generatesNullsOnLeft()
              && index < Algebra.getWidth(join.getLeft()) ->
          findComparisons(converter, join.getLeft(), index);
      default -> List.of();
    };
  }

  private static boolean comparesWithConstants(Expr conjunct, int index) {
    if (conjunct instanceof Expr.Call call && Set.of("or", "and").contains(call.function())) {
      return call.arguments().stream().allMatch(operand -> comparesWithConstants(operand, index));
    }
    return conjunct instanceof Expr.Call call
        && COMPARISONS.contains(call.function())
        && Expressions.hasColumns(call)
        && call.arguments().stream()
            .allMatch(
                operand ->
                    operand instanceof ColumnReference column
                        ? column.index() == index
                        : Expressions.isConstant(operand));
  }
}
