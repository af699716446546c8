package io.yardmaster.query.keyed;

import static java.util.Objects.requireNonNull;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.planner.expression.TimeLiterals;
import org.jspecify.annotations.Nullable;

/** A call of {@code function} on {@code operand} and one literal that is not NULL. */
record Comparison(String function, Expr operand, Expr.Constant literal) {
  /** Returns null for any other conjunct. The planner has moved literals to the right. */
  static @Nullable Comparison tryParse(Expr conjunct) {
    if (conjunct instanceof Expr.Call call
        && call.arguments().size() == 2
        && call.arguments().getLast() instanceof Expr.Constant literal
        && literal.value() != null) {
      Comparison comparison = new Comparison(call.function(), call.arguments().getFirst(), literal);
      if (comparison.isEquality() || comparison.isLowerBound() || comparison.isUpperBound()) {
        return comparison;
      }
    }
    return null;
  }

  boolean isEquality() {
    return function.equals("equal");
  }

  boolean isLowerBound() {
    return function.equals("greater") || function.equals("greater_or_equal");
  }

  boolean isUpperBound() {
    return function.equals("less") || function.equals("less_or_equal");
  }

  /** Returns whether the literal is a DATETIME or an integer Unix time, from 2001 to 2096. */
  boolean isTime() {
    return (operand.type().equals(Types.DATETIME) || Types.isInteger(operand.type()))
        && TimeLiterals.findUnitsPerSecond(getLong()).isPresent();
  }

  /** Requires {@link #isTime}. */
  long getLong() {
    return Values.toLong(requireNonNull(literal.value()));
  }
}
