package io.yardmaster.ingest.row;

import com.google.common.math.LongMath;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/**
 * Parses the usual spellings of numbers and times from bytes, without an object for each value. It
 * accepts a subset of what {@code TextCodec} does, with the same results; that class decides the
 * rest.
 */
final class CanonicalText {
  static final long UNPARSED = Long.MIN_VALUE;

  private static final int DATE_LENGTH = "YYYY-MM-DD".length();
  private static final int DATETIME_LENGTH = "YYYY-MM-DD hh:mm:ss".length();
  private static final int MICROSECOND_DIGIT_COUNT = 6;

  /** Parses the bytes from {@code start} to {@code end}. */
  @FunctionalInterface
  interface Parser {
    /** Returns the value's slot in a vector, or {@link #UNPARSED}. */
    long parseSlot(byte[] bytes, int start, int end);
  }

  private CanonicalText() {}

  static Parser createParser(DataType type, int datetimePrecision) {
    return switch (type.getKind()) {
      case TINYINT, SMALLINT, INT, BIGINT -> createNumberParser(0, Types.getMaxLong(type));
      case DECIMAL ->
          createNumberParser(type.getScale(), LongMath.saturatedPow(10, type.getPrecision()) - 1);
      case DATE ->
          (bytes, start, end) -> end - start == DATE_LENGTH ? parseDays(bytes, start) : UNPARSED;
      case DATETIME -> (bytes, start, end) -> parseMicros(bytes, start, end, datetimePrecision);
      default -> (_, _, _) -> UNPARSED;
    };
  }

  private static Parser createNumberParser(int scale, long maxMagnitude) {
    return (bytes, start, end) -> {
      boolean negative = start < end && bytes[start] == '-';
      long magnitude = parseUnscaled(bytes, negative ? start + 1 : start, end, scale);
      if (magnitude < 0 || magnitude > maxMagnitude) {
        return UNPARSED;
      }
      return negative ? -magnitude : magnitude;
    };
  }

  /** Returns a negative number unless the text is digits with at most {@code scale} decimals. */
  private static long parseUnscaled(byte[] bytes, int start, int end, int scale) {
    int pointIndex = scale == 0 ? end : start;
    while (pointIndex < end && bytes[pointIndex] != '.') {
      pointIndex++;
    }
    int decimalCount = Math.max(0, end - pointIndex - 1);
    if (decimalCount > scale || pointIndex - start + scale > Types.MAX_SHORT_DECIMAL_PRECISION) {
      return -1;
    }
    long integer = parseDigits(bytes, start, pointIndex);
    long fraction = pointIndex == end ? 0 : parseDigits(bytes, pointIndex + 1, end);
    return integer < 0 || fraction < 0
        ? -1
        : integer * LongMath.pow(10, scale) + fraction * LongMath.pow(10, scale - decimalCount);
  }

  private static long parseMicros(byte[] bytes, int start, int end, int precision) {
    if (end - start < DATETIME_LENGTH
        || (bytes[start + DATE_LENGTH] != ' ' && bytes[start + DATE_LENGTH] != 'T')
        || bytes[start + 13] != ':'
        || bytes[start + 16] != ':'
        || (end - start > DATETIME_LENGTH && bytes[start + DATETIME_LENGTH] != '.')) {
      return UNPARSED;
    }
    long days = parseDays(bytes, start);
    long hour = parseDigits(bytes, start + 11, start + 13);
    long minute = parseDigits(bytes, start + 14, start + 16);
    long micros =
        parseUnscaled(bytes, start + 17, end, precision)
            * LongMath.pow(10, MICROSECOND_DIGIT_COUNT - precision);
    if (days == UNPARSED
        || !isBelow(hour, 24)
        || !isBelow(minute, 60)
        || !isBelow(micros, 60 * Dates.MICROS_PER_SECOND)) {
      return UNPARSED;
    }
    return days * Dates.MICROS_PER_DAY
        + (hour * 60 + minute) * 60 * Dates.MICROS_PER_SECOND
        + micros;
  }

  private static long parseDays(byte[] bytes, int start) {
    int year = (int) parseDigits(bytes, start, start + 4);
    int month = (int) parseDigits(bytes, start + 5, start + 7);
    int day = (int) parseDigits(bytes, start + 8, start + DATE_LENGTH);
    boolean valid =
        bytes[start + 4] == '-'
            && bytes[start + 7] == '-'
            && year >= 0
            && isBelow(month - 1L, 12)
            && isBelow(day - 1L, Month.of(month).length(Year.isLeap(year)));
    return valid ? LocalDate.of(year, month, day).toEpochDay() : UNPARSED;
  }

  /** Returns -1 unless the range, of at most 18 bytes, has one or more digits and nothing else. */
  private static long parseDigits(byte[] bytes, int start, int end) {
    long value = 0;
    for (int index = start; index < end; index++) {
      int digit = bytes[index] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = value * 10 + digit;
    }
    return start < end ? value : -1;
  }

  private static boolean isBelow(long value, long limit) {
    return value >= 0 && value < limit;
  }
}
