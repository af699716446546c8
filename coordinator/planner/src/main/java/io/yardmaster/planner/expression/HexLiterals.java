package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createConstant;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;

/** {@code 0x41} and {@code X'41'}: as in MySQL, a string unless its context needs a number. */
public final class HexLiterals {
  static final String FUNCTION = "$hex_literal";

  private HexLiterals() {}

  /** Returns a placeholder, which {@link ConstantFolder} replaces with the string. */
  public static Expr createPlaceholder(String digits) {
    return new Expr.Call(FUNCTION, Types.STRING, List.of(createConstant(digits)));
  }

  static boolean isHexLiteral(Expr expression) {
    return Expressions.isCallTo(expression, FUNCTION);
  }

  static Constant toNumber(Expr placeholder) {
    BigInteger number = new BigInteger(1, getBytes(placeholder));
    if (number.bitLength() >= Long.SIZE) {
      throw createError(placeholder, "out of range for BIGINT");
    }
    return createConstant(number.longValue());
  }

  static Constant toText(Expr placeholder) {
    byte[] bytes = getBytes(placeholder);
    if (!Utf8.isWellFormed(bytes)) {
      throw createError(placeholder, "used as a string, but is not valid UTF-8");
    }
    return createConstant(new String(bytes, UTF_8));
  }

  private static byte[] getBytes(Expr placeholder) {
    return HexFormat.of().parseHex(getDigits(placeholder));
  }

  private static String getDigits(Expr placeholder) {
    return String.valueOf(((Constant) ((Expr.Call) placeholder).arguments().getFirst()).value());
  }

  private static YardmasterException createError(Expr placeholder, String reason) {
    return new YardmasterException(
        ErrorCode.INVALID_ARGUMENT,
        "Literal 0x%.100s is %s".formatted(getDigits(placeholder), reason));
  }
}
