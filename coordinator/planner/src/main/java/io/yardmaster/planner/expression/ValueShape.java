package io.yardmaster.planner.expression;

import com.google.common.base.CharMatcher;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;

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
  private static final CharMatcher NON_DIGIT = CharMatcher.inRange('0', '9').negate();

  public static ValueShape of(Constant constant) {
    return constant.value() instanceof String text
        ? new ValueShape(constant.type(), inferTemporalType(text), NumericText.inferType(text))
        : of(constant.type());
  }

  /** Returns the shape of any value of {@code type}. */
  static ValueShape of(DataType type) {
    DataType convertedType = Coercions.isIntegral(type) ? WHOLE_SECONDS : Types.DATETIME;
    return new ValueShape(type, Types.isTemporal(type) ? type : convertedType, Types.DOUBLE);
  }

  private static DataType inferTemporalType(String text) {
    if (text.length() <= DATE_LENGTH) {
      return Types.DATE;
    }
    int pointIndex = text.lastIndexOf('.');
    if (pointIndex != DATETIME_LENGTH) {
      return pointIndex < 0 ? WHOLE_SECONDS : Types.DATETIME;
    }
    int offsetIndex = NON_DIGIT.indexIn(text, pointIndex + 1);
    int digitCount = (offsetIndex < 0 ? text.length() : offsetIndex) - pointIndex - 1;
    return SqlTypes.withFractionDigits(
        Types.DATETIME, Math.min(digitCount, SqlTypes.MAX_FRACTION_DIGITS));
  }
}
