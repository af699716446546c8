package io.yardmaster.planner.expression;

import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.util.regex.Pattern;

/**
 * All that a plan may assume about the value of a slot.
 *
 * @param temporalType the DATE or DATETIME that holds the value, if it is a date at all
 * @param numberType the type that holds the value of a string, if it is a number at all
 */
public record ValueShape(DataType type, DataType temporalType, DataType numberType) {
  private static final int DATE_LENGTH = "YYYY-MM-DD".length();
  private static final int DATETIME_LENGTH = "YYYY-MM-DD hh:mm:ss".length();
  private static final DataType WHOLE_SECONDS = SqlTypes.withFractionDigits(Types.DATETIME, 0);
  private static final Pattern NUMBER =
      Pattern.compile(
          "\\s*+[+-]?+(\\d{1,500}+\\.?+|\\.\\d)\\d{0,500}+([eE][+-]?+\\d{1,4}+)?+\\s*+");

  public static ValueShape of(Constant constant) {
    return constant.value() instanceof String text
        ? new ValueShape(constant.type(), inferTemporalType(text), inferNumberType(text))
        : of(constant.type());
  }

  /** Returns the shape of any value of {@code type}. */
  static ValueShape of(DataType type) {
    DataType convertedType = Coercions.isIntegral(type) ? WHOLE_SECONDS : Types.DATETIME;
    return new ValueShape(
        type, Types.isTemporal(type) ? type : convertedType, Coercions.WIDE_DECIMAL);
  }

  private static DataType inferTemporalType(String text) {
    if (text.length() <= DATE_LENGTH) {
      return Types.DATE;
    }
    int pointIndex = text.lastIndexOf('.');
    if (pointIndex != DATETIME_LENGTH) {
      return pointIndex < 0 ? WHOLE_SECONDS : Types.DATETIME;
    }
    return SqlTypes.withFractionDigits(
        Types.DATETIME, Math.min(text.length() - pointIndex - 1, SqlTypes.MAX_FRACTION_DIGITS));
  }

  /** Nearly all strings get one type, so that they share a plan. */
  private static DataType inferNumberType(String text) {
    DataType usualType = Coercions.WIDE_DECIMAL;
    boolean mayNotFit =
        text.length() > usualType.getScale() || text.indexOf('e') > 0 || text.indexOf('E') > 0;
    if (!mayNotFit || !NUMBER.matcher(text).matches()) {
      return usualType;
    }
    DataType type = Expressions.createConstant(new BigDecimal(text.strip())).type();
    boolean fits =
        Types.isDecimal(type)
            && type.getScale() <= usualType.getScale()
            && Coercions.getIntegerDigits(type) <= Coercions.getIntegerDigits(usualType);
    return fits ? usualType : type;
  }
}
