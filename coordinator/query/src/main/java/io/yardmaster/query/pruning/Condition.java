package io.yardmaster.query.pruning;

import com.google.common.collect.ImmutableMap;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.Constant;
import org.jspecify.annotations.Nullable;

/** A comparison of an operand with a constant that is not NULL. */
record Condition(Expr operand, Comparison comparison, Object value) {
  /** An operator, as the outcomes of a three-way comparison that it accepts. */
  record Comparison(boolean acceptsLess, boolean acceptsEqual, boolean acceptsGreater) {
    static final Comparison EQUAL = new Comparison(false, true, false);

    private static final ImmutableMap<String, Comparison> BY_FUNCTION =
        ImmutableMap.of(
            "equal", EQUAL,
            "not_equal", new Comparison(true, false, true),
            "less", new Comparison(true, false, false),
            "less_or_equal", new Comparison(true, true, false),
            "greater", new Comparison(false, false, true),
            "greater_or_equal", new Comparison(false, true, true));

    private Comparison swapOperands() {
      return new Comparison(acceptsGreater, acceptsEqual, acceptsLess);
    }
  }

  /** Returns null if {@code call} has another form. */
  static @Nullable Condition parseCall(Call call) {
    Comparison comparison = Comparison.BY_FUNCTION.get(call.function());
    if (comparison == null) {
      return null;
    }
    Expr left = call.arguments().get(0);
    Expr right = call.arguments().get(1);
    return left instanceof Constant
        ? parseOperands(right, comparison.swapOperands(), left)
        : parseOperands(left, comparison, right);
  }

  /** Returns null unless {@code right} is a constant other than NULL. */
  static @Nullable Condition parseOperands(Expr left, Comparison comparison, Expr right) {
    return right instanceof Constant constant && constant.value() != null
        ? new Condition(left, comparison, constant.value())
        : null;
  }
}
