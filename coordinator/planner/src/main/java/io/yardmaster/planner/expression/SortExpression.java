package io.yardmaster.planner.expression;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.sql.tree.SortItem;
import java.util.function.UnaryOperator;

/** A bound key of ORDER BY. */
public record SortExpression(Expr expression, boolean descending, boolean nullsFirst) {
  public SortExpression(Expr expression, SortItem item) {
    this(expression, item.descending(), item.nullsFirst());
  }

  public SortExpression mapExpression(UnaryOperator<Expr> mapping) {
    return new SortExpression(mapping.apply(expression), descending, nullsFirst);
  }
}
