package io.yardmaster.resultcache.view;

import com.google.common.collect.Comparators;
import io.yardmaster.engine.expression.Expr;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;

/** A structural order, by which queries that list expressions differently share a view. */
final class ExpressionOrder {
  static final Comparator<Iterable<Expr>> LIST_ORDER =
      Comparators.lexicographical(ExpressionOrder::compareExpressions);

  private ExpressionOrder() {}

  static List<Expr> sortDistinct(List<Expr> expressions) {
    List<Expr> sorted = new ArrayList<>(new LinkedHashSet<>(expressions));
    sorted.sort(ExpressionOrder::compareExpressions);
    return sorted;
  }

  private static int compareExpressions(Expr left, Expr right) {
    if (left instanceof Expr.Call leftCall && right instanceof Expr.Call rightCall) {
      int comparison = leftCall.function().compareTo(rightCall.function());
      return comparison != 0
          ? comparison
          : LIST_ORDER.compare(leftCall.arguments(), rightCall.arguments());
    }
    return Integer.compare(getRank(left), getRank(right));
  }

  private static int getRank(Expr expression) {
    return switch (expression) {
      case Expr.Constant _ -> -1;
      case Expr.ColumnReference column -> column.index();
      case Expr.Call _ -> Integer.MAX_VALUE;
    };
  }
}
