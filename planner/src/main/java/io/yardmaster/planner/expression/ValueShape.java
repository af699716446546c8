package io.yardmaster.planner.expression;

import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;

/**
 * All that a plan may assume about the value of a slot.
 *
 * @param dateText whether it is a string that can only spell a date without a time of day, which
 *     makes DATE_ADD and DATE_TRUNC return a DATE
 */
public record ValueShape(DataType type, boolean dateText) {
  static final ValueShape DATE_TEXT = new ValueShape(Types.STRING, true);

  public static ValueShape of(Constant constant) {
    return new ValueShape(
        constant.type(),
        constant.value() instanceof String text && text.length() <= "YYYY-MM-DD".length());
  }
}
