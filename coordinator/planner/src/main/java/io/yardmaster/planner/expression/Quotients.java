package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The guard digits of decimal quotients. As in MySQL, a quotient's type has only four more fraction
 * digits than its dividend, but the arithmetic around it uses a more precise value. Such a result
 * is a placeholder of its declared type around that value.
 */
public final class Quotients {
  /** {@link SqlTypes#eraseTypes} replaces it. */
  public static final String FUNCTION = "$round_quotient";

  private static final Set<String> ROUNDING_FUNCTIONS =
      Set.of("round", "truncate", "ceil", "floor");

  /** These round their exact result to any declared type. */
  private static final Set<String> OPERATORS =
      Set.of("add", "subtract", "multiply", "divide", "modulo");

  private Quotients() {}

  /** Returns {@code value} with its guard digits, if it has any. */
  public static Expr getUnrounded(Expr value) {
    return hasGuardDigits(value) ? ((Expr.Call) value).arguments().getFirst() : value;
  }

  public static boolean hasGuardDigits(Expr value) {
    return Expressions.isCallTo(value, FUNCTION);
  }

  static Expr declareType(Expr unrounded, DataType type) {
    return new Expr.Call(FUNCTION, type, List.of(unrounded));
  }

  /**
   * Returns the placeholder for a quotient that an operator has computed in both forms. A query
   * then computes only the form that it uses.
   */
  public static Expr combineForms(Expr unrounded, Expr rounded) {
    return new Expr.Call(FUNCTION, rounded.type(), List.of(unrounded, rounded));
  }

  /** Returns the rounded form of a result of {@link #combineForms}, and any other value as is. */
  public static Expr selectRoundedForm(Expr value) {
    return value instanceof Expr.Call call && hasGuardDigits(call) && call.arguments().size() == 2
        ? call.arguments().getLast()
        : value;
  }

  /** Gives {@code quotient} another DECIMAL type, and keeps its guard digits. */
  static Expr convertToDecimal(Expr quotient, DataType type) {
    Expr rounded = selectRoundedForm(quotient);
    // Unlike the guard digits, a separate rounded form cannot overflow.
    return !hasGuardDigits(rounded) && rounded.type().getScale() == type.getScale()
        ? combineForms(getUnrounded(quotient), Coercions.coerce(rounded, type))
        : declareType(getUnrounded(quotient), type);
  }

  /** Applies {@code selection}, which returns one of its input values, to each form of them. */
  static Expr selectInBothForms(List<Expr> values, Function<List<Expr>, Expr> selection) {
    Expr rounded = selection.apply(values);
    if (values.stream().noneMatch(Quotients::hasGuardDigits)) {
      return rounded;
    }
    List<Expr> unrounded = values.stream().map(Quotients::getUnrounded).toList();
    return combineForms(
        selection.apply(Coercions.coerceAll(unrounded, widenType(rounded.type()))), rounded);
  }

  /**
   * Rounds each quotient among the {@code operands} of a comparison to their greatest scale. It
   * then equals both the value that a client reads and a more precise result, such as its own
   * average. A floating-point constant does not count, because a client may send what it read as
   * one.
   */
  static List<Expr> roundForComparison(List<Expr> operands) {
    if (operands.stream().noneMatch(Quotients::hasGuardDigits)) {
      return operands;
    }
    boolean hasFloatingPointColumn =
        operands.stream()
            .anyMatch(
                value -> Types.isFloatingPoint(value.type()) && !Expressions.isConstant(value));
    int maxScale =
        operands.stream()
            .map(value -> NumericText.convertLiteral(value).type())
            .filter(Types::isDecimal)
            .mapToInt(DataType::getScale)
            .max()
            .orElseThrow();
    List<Expr> result = new ArrayList<>();
    for (Expr value : operands) {
      if (!hasGuardDigits(value)) {
        result.add(value);
      } else if (hasFloatingPointColumn) {
        result.add(getUnrounded(value).castTo(Types.DOUBLE));
      } else {
        int scale = Math.min(maxScale, getUnrounded(value).type().getScale());
        Expr rounded =
            scale > value.type().getScale()
                ? declareType(
                    getUnrounded(value),
                    Coercions.createDecimal(Coercions.getIntegerDigits(value.type()), scale))
                : value;
        // The cast hides the guard digits, and its operand can still match a group key.
        result.add(new Expr.Call("cast", rounded.type(), List.of(rounded)));
      }
    }
    return result;
  }

  /** Rounds a quotient to the scale of the column that stores it, and not to its own. */
  public static Expr roundForColumn(Expr value, DataType columnType) {
    if (!hasGuardDigits(value)) {
      return value;
    }
    if (Types.isFloatingPoint(columnType)) {
      return getUnrounded(value).castTo(Types.DOUBLE);
    }
    // Guard digits could overflow for a value that a column with more integer digits holds.
    boolean usesGuardDigits =
        Types.isDecimal(columnType)
            && (columnType.getScale() > value.type().getScale()
                || Coercions.getIntegerDigits(columnType)
                    <= Coercions.getIntegerDigits(Coercions.WIDE_DECIMAL));
    return usesGuardDigits
        ? declareType(
            getUnrounded(value),
            Types.createDecimal(Types.MAX_DECIMAL_PRECISION, columnType.getScale()))
        : value;
  }

  /** Returns the engine expression that rounds {@code unrounded} to {@code type}. */
  static Expr roundToType(Expr unrounded, DataType type) {
    return unrounded instanceof Expr.Call call && OPERATORS.contains(call.function())
        ? new Expr.Call(call.function(), type, call.arguments())
        : new Expr.Call("add", type, List.of(unrounded, createConstant(BigDecimal.ZERO)));
  }

  /** Returns an equivalent of the engine's {@code call} that passes guard digits on. */
  static Expr addGuardDigits(Expr.Call call) {
    String function = call.function();
    DataType type = call.type();
    boolean isQuotient = function.equals("divide") && Types.isDecimal(type);
    if (!isQuotient && call.arguments().stream().noneMatch(Quotients::hasGuardDigits)) {
      return call;
    }
    Expr.Call unrounded = Expressions.mapArguments(call, Quotients::getUnrounded);
    if (!Types.isDecimal(type)) {
      // Others, such as comparisons, see the value that the client would.
      return Set.of("sign", "int_divide", "format").contains(function) ? unrounded : call;
    }
    if (ROUNDING_FUNCTIONS.contains(function)) {
      return resolveRounding(unrounded);
    }
    DataType wideType = widenType(type);
    List<Expr> arguments = new ArrayList<>(unrounded.arguments());
    if (!OPERATORS.contains(function)) {
      arguments.replaceAll(
          value -> Types.isDecimal(value.type()) ? Coercions.coerce(value, wideType) : value);
    }
    return declareType(new Expr.Call(function, wideType, arguments), type);
  }

  /** ROUND to a constant scale needs no guard digits, so it keeps all integer digits. */
  private static Expr resolveRounding(Expr.Call call) {
    List<Expr> arguments = new ArrayList<>(call.arguments());
    Expr value = arguments.getFirst();
    Expr digits = arguments.size() == 1 ? createConstant(0L) : arguments.getLast();
    if (call.function().equals("round")
        && digits instanceof Constant(_, Long scale)
        && scale >= 0
        && scale < value.type().getScale()) {
      arguments.set(
          0,
          declareType(value, Types.createDecimal(Types.MAX_DECIMAL_PRECISION, scale.intValue())));
    }
    return BuiltInFunctions.REGISTRY.createCall(call.function(), arguments);
  }

  /** Returns the type with guard digits for {@code type}. They may take integer digits above 22. */
  public static DataType widenType(DataType type) {
    int freeDigits = Types.MAX_DECIMAL_PRECISION - type.getPrecision();
    return Types.createDecimal(
        Types.MAX_DECIMAL_PRECISION,
        Math.max(type.getScale() + freeDigits, Coercions.WIDE_DECIMAL.getScale()));
  }
}
