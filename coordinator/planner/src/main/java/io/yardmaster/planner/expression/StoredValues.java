package io.yardmaster.planner.expression;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.List;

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
        || !Expressions.isCallTo(value, "divide")
        || !value.type().equals(Types.DOUBLE)) {
      return value;
    }
    List<Expr> operands = new ArrayList<>();
    for (Expr argument : ((Expr.Call) value).arguments()) {
      Expr operand =
          Expressions.isCallTo(argument, "cast")
              ? ((Expr.Call) argument).arguments().getFirst()
              : argument;
      if (!Coercions.isExact(operand.type()) || operand.type().getScale() > 0) {
        return value;
      }
      operands.add(operand.castTo(Coercions.toDecimal(operand.type())));
    }
    return new Expr.Call(
        "divide",
        Types.createDecimal(Types.MAX_DECIMAL_PRECISION, columnType.getScale()),
        operands);
  }
}
