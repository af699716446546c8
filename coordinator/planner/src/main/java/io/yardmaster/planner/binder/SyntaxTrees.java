package io.yardmaster.planner.binder;

import io.yardmaster.sql.tree.SortItem;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.WindowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Searches the syntax tree of an expression, without entering its subqueries. */
final class SyntaxTrees {
  private SyntaxTrees() {}

  static List<SqlExpression> splitConjuncts(SqlExpression predicate) {
    return findOutermost(
        predicate, part -> !(part instanceof SqlExpression.Call call && call.name().equals("and")));
  }

  static boolean containsSubquery(SqlExpression expression) {
    return !findSubqueries(expression).isEmpty();
  }

  /**
   * Returns whether binding {@code expression} appends columns to its block, apart from aggregates.
   */
  static boolean addsColumns(SqlExpression expression) {
    return !findOutermost(
            expression,
            part ->
                isSubquery(part)
                    || part instanceof SqlExpression.WindowCall
                    || ExpressionBinder.isRandomCall(part))
        .isEmpty();
  }

  static List<SqlExpression> findSubqueries(SqlExpression expression) {
    return findOutermost(expression, SyntaxTrees::isSubquery);
  }

  private static boolean isSubquery(SqlExpression expression) {
    return expression instanceof SqlExpression.ScalarSubquery
        || expression instanceof SqlExpression.Exists
        || expression instanceof SqlExpression.AnyComparison;
  }

  /**
   * Returns the parts of {@code root} that satisfy {@code predicate} and lie in no other such part.
   */
  static List<SqlExpression> findOutermost(SqlExpression root, Predicate<SqlExpression> predicate) {
    if (predicate.test(root)) {
      return List.of(root);
    }
    List<SqlExpression> matches = new ArrayList<>();
    for (SqlExpression child : getChildren(root)) {
      matches.addAll(findOutermost(child, predicate));
    }
    return List.copyOf(matches);
  }

  /** The function of a window call is not its child: it is no aggregate of the query. */
  private static List<SqlExpression> getChildren(SqlExpression expression) {
    return switch (expression) {
      case SqlExpression.Call call -> call.arguments();
      case SqlExpression.WindowCall(SqlExpression.Call function, WindowDefinition window) ->
          Stream.of(
                  function.arguments(),
                  window.partitionBy(),
                  window.orderBy().stream().map(SortItem::expression).toList())
              .flatMap(List::stream)
              .toList();
      case SqlExpression.Cast cast -> List.of(cast.operand());
      case SqlExpression.Interval interval -> List.of(interval.amount());
      case SqlExpression.Row row -> row.fields();
      case SqlExpression.AnyComparison comparison -> List.of(comparison.operand());
      case SqlExpression.Argument _,
          SqlExpression.HexLiteral _,
          SqlExpression.ColumnName _,
          SqlExpression.Variable _,
          SqlExpression.ScalarSubquery _,
          SqlExpression.Exists _ ->
          List.of();
    };
  }
}
