package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Conversions.convertValue;
import static io.yardmaster.planner.expression.Expressions.createConstant;

import com.google.common.base.CharMatcher;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;

/** Text that is used as a number. MySQL converts it to a DOUBLE, which loses digits from 2^53. */
final class NumericText {
  private static final Pattern NUMBER =
      Pattern.compile(
          "\\s*+[+-]?+(\\d{1,1000}+\\.?+|\\.\\d)\\d{0,1000}+([eE][+-]?+\\d{1,4}+)?+\\s*+");

  private static final BigDecimal MAX_BIGINT = BigDecimal.valueOf(Long.MAX_VALUE);

  /** Every integer of up to this many digits is a BIGINT. */
  private static final int MAX_SAFE_DIGIT_COUNT = 18;

  private static final CharMatcher POINT_OR_EXPONENT = CharMatcher.anyOf(".eE");

  private NumericText() {}

  /**
   * Returns the type of the number that {@code text} spells: DOUBLE only above 38 digits. Integers
   * and text that is no number get BIGINT, so that nearly all strings share a cached plan.
   */
  static DataType inferType(String text) {
    if ((text.length() <= MAX_SAFE_DIGIT_COUNT && POINT_OR_EXPONENT.matchesNoneOf(text))
        || !NUMBER.matcher(text).matches()) {
      return Types.BIGINT;
    }
    BigDecimal number = new BigDecimal(text.strip()).stripTrailingZeros();
    return number.scale() <= 0 && number.abs().compareTo(MAX_BIGINT) <= 0
        ? Types.BIGINT
        : createConstant(number).type();
  }

  /** Converts a string literal or parameter of at most 38 digits. Returns other values as is. */
  static Expr convertLiteral(Expr value) {
    DataType type =
        HexLiterals.isHexLiteral(value) ? Types.BIGINT : Slots.getShape(value).numberType();
    return Types.isString(value.type()) && Coercions.isExact(type)
        ? convertValue(value, type)
        : value;
  }

  /** Converts {@code text} to the DECIMAL {@code type}. A number that would change is an error. */
  static Expr convertExactly(Expr text, DataType type, FunctionResolver functions) {
    return functions.resolveCall("check digits", convertValue(text, type), text);
  }

  /**
   * Converts the text among the operands of arithmetic. Literals become exact numbers. No DECIMAL
   * suits all values of other text, so it makes the arithmetic DOUBLE, which then fails for an
   * operand that would lose integer digits.
   */
  static List<Expr> convertOperands(List<Expr> operands, FunctionResolver functions) {
    if (!areExactOrText(operands)) {
      return operands;
    }
    List<Expr> converted = operands.stream().map(NumericText::convertLiteral).toList();
    return hasText(converted)
        ? converted.stream().map(value -> convertToDouble(value, functions)).toList()
        : converted;
  }

  private static Expr convertToDouble(Expr value, FunctionResolver functions) {
    return functions.resolveCall(
        "check integer digits", Coercions.coerce(value, Types.DOUBLE), value);
  }

  static boolean hasText(List<Expr> values) {
    return values.stream().anyMatch(value -> Types.isString(value.type()));
  }

  /** Returns whether each of {@code values} is an exact number, a string or the untyped NULL. */
  static boolean areExactOrText(List<Expr> values) {
    return values.stream()
        .map(Expr::type)
        .allMatch(
            type ->
                Coercions.isExact(type) || Types.isString(type) || type.equals(Coercions.UNKNOWN));
  }
}
