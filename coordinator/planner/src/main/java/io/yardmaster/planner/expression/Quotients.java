package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createCall;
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

  /** Arithmetic multiplies the error of the last guard digit, and 1.0 / 3 * 3 must equal 1. */
  private static final int COMPUTED_SCALE = 9;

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
  static Expr combineForms(Expr unrounded, Expr rounded) {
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
    DataType wideType = widenType(rounded.type());
    List<Expr> unrounded =
        values.stream().map(value -> GuardColumns.writeValue(value, wideType)).toList();
    return GuardColumns.readQuotient(selection.apply(unrounded), rounded);
  }

  /**
   * Rounds each quotient among the {@code operands} of a comparison to their greatest scale. It
   * then equals both the value that a client reads and a more precise result, such as its own
   * average. A number with fewer digits than the quotient shows, such as 0, was not read from it,
   * and is compared with its guard digits. A client may send what it read as a floating-point
   * constant, so only an ordering reads the guard digits for one. The same holds for two quotients,
   * because each must equal the key of its group.
   */
  static List<Expr> roundForComparison(List<Expr> operands, boolean isOrdering) {
    if (operands.stream().noneMatch(Quotients::hasGuardDigits)) {
      return operands;
    }
    boolean comparesDoubles =
        operands.stream()
            .anyMatch(
                value ->
                    Types.isFloatingPoint(value.type())
                        && (isOrdering || !Expressions.isConstant(value)));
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
      } else if (comparesDoubles) {
        result.add(convertToFloatingPoint(value, Types.DOUBLE));
      } else {
        int scale =
            Math.min(
                Math.max(maxScale, findPreciseScale(value, operands, isOrdering)),
                getUnrounded(value).type().getScale());
        Expr rounded = scale > value.type().getScale() ? roundAndClamp(value, scale) : value;
        // The cast hides the guard digits, and its operand can still match a group key.
        result.add(new Expr.Call("cast", rounded.type(), List.of(rounded)));
      }
    }
    return result;
  }

  /**
   * Returns 0 unless each other operand is exact and coarser than {@code quotient}, or a quotient
   * in an ordering.
   */
  private static int findPreciseScale(Expr quotient, List<Expr> operands, boolean isOrdering) {
    int scale = findReliableScale(quotient);
    List<Expr> others = new ArrayList<>(operands);
    others.remove(quotient);
    for (Expr other : others) {
      DataType type = NumericText.convertLiteral(other).type();
      if (type.equals(Coercions.UNKNOWN)) {
        continue;
      }
      if (hasGuardDigits(other) && isOrdering) {
        scale = Math.min(scale, Math.min(findReliableScale(other), findFreeScale(quotient.type())));
      } else if (!Coercions.isExact(type)
          || hasGuardDigits(other)
          || type.getScale() >= quotient.type().getScale()) {
        return 0;
      }
      // The limit to which a large quotient is clamped must exceed the other operand.
      scale = Math.min(scale, findFreeScale(type));
    }
    return scale;
  }

  private static int findReliableScale(Expr quotient) {
    return getUnrounded(quotient) instanceof Expr.Call call
            && call.function().equals("divide")
            && call.arguments().stream().noneMatch(Quotients::containsDivision)
        ? Coercions.WIDE_DECIMAL.getScale()
        : COMPUTED_SCALE;
  }

  private static int findFreeScale(DataType type) {
    return Types.MAX_DECIMAL_PRECISION - Coercions.getIntegerDigits(type);
  }

  private static boolean containsDivision(Expr value) {
    return GuardColumns.readsGuardColumn(value)
        || Expressions.containsNode(value, node -> Expressions.isCallTo(node, "divide"));
  }

  /**
   * A value that is too large for {@code scale} fraction digits becomes the limit of its type,
   * which no operand of that scale exceeds.
   */
  private static Expr roundAndClamp(Expr quotient, int scale) {
    int declaredDigits = Coercions.getIntegerDigits(quotient.type());
    DataType type = Coercions.createDecimal(declaredDigits, scale);
    int integerDigits = Coercions.getIntegerDigits(type);
    Expr rounded = declareType(getUnrounded(quotient), type);
    if (integerDigits == declaredDigits) {
      return rounded;
    }
    BigDecimal maxValue = BigDecimal.TEN.pow(integerDigits).subtract(BigDecimal.valueOf(1, scale));
    Expr sign = createCall("sign", quotient).castTo(Types.createDecimal(1, 0));
    Expr limit = new Expr.Call("multiply", type, List.of(sign, new Constant(type, maxValue)));
    return createCall("if", createMagnitudeTest(quotient, integerDigits), limit, rounded);
  }

  /** A value that is too large for guard digits has more digits than a DOUBLE without them. */
  static Expr convertToFloatingPoint(Expr quotient, DataType type) {
    Expr unrounded = getUnrounded(quotient);
    int integerDigits = Coercions.getIntegerDigits(unrounded.type());
    return Coercions.getIntegerDigits(quotient.type()) <= integerDigits
            || GuardColumns.readsGuardColumn(unrounded)
        ? unrounded.castTo(type)
        : createCall(
            "if",
            createMagnitudeTest(quotient, integerDigits),
            quotient.castTo(type),
            unrounded.castTo(type));
  }

  /** Returns a predicate that is TRUE if {@code decimal} has more than {@code integerDigits}. */
  static Expr createMagnitudeTest(Expr decimal, int integerDigits) {
    DataType type = decimal.type();
    BigDecimal limit = BigDecimal.TEN.pow(integerDigits).setScale(type.getScale());
    return createCall("greater_or_equal", createCall("abs", decimal), new Constant(type, limit));
  }

  /** Converts {@code value} to a type with guard digits. A cast would count as consuming them. */
  static Expr widenValue(Expr value, DataType wideType) {
    return value.type().equals(wideType) || !Coercions.isExact(value.type())
        ? Coercions.coerce(value, wideType)
        : Coercions.convertOrOverflow(value, wideType);
  }

  static boolean isOperator(Expr.Call call) {
    return OPERATORS.contains(call.function());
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
    return unrounded instanceof Expr.Call call && isOperator(call)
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
      return resolveRounding(unrounded, type);
    }
    DataType wideType = widenType(type);
    List<Expr> arguments = new ArrayList<>(unrounded.arguments());
    if (!OPERATORS.contains(function)) {
      arguments.replaceAll(
          value -> Types.isDecimal(value.type()) ? widenValue(value, wideType) : value);
    }
    return declareType(new Expr.Call(function, wideType, arguments), type);
  }

  /** ROUND to a constant scale needs no guard digits, so it keeps all integer digits. */
  private static Expr resolveRounding(Expr.Call call, DataType declaredType) {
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
    Expr result = BuiltInFunctions.REGISTRY.createCall(call.function(), arguments);
    int integerDigits = Coercions.getIntegerDigits(declaredType);
    if (!GuardColumns.readsGuardColumn(value)
        || integerDigits <= Coercions.getIntegerDigits(result.type())) {
      return result;
    }
    // The rounded column can have more integer digits than the guard column.
    int resultScale = result.type().getScale();
    return new Expr.Call(
        call.function(), Coercions.createDecimal(integerDigits, resultScale), arguments);
  }

  /** Returns the type with guard digits for {@code type}. They may take integer digits above 22. */
  public static DataType widenType(DataType type) {
    int freeDigits = Types.MAX_DECIMAL_PRECISION - type.getPrecision();
    return Types.createDecimal(
        Types.MAX_DECIMAL_PRECISION,
        Math.max(type.getScale() + freeDigits, Coercions.WIDE_DECIMAL.getScale()));
  }
}
