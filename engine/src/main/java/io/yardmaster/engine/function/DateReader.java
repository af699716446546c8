package io.yardmaster.engine.function;

import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.TextScanner;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import org.jspecify.annotations.Nullable;

/** Parses one text in a format of MySQL's STR_TO_DATE. */
final class DateReader {
  private static final int ABSENT = -1;

  private final TextScanner scanner;
  private boolean valid = true;
  private int year = ABSENT;
  private int month = ABSENT;
  private int dayOfMonth = ABSENT;
  private int dayOfYear = ABSENT;
  private int week = ABSENT;
  private int weekMode;
  private @Nullable DayOfWeek dayOfWeek;
  private int hour;
  private boolean hasClockHour;
  private int meridiemHours = ABSENT;
  private int minute;
  private int second;
  private int microsecond;

  private DateReader(String text) {
    scanner = new TextScanner(text);
  }

  /** Returns null unless {@code text} has the format and is a valid date. */
  static @Nullable LocalDateTime parse(String text, String format) {
    DateReader reader = new DateReader(text);
    reader.readFormat(format);
    try {
      return reader.resolveFields();
    } catch (DateTimeException _) {
      return null;
    }
  }

  private void readFormat(String format) {
    scanner.skipWhitespace();
    for (int index = 0; index < format.length() && valid && !scanner.isAtEnd(); index++) {
      if (format.charAt(index) == '%' && index + 1 < format.length()) {
        readField(format.charAt(++index));
      } else {
        readLiteral(format.charAt(index));
      }
      scanner.skipWhitespace();
    }
  }

  private void readField(char specifier) {
    switch (specifier) {
      case 'Y', 'X', 'x' ->
          year = scanner.countDigits(4) > 2 ? readNumber(4, 0, 9999) : readShortYear();
      case 'y' -> year = readShortYear();
      case 'M', 'b' -> month = readName(Month.values(), specifier == 'b').getValue();
      case 'm', 'c' -> month = readNumber(2, 1, 12);
      case 'd', 'e' -> dayOfMonth = readNumber(2, 1, 31);
      case 'D' -> {
        dayOfMonth = readNumber(2, 1, 31);
        valid &= scanner.skipWord(DatePrinter.getOrdinalSuffix(dayOfMonth));
      }
      case 'j' -> dayOfYear = readNumber(3, 1, 366);
      case 'W', 'a' -> dayOfWeek = readName(DayOfWeek.values(), specifier == 'a');
      case 'w' -> dayOfWeek = DayOfWeek.SUNDAY.plus(readNumber(1, 0, 6));
      case 'U', 'u', 'V', 'v' -> {
        weekMode = WeekMode.SPECIFIERS.indexOf(specifier);
        week = readNumber(2, 0, 53);
      }
      case 'H', 'k' -> hour = readNumber(2, 0, 23);
      case 'h', 'I', 'l' -> {
        hour = readNumber(2, 1, 12) % 12;
        hasClockHour = true;
      }
      case 'p' -> {
        meridiemHours = scanner.skipWord("PM") ? 12 : 0;
        valid &= meridiemHours != 0 || scanner.skipWord("AM");
      }
      case 'i' -> minute = readNumber(2, 0, 59);
      case 'S', 's' -> second = readNumber(2, 0, 59);
      case 'f' -> microsecond = scanner.readMicroseconds();
      case 'T' -> readFormat("%H:%i:%s");
      case 'r' -> readFormat("%h:%i:%s %p");
      default -> readLiteral(specifier);
    }
  }

  private void readLiteral(char character) {
    valid &= TextCodec.isAsciiWhitespace(character) || scanner.skipOneOf(String.valueOf(character));
  }

  private int readShortYear() {
    int shortYear = readNumber(2, 0, 99);
    return shortYear + (shortYear < 70 ? 2000 : 1900);
  }

  private int readNumber(int maxDigitCount, int minimum, int maximum) {
    int value = scanner.readInteger(maxDigitCount);
    valid &= value >= minimum && value <= maximum;
    return value;
  }

  private <E extends Enum<E>> E readName(E[] candidates, boolean abbreviated) {
    for (E candidate : candidates) {
      String name = candidate.name();
      if (scanner.skipWord(
          abbreviated ? name.substring(0, DatePrinter.ABBREVIATION_LENGTH) : name)) {
        return candidate;
      }
    }
    valid = false;
    return candidates[0];
  }

  private @Nullable LocalDateTime resolveFields() {
    if (!valid
        || !scanner.isAtEnd()
        || year == ABSENT
        || (meridiemHours != ABSENT && !hasClockHour)) {
      return null;
    }
    LocalDate date = resolveDate();
    return date.toEpochDay() < Dates.MIN_DAY || date.toEpochDay() > Dates.MAX_DAY
        ? null
        : date.atTime(hour + Math.max(0, meridiemHours), minute, second, microsecond * 1000);
  }

  private LocalDate resolveDate() {
    if (week != ABSENT && dayOfWeek != null) {
      return WeekMode.of(weekMode).getDate(year, week, dayOfWeek);
    }
    return dayOfYear != ABSENT
        ? LocalDate.ofYearDay(year, dayOfYear)
        : LocalDate.of(year, month, dayOfMonth);
  }
}
