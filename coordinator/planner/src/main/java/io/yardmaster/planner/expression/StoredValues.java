package io.yardmaster.planner.expression;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;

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

  /**
   * Replaces arithmetic on quotients of integers, which is DOUBLE, if {@code columnType} is exact.
   */
  public static Expr divideExactly(Expr value, DataType columnType) {
    Fraction fraction =
        Types.isInteger(columnType) || Types.isDecimal(columnType)
            ? Fraction.tryConvert(value)
            : null;
    return fraction == null ? value : fraction.divideToScale(columnType.getScale());
  }
}
