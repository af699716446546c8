package io.yardmaster.engine.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Literal;
import io.yardmaster.protocol.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Single values as Java objects. Everywhere in the engine, NULL is {@code null} and otherwise:
 *
 * <ul>
 *   <li>BOOLEAN is {@link Boolean}, and every integer kind {@link Long};
 *   <li>FLOAT and DOUBLE are {@link Double};
 *   <li>DECIMAL is {@link BigDecimal} at the type's scale;
 *   <li>DATE is {@link LocalDate}, DATETIME {@link LocalDateTime} and STRING {@link String}.
 * </ul>
 */
public final class Values {
  private Values() {}

  /** Throws INVALID_ARGUMENT if {@code literal} is not a value of {@code type}. */
  public static @Nullable Object fromLiteral(Literal literal, DataType type) {
    Object value =
        switch (literal.getValueCase()) {
          case VALUE_NOT_SET -> null;
          case INTEGER_VALUE -> {
            long integer = literal.getIntegerValue();
            if (!isInRange(integer, type)) {
              throw createMismatchException(integer, type);
            }
            yield fromLong(integer, type.getKind());
          }
          case DOUBLE_VALUE -> literal.getDoubleValue();
          case DECIMAL_VALUE -> {
            byte[] bytes = literal.getDecimalValue().toByteArray();
            if (bytes.length < 1 || bytes.length > 16) {
              throw EngineException.invalidArgument(
                  "decimal_value has %d bytes, expected 1 to 16".formatted(bytes.length));
            }
            yield new BigDecimal(new BigInteger(bytes), type.getScale());
          }
          case STRING_VALUE -> literal.getStringValue();
        };
    return value == null ? null : normalize(value, type);
  }

  /** Throws INVALID_ARGUMENT if {@code value} is not a value of {@code type}. */
  public static Literal toLiteral(@Nullable Object value, DataType type) {
    if (value == null) {
      return Literal.getDefaultInstance();
    }
    Literal.Builder literal = Literal.newBuilder();
    switch (normalize(value, type)) {
      case Double number -> literal.setDoubleValue(number);
      case BigDecimal number ->
          literal.setDecimalValue(ByteString.copyFrom(number.unscaledValue().toByteArray()));
      case String text -> literal.setStringValue(text);
      default -> literal.setIntegerValue(toLong(value));
    }
    return literal.build();
  }

  /**
   * Returns {@code value} as a vector of {@code type} would: a decimal at the type's scale, and a
   * FLOAT rounded to 32 bits. Throws INVALID_ARGUMENT for a wrong class or a value out of range.
   */
  public static Object normalize(Object value, DataType type) {
    TypeKind kind = type.getKind();
    Object normalized =
        switch (value) {
          case Boolean _ when kind == TypeKind.BOOLEAN -> value;
          case Long number when Types.isInteger(type) && isInRange(number, type) -> value;
          case Double _ when kind == TypeKind.DOUBLE -> value;
          case Double number when kind == TypeKind.FLOAT -> roundToFloat(number);
          case BigDecimal number when kind == TypeKind.DECIMAL -> {
            BigDecimal rounded = Decimals.roundToType(number, type);
            yield rounded != null && rounded.compareTo(number) == 0 ? rounded : null;
          }
          case LocalDate date when kind == TypeKind.DATE && isInRange(date.toEpochDay(), type) ->
              value;
          case LocalDateTime dateTime
              when kind == TypeKind.DATETIME
                  && isInRange(dateTime.toLocalDate().toEpochDay(), Types.DATE) ->
              dateTime.truncatedTo(ChronoUnit.MICROS);
          case String text when kind == TypeKind.STRING && isWithinSizeLimit(text) -> value;
          default -> null;
        };
    if (normalized == null) {
      throw createMismatchException(value, type);
    }
    return normalized;
  }

  /** Compares two values of one type in the protocol's order. NULL is lowest. */
  public static int compare(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    }
    return switch (left) {
      case Double number -> compareDoubles(number, (Double) right);
      case BigDecimal number -> number.compareTo((BigDecimal) right);
      case String text ->
          Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) right).getBytes(UTF_8));
      default -> Long.compare(toLong(left), toLong(right));
    };
  }

  /** Compares by rule Q6: -0 equals 0, and NaN equals NaN and is highest. */
  public static int compareDoubles(double left, double right) {
    return left == right ? 0 : Double.compare(left, right);
  }

  /** Returns the object for the integer representation of a BOOLEAN, integer, DATE or DATETIME. */
  public static Object fromLong(long value, TypeKind kind) {
    return switch (kind) {
      case BOOLEAN -> value != 0;
      case DATE -> LocalDate.ofEpochDay(value);
      case DATETIME -> Dates.toDateTime(value);
      default -> value;
    };
  }

  /** The inverse of {@link #fromLong}. */
  public static long toLong(Object value) {
    return switch (value) {
      case Boolean flag -> flag ? 1 : 0;
      case LocalDate date -> date.toEpochDay();
      case LocalDateTime dateTime -> Dates.toMicros(dateTime);
      default -> (Long) value;
    };
  }

  static boolean isInRange(long value, DataType type) {
    return value >= Types.getMinLong(type) && value <= Types.getMaxLong(type);
  }

  static boolean isWithinSizeLimit(String text) {
    return text.length() <= Types.MAX_STRING_BYTES / 3
        || text.getBytes(UTF_8).length <= Types.MAX_STRING_BYTES;
  }

  /** Returns null if a finite {@code value} is beyond the range of FLOAT. */
  static @Nullable Double roundToFloat(double value) {
    double rounded = (float) value;
    return Double.isInfinite(rounded) && Double.isFinite(value) ? null : rounded;
  }

  private static EngineException createMismatchException(Object value, DataType type) {
    return EngineException.invalidArgument(
        "value=%.100s (%s) does not fit type=%s"
            .formatted(value, value.getClass().getSimpleName(), Types.format(type)));
  }
}
