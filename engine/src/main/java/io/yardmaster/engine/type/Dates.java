package io.yardmaster.engine.type;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** Converts between {@code java.time} and the days and microseconds of DATE and DATETIME. */
public final class Dates {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

  public static final long MIN_DAY = LocalDate.of(0, 1, 1).toEpochDay();
  public static final long MAX_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  public static final long MIN_MICROS = MIN_DAY * MICROS_PER_DAY;
  public static final long MAX_MICROS = (MAX_DAY + 1) * MICROS_PER_DAY - 1;

  private Dates() {}

  public static LocalDateTime toDateTime(long micros) {
    int nanos = (int) Math.floorMod(micros, MICROS_PER_SECOND) * 1000;
    return LocalDateTime.ofEpochSecond(
        Math.floorDiv(micros, MICROS_PER_SECOND), nanos, ZoneOffset.UTC);
  }

  /**
   * Drops the digits below a microsecond.
   *
   * @throws ArithmeticException if the result exceeds 64 bits
   */
  public static long toMicros(LocalDateTime dateTime) {
    return Math.addExact(
        Math.multiplyExact(dateTime.toLocalDate().toEpochDay(), MICROS_PER_DAY),
        dateTime.toLocalTime().toNanoOfDay() / 1000);
  }

  public static long toDays(long micros) {
    return Math.floorDiv(micros, MICROS_PER_DAY);
  }
}
