package io.yardmaster.resultcache.view;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.Expressions;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides a conjunct into the literals that may differ in the next run, and the <i>operands</i>,
 * which a view can evaluate in advance. An operand has at most as many values as its columns.
 */
final class FilterOperands {
  /** Their paths select a field, as a column name does, so a dashboard does not vary them. */
  private static final ImmutableSet<String> PATH_FUNCTIONS =
      ImmutableSet.of("json_extract", "json_keys", "json_length", "json_type", "json_value");

  private FilterOperands() {}

  static boolean hasVaryingLiteral(Expr expression) {
    return switch (expression) {
      case Expr.Constant _ -> true;
      case Expr.ColumnReference _ -> false;
      case Expr.Call call when PATH_FUNCTIONS.contains(call.function()) ->
          Iterables.any(
              call.arguments(),
              argument -> !(argument instanceof Expr.Constant) && hasVaryingLiteral(argument));
      case Expr.Call call -> Iterables.any(call.arguments(), FilterOperands::hasVaryingLiteral);
    };
  }

  /**
   * Returns the largest parts of {@code conjunct} without a varying literal. A floating-point part
   * is among them only if it is a column, because a key cannot tell -0 from 0.
   */
  static List<Expr> listOperands(Expr conjunct) {
    List<Expr> operands = new ArrayList<>();
    addOperands(conjunct, operands);
    return operands;
  }

  private static void addOperands(Expr expression, List<Expr> output) {
    if (expression instanceof Expr.Call call
        && (Types.isFloatingPoint(call.type()) || hasVaryingLiteral(call))) {
      call.arguments().forEach(argument -> addOperands(argument, output));
    } else if (Expressions.hasColumns(expression)) {
      output.add(expression);
    }
  }
}
