package io.yardmaster.planner.expression;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.stream.Stream;

/** Adapts a computed value to the column that stores it, where a load would lose its digits. */
public final class StoredValues {
  private StoredValues() {}

  /** Returns {@code value} as is if the load's own conversion to {@code columnType} suffices. */
  public static Expr adaptToColumn(Expr value, DataType columnType) {
    // Only the planner knows the declared fraction digits of a DATETIME.
    return Types.isString(columnType) && Types.isTemporal(value.type())
        ? Conversions.convertValue(value, Types.STRING)
        : Quotients.roundForColumn(divideExactly(value, columnType), columnType);
  }

  /** Replaces a quotient of integers, which is a DOUBLE, if {@code columnType} is exact. */
  public static Expr divideExactly(Expr value, DataType columnType) {
    if (!(Types.isInteger(columnType) || Types.isDecimal(columnType))
        || !(value instanceof Expr.Call call)
        || !value.type().equals(Types.DOUBLE)) {
      return value;
    }
    List<Expr> operands =
        switch (call.function()) {
          case "divide" -> removeCasts(call.arguments());
          case "add", "subtract", "multiply" -> rewriteAsQuotient(call);
          default -> List.of();
        };
    if (operands.isEmpty()
        || Expr.getTypes(operands).stream()
            .anyMatch(type -> !Coercions.isExact(type) || type.getScale() > 0)) {
      return value;
    }
    return createDecimalCall("divide", columnType.getScale(), operands);
  }

  /**
   * Returns the dividend and divisor of an {@code operator} on a quotient and an integer, or an
   * empty list: a / b + n is (a + n * b) / b. With BIGINTs, that dividend fits in 38 digits.
   */
  private static List<Expr> rewriteAsQuotient(Expr.Call operator) {
    int quotientIndex = Expressions.isCallTo(operator.arguments().getFirst(), "divide") ? 0 : 1;
    Expr quotient = operator.arguments().get(quotientIndex);
    if (!Expressions.isCallTo(quotient, "divide")) {
      return List.of();
    }
    List<Expr> fraction = removeCasts(((Expr.Call) quotient).arguments());
    Expr dividend = fraction.getFirst();
    Expr divisor = fraction.getLast();
    Expr other = removeCasts(operator.arguments()).get(1 - quotientIndex);
    if (!Stream.of(dividend, divisor, other).map(Expr::type).allMatch(Types::isInteger)) {
      return List.of();
    }
    List<Expr> terms =
        List.of(
            dividend,
            operator.function().equals("multiply")
                ? other
                : createDecimalCall("multiply", 0, List.of(other, divisor)));
    return List.of(
        createDecimalCall(operator.function(), 0, quotientIndex == 0 ? terms : terms.reversed()),
        divisor);
  }

  private static List<Expr> removeCasts(List<Expr> values) {
    return values.stream()
        .map(
            value ->
                Expressions.isCallTo(value, "cast")
                    ? ((Expr.Call) value).arguments().getFirst()
                    : value)
        .toList();
  }

  private static Expr createDecimalCall(String function, int scale, List<Expr> operands) {
    return new Expr.Call(
        function,
        Types.createDecimal(Types.MAX_DECIMAL_PRECISION, scale),
        operands.stream()
            .map(operand -> operand.castTo(Coercions.toDecimal(operand.type())))
            .toList());
  }
}
