package io.yardmaster.engine.function;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Dates;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;

/** A unit of date arithmetic, on microseconds since 1970. */
enum DateUnit {
  MICROSECOND(1, 0),
  MILLISECOND(1000, 0),
  SECOND(Dates.MICROS_PER_SECOND, 0),
  MINUTE(60 * Dates.MICROS_PER_SECOND, 0),
  HOUR(3600 * Dates.MICROS_PER_SECOND, 0),
  DAY(Dates.MICROS_PER_DAY, 0),
  WEEK(7 * Dates.MICROS_PER_DAY, 0),
  MONTH(0, 1),
  QUARTER(0, 3),
  YEAR(0, 12);

  /** 1970-01-05, at which every unit up to a week starts. */
  private static final long FIRST_MONDAY_MICROS = 4 * Dates.MICROS_PER_DAY;

  private final long lengthMicros;
  private final int lengthMonths;

  DateUnit(long lengthMicros, int lengthMonths) {
    this.lengthMicros = lengthMicros;
    this.lengthMonths = lengthMonths;
  }

  /** Throws INVALID_ARGUMENT unless {@code argument} is a literal that names a unit. */
  static DateUnit parse(Expr argument) {
    if (!(argument instanceof Constant constant && constant.value() instanceof String name)) {
      throw EngineException.invalidArgument("A date unit must be a literal");
    }
    for (DateUnit unit : values()) {
      if (unit.name().equalsIgnoreCase(name)) {
        return unit;
      }
    }
    throw EngineException.invalidArgument(
        "Unknown unit='%.100s', expected one of %s".formatted(name, Arrays.toString(values())));
  }

  boolean isWholeDays() {
    return lengthMicros % Dates.MICROS_PER_DAY == 0;
  }

  long truncate(long micros) {
    if (lengthMonths == 0) {
      return micros - Math.floorMod(micros - FIRST_MONDAY_MICROS, lengthMicros);
    }
    LocalDate date = LocalDate.ofEpochDay(Dates.toDays(micros));
    int month = (date.getMonthValue() - 1) / lengthMonths * lengthMonths + 1;
    return LocalDate.of(date.getYear(), month, 1).toEpochDay() * Dates.MICROS_PER_DAY;
  }

  long add(long micros, long count) {
    return lengthMonths == 0
        ? Math.addExact(micros, Math.multiplyExact(count, lengthMicros))
        : Dates.toMicros(
            Dates.toDateTime(micros).plusMonths(Math.multiplyExact(count, lengthMonths)));
  }

  long countBetween(long startMicros, long endMicros) {
    if (lengthMonths == 0) {
      return (endMicros - startMicros) / lengthMicros;
    }
    long monthCount =
        countMonths(Math.min(startMicros, endMicros), Math.max(startMicros, endMicros));
    return Long.signum(endMicros - startMicros) * monthCount / lengthMonths;
  }

  /** Unlike {@code java.time}, MySQL counts a month from January 31 at noon to March 1 at 10:00. */
  private static long countMonths(long startMicros, long endMicros) {
    LocalDateTime start = Dates.toDateTime(startMicros);
    LocalDateTime end = Dates.toDateTime(endMicros);
    long monthCount =
        (end.getYear() - start.getYear()) * 12L + end.getMonthValue() - start.getMonthValue();
    boolean lastIsComplete =
        endMicros - MONTH.truncate(endMicros) >= startMicros - MONTH.truncate(startMicros);
    return lastIsComplete ? monthCount : monthCount - 1;
  }
}
