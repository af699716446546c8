package io.yardmaster.engine.type;

import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses the <i>number</i> of FUNCTIONS.md. Each method returns null for a failed conversion. */
final class NumberParser {
  // Both limits bound the cost of BigDecimal arithmetic on one value.
  private static final int MAX_LENGTH = 1000;
  private static final int MAX_EXPONENT_DIGITS = 4;

  private NumberParser() {}

  static @Nullable Boolean parseBoolean(String text, boolean exact) {
    if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
      return Boolean.parseBoolean(text);
    }
    if (!isNumber(text)) {
      return null;
    }
    BigDecimal number = new BigDecimal(text);
    boolean value = number.signum() != 0;
    return (exact && value && number.compareTo(BigDecimal.ONE) != 0) ? null : value;
  }

  static @Nullable Long parseInteger(String text, DataType type, boolean exact) {
    if (isShortInteger(text)) {
      long value = Long.parseLong(text);
      return Values.isInRange(value, type) ? value : null;
    }
    if (!isNumber(text)) {
      return null;
    }
    BigDecimal number = new BigDecimal(text);
    BigDecimal truncated = number.setScale(0, RoundingMode.DOWN);
    return (exact && truncated.compareTo(number) != 0)
        ? null
        : Casts.narrowInteger(truncated, type);
  }

  static @Nullable BigDecimal parseDecimal(String text, DataType type) {
    return isNumber(text) ? Decimals.roundToType(new BigDecimal(text), type) : null;
  }

  static @Nullable Double parseFloatingPoint(String text, DataType type) {
    if (isNumber(text)) {
      double value =
          type.getKind() == TypeKind.FLOAT ? Float.parseFloat(text) : Double.parseDouble(text);
      return Double.isFinite(value) ? value : null;
    }
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan", "+nan", "-nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }

  private static boolean isShortInteger(String text) {
    TextScanner scanner = new TextScanner(text);
    scanner.skipOneOf("+-");
    int digitCount = scanner.skipDigits();
    return scanner.isAtEnd() && digitCount >= 1 && digitCount <= Types.MAX_SHORT_DECIMAL_PRECISION;
  }

  /** The JDK's parsers alone would also accept other scripts' digits, "1d" and "0x1p3". */
  private static boolean isNumber(String text) {
    if (text.length() > MAX_LENGTH) {
      return false;
    }
    TextScanner scanner = new TextScanner(text);
    scanner.skipOneOf("+-");
    int digitCount = scanner.skipDigits();
    if (scanner.skipOneOf(".")) {
      digitCount += scanner.skipDigits();
    }
    if (scanner.skipOneOf("eE")) {
      scanner.skipOneOf("+-");
      int exponentDigitCount = scanner.skipDigits();
      if (exponentDigitCount < 1 || exponentDigitCount > MAX_EXPONENT_DIGITS) {
        return false;
      }
    }
    return digitCount > 0 && scanner.isAtEnd();
  }
}
