package io.yardmaster.engine.type;

import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.LocalTime;
import org.jspecify.annotations.Nullable;

/** The text forms of values (FUNCTIONS.md, section 3). Objects are those of {@link Values}. */
public final class TextCodec {
  private static final int MAX_PLAIN_EXPONENT = 15;

  private TextCodec() {}

  /** Returns the text form of a value of {@code type}. */
  public static String format(Object value, DataType type) {
    return switch (value) {
      case Boolean flag -> flag ? "1" : "0";
      case Double number -> formatFloatingPoint(number, type);
      case BigDecimal number -> number.toPlainString();
      case LocalDateTime dateTime -> formatDateTime(dateTime);
      default -> value.toString();
    };
  }

  /** Parses as a cast does. Returns null if {@code text} is malformed or out of range. */
  public static @Nullable Object parse(String text, DataType type) {
    return parse(text, type, /* exact= */ false);
  }

  private static @Nullable Object parse(String text, DataType type, boolean exact) {
    if (Types.isString(type)) {
      return Values.isWithinSizeLimit(text) ? text : null;
    }
    String token = stripAsciiWhitespace(text);
    return switch (type.getKind()) {
      case BOOLEAN -> NumberParser.parseBoolean(token, exact);
      case FLOAT, DOUBLE -> NumberParser.parseFloatingPoint(token, type);
      case DECIMAL -> NumberParser.parseDecimal(token, type);
      case DATETIME -> DateTimeParser.parse(token);
      case DATE -> {
        LocalDateTime dateTime = DateTimeParser.parse(token);
        yield dateTime == null || (exact && !dateTime.toLocalTime().equals(LocalTime.MIDNIGHT))
            ? null
            : dateTime.toLocalDate();
      }
      default -> NumberParser.parseInteger(token, type, exact);
    };
  }

  /**
   * Parses for storage: like {@link #parse}, but also returns null for an integer with a fraction,
   * a DATE with a time other than midnight, and a BOOLEAN number other than 0 or 1. Excess fraction
   * digits of a DECIMAL are still rounded, and those of a DATETIME dropped.
   */
  public static @Nullable Object parseExact(String text, DataType type) {
    return parse(text, type, /* exact= */ true);
  }

  /** Returns the shortest digits that identify a finite value of FLOAT or DOUBLE. */
  public static BigDecimal toShortestDecimal(double value, DataType type) {
    return type.getKind() == TypeKind.FLOAT
        ? new BigDecimal(Float.toString((float) value))
        : BigDecimal.valueOf(value);
  }

  /** Appends {@code value} with leading zeros up to {@code width} characters. */
  public static void appendPadded(StringBuilder output, long value, int width) {
    String digits = Long.toString(value);
    output.repeat('0', value < 0 ? 0 : Math.max(0, width - digits.length())).append(digits);
  }

  public static boolean isAsciiWhitespace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static String stripAsciiWhitespace(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isAsciiWhitespace(text.charAt(start))) {
      start++;
    }
    while (start < end && isAsciiWhitespace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  private static String formatFloatingPoint(double value, DataType type) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    if (value == 0) {
      return Double.doubleToRawLongBits(value) == 0 ? "0" : "-0";
    }
    BigDecimal digits = toShortestDecimal(value, type).stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    return exponent >= -MAX_PLAIN_EXPONENT && exponent < MAX_PLAIN_EXPONENT
        ? digits.toPlainString()
        : digits.scaleByPowerOfTen(-exponent).toPlainString() + "e" + exponent;
  }

  private static String formatDateTime(LocalDateTime dateTime) {
    StringBuilder text = new StringBuilder(26).append(dateTime.toLocalDate());
    appendPadded(text.append(' '), dateTime.getHour(), 2);
    appendPadded(text.append(':'), dateTime.getMinute(), 2);
    appendPadded(text.append(':'), dateTime.getSecond(), 2);
    int microsecond = dateTime.getNano() / 1000;
    if (microsecond != 0) {
      appendPadded(text.append('.'), microsecond, 6);
    }
    return text.toString();
  }
}
