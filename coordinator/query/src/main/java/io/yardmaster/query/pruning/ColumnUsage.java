package io.yardmaster.query.pruning;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import java.util.function.IntPredicate;

/** Which columns an expression reads. */
public final class ColumnUsage {
  private ColumnUsage() {}

  public static boolean usesColumn(Expr expression, IntPredicate indexTest) {
    return switch (expression) {
      case Expr.ColumnReference column -> indexTest.test(column.index());
      case Expr.Constant _ -> false;
      case Expr.Call call ->
          Iterables.any(call.arguments(), argument -> usesColumn(argument, indexTest));
    };
  }
}
