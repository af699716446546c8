package io.yardmaster.planner.algebra;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.Quotients;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.protocol.DataType;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.plan.Strong;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.util.Optionality;

/**
 * Calcite operators that stand for the engine's functions. Calcite cannot evaluate them, so none of
 * its own semantics for arithmetic, strings or dates can reach a result. It tells operators apart
 * by name, so each name spells out all that the operator holds.
 */
public final class EngineOperators {
  private EngineOperators() {}

  /** Returns whether {@code call} is logic, a comparison, or a cast to a type other than STRING. */
  public static boolean isComparisonOrConversion(RexCall call) {
    return !(call.getOperator() instanceof ScalarOperator scalar)
        || scalar.function.equals("in")
        || (scalar.function.equals("cast") && !SqlTypeUtil.isCharacter(call.getType()));
  }

  /** Returns whether a function in {@code node} fails for some values of its operands. */
  public static boolean canFail(RexNode node) {
    return node instanceof RexCall call
        && ((call.getOperator() instanceof ScalarOperator scalar && scalar.canFail)
            || call.getOperands().stream().anyMatch(EngineOperators::canFail));
  }

  /**
   * Returns whether no row can make {@code node} fail. Unlike {@link #canFail}, it assumes that a
   * function fails unless it is known not to.
   */
  public static boolean isLeakproof(RexNode node) {
    if (!(node instanceof RexCall call)) {
      return true;
    }
    return (!(call.getOperator() instanceof ScalarOperator scalar) || scalar.isLeakproof)
        && call.getOperands().stream().allMatch(EngineOperators::isLeakproof);
  }

  private static boolean isLeakproof(Expr.Call call) {
    return switch (call.function()) {
      case "cast",
          "in",
          "case",
          "if",
          "coalesce",
          "nullif",
          "greatest",
          "least",
          "length",
          "char_length",
          "substring",
          "left",
          "right",
          "lower",
          "upper",
          "trim",
          "starts_with",
          "ends_with",
          "date",
          "datediff",
          "year",
          "quarter",
          "month",
          "day",
          "hour",
          "minute" ->
          true;
      case "like" -> call.arguments().size() == 2;
      case "add", "subtract", "multiply" -> Types.isInteger(call.type()) && !canFail(call);
      default -> false;
    };
  }

  /** Returns whether the function of {@code call} itself fails for some values of its operands. */
  public static boolean canFail(Expr.Call call) {
    DataType type = call.type();
    return switch (call.function()) {
      case "add", "subtract", "multiply", "divide", "int_divide", "negate", "abs", "round" ->
          Types.isDecimal(type)
              ? type.getPrecision() == Types.MAX_DECIMAL_PRECISION
              : Expr.getTypes(call.arguments()).stream()
                  .anyMatch(operand -> !Types.isInteger(operand) || operand.equals(Types.BIGINT));
      case "raise_error",
          "exp",
          "pow",
          "sinh",
          "cosh",
          "cot",
          "repeat",
          "lpad",
          "rpad",
          "json_object",
          "json_set",
          "json_insert",
          "json_replace",
          "json_remove" ->
          true;
      // A pattern or path from a column may be invalid.
      default ->
          (call.function().startsWith("regexp_") || call.function().startsWith("json_"))
              && call.arguments().stream().skip(1).anyMatch(Expressions::hasColumns);
    };
  }

  /** A scalar function with a given result type. */
  static final class ScalarOperator extends SqlFunction {
    /** A filter over these functions lets Calcite turn an outer join into an inner one. */
    private static final Set<String> NULL_PROPAGATING =
        Set.of(
            "cast",
            "add",
            "subtract",
            "multiply",
            "divide",
            Quotients.FUNCTION,
            "like",
            "regexp_like",
            "lower",
            "upper",
            "substring",
            "date",
            "date_add",
            "date_sub",
            "date_trunc",
            "datediff",
            "year");

    final String function;

    private final boolean propagatesNull;
    private final boolean canFail;
    private final boolean isLeakproof;

    ScalarOperator(Expr.Call call) {
      super(
          call.function() + ":" + TypeConverter.toCalcite(call.type()).getFullTypeString(),
          SqlKind.OTHER_FUNCTION,
          ReturnTypes.explicit(TypeConverter.toCalcite(call.type())),
          null,
          null,
          SqlFunctionCategory.USER_DEFINED_FUNCTION);
      function = call.function();
      canFail = canFail(call);
      isLeakproof = isLeakproof(call);
      propagatesNull =
          NULL_PROPAGATING.contains(function)
              || (function.equals("in")
                  && call.arguments().stream().skip(1).noneMatch(Expressions::hasColumns));
    }

    @Override
    public Supplier<Strong.Policy> getStrongPolicyInference() {
      return () -> propagatesNull ? Strong.Policy.ANY : Strong.Policy.AS_IS;
    }
  }

  /** An aggregate with a given result type. */
  static final class AggregateOperator extends TypedAggregate {
    private final AggregateCall.Kind aggregateKind;

    AggregateOperator(AggregateCall.Kind aggregateKind, DataType type) {
      super(aggregateKind + ":" + TypeConverter.toCalcite(type).getFullTypeString(), type);
      this.aggregateKind = aggregateKind;
    }

    AggregateCall.Kind getAggregateKind() {
      return aggregateKind;
    }
  }

  /** A window function with its frame. */
  static final class WindowOperator extends TypedAggregate {
    final WindowCall call;

    WindowOperator(WindowCall call) {
      super(call.toString(), call.type());
      this.call = call;
    }
  }

  abstract static class TypedAggregate extends SqlAggFunction {
    TypedAggregate(String name, DataType type) {
      super(
          name,
          null,
          SqlKind.OTHER_FUNCTION,
          ReturnTypes.explicit(TypeConverter.toCalcite(type)),
          null,
          null,
          SqlFunctionCategory.USER_DEFINED_FUNCTION,
          false,
          false,
          Optionality.OPTIONAL);
    }
  }
}
