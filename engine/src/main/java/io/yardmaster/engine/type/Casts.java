package io.yardmaster.engine.type;

import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/** Casts single values (FUNCTIONS.md, section 3). Objects are those of {@link Values}. */
public final class Casts {
  private Casts() {}

  /** Returns null if {@code value} has no counterpart in {@code target}. */
  public static @Nullable Object cast(Object value, DataType source, DataType target) {
    if (Types.isString(source)
        || Types.isString(target)
        || (Types.isTemporal(target) && !Types.isTemporal(source))) {
      return TextCodec.parse(TextCodec.format(value, source), target);
    }
    return switch (value) {
      case LocalDate date -> castTemporal(date.atStartOfDay(), toNumber(date), target);
      case LocalDateTime dateTime -> castTemporal(dateTime, toNumber(dateTime), target);
      case Double number -> castFloatingPoint(number, source, target);
      case BigDecimal number -> castExactNumber(number, target);
      default -> castExactNumber(BigDecimal.valueOf(Values.toLong(value)), target);
    };
  }

  /** Returns null if {@code integer} is outside the range of the integer type {@code target}. */
  static @Nullable Long narrowInteger(BigDecimal integer, DataType target) {
    BigInteger value = integer.toBigInteger();
    return value.bitLength() < Long.SIZE && Values.isInRange(value.longValue(), target)
        ? value.longValue()
        : null;
  }

  private static @Nullable Object castTemporal(LocalDateTime value, long number, DataType target) {
    return switch (target.getKind()) {
      case DATE -> value.toLocalDate();
      case DATETIME -> value;
      default -> castExactNumber(BigDecimal.valueOf(number), target);
    };
  }

  private static @Nullable Object castExactNumber(BigDecimal value, DataType target) {
    return switch (target.getKind()) {
      case BOOLEAN -> value.signum() != 0;
      case FLOAT -> (double) value.floatValue();
      case DOUBLE -> value.doubleValue();
      case DECIMAL -> Decimals.roundToType(value, target);
      default -> narrowInteger(value.setScale(0, RoundingMode.HALF_UP), target);
    };
  }

  private static @Nullable Object castFloatingPoint(
      double value, DataType source, DataType target) {
    boolean finite = Double.isFinite(value);
    return switch (target.getKind()) {
      case BOOLEAN -> value != 0;
      case FLOAT -> Values.roundToFloat(value);
      case DOUBLE -> value;
      case DECIMAL ->
          finite ? Decimals.roundToType(TextCodec.toShortestDecimal(value, source), target) : null;
      default -> finite ? narrowInteger(new BigDecimal(Math.rint(value)), target) : null;
    };
  }

  private static long toNumber(LocalDate date) {
    return date.getYear() * 10_000L + date.getMonthValue() * 100L + date.getDayOfMonth();
  }

  private static long toNumber(LocalDateTime dateTime) {
    return toNumber(dateTime.toLocalDate()) * 1_000_000
        + dateTime.getHour() * 10_000L
        + dateTime.getMinute() * 100L
        + dateTime.getSecond();
  }
}
