package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import java.util.List;

/** Placeholders for a subquery's references to an enclosing query. Decorrelation removes them. */
public final class OuterColumns {
  private static final String FUNCTION = "$outer_column";

  private OuterColumns() {}

  /** Returns the placeholder for {@code column} of the query block with {@code blockId}. */
  public static Expr createPlaceholder(long blockId, ColumnReference column) {
    return new Expr.Call(
        FUNCTION,
        column.type(),
        List.of(createConstant(blockId), createConstant((long) column.index())));
  }

  public static boolean isOuterColumn(Expr expression) {
    return Expressions.isCallTo(expression, FUNCTION);
  }
}
