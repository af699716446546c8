package io.yardmaster.resultcache.view;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.resultcache.run.KeyComparison;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A conjunct that compares an expression with a literal, or with an IN list of literals. */
record LiteralComparison(Expr operand, KeyComparison.Kind kind, List<Expr> literals) {
  /** Returns null for any other conjunct. The planner has moved literals to the right. */
  static @Nullable LiteralComparison tryParse(Expr conjunct) {
    if (!(conjunct instanceof Expr.Call call)) {
      return null;
    }
    KeyComparison.Kind kind =
        switch (call.function()) {
          case "equal", "in" -> KeyComparison.Kind.EQUAL;
          case "less" -> KeyComparison.Kind.LESS;
          case "less_or_equal" -> KeyComparison.Kind.LESS_OR_EQUAL;
          case "greater" -> KeyComparison.Kind.GREATER;
          case "greater_or_equal" -> KeyComparison.Kind.GREATER_OR_EQUAL;
          default -> null;
        };
    if (kind == null) {
      return null;
    }
    List<Expr> literals = call.arguments().subList(1, call.arguments().size());
    for (int index = 0; index < literals.size(); index++) {
      RequestControl.checkCurrentInLoop(index);
      if (!(literals.get(index) instanceof Expr.Constant)) {
        return null;
      }
    }
    return new LiteralComparison(call.arguments().getFirst(), kind, literals);
  }

  static boolean isEquality(Expr conjunct) {
    LiteralComparison comparison = tryParse(conjunct);
    return comparison != null && !comparison.isRange();
  }

  boolean isRange() {
    return kind != KeyComparison.Kind.EQUAL;
  }

  boolean isLowerBound() {
    return kind == KeyComparison.Kind.GREATER || kind == KeyComparison.Kind.GREATER_OR_EQUAL;
  }

  Vector encodeLiterals() {
    VectorBuilder values = new VectorBuilder(operand.type(), literals.size());
    for (int index = 0; index < literals.size(); index++) {
      RequestControl.checkCurrentInLoop(index);
      values.appendObject(((Expr.Constant) literals.get(index)).value());
    }
    return values.build();
  }
}
