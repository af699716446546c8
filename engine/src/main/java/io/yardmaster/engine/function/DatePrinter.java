package io.yardmaster.engine.function;

import static io.yardmaster.engine.type.TextCodec.appendPadded;

import java.time.LocalDateTime;
import java.util.Locale;

/** Prints a date in a format of MySQL's DATE_FORMAT. */
final class DatePrinter {
  static final int ABBREVIATION_LENGTH = 3;

  private DatePrinter() {}

  static String format(LocalDateTime dateTime, String format) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < format.length(); index++) {
      if (format.charAt(index) == '%' && index + 1 < format.length()) {
        appendField(text, dateTime, format.charAt(++index));
      } else {
        text.append(format.charAt(index));
      }
    }
    return text.toString();
  }

  /**
   * Returns the English name of a {@link Month} or {@link DayOfWeek}, without loading locale data.
   */
  static String getName(Enum<?> monthOrDay) {
    String name = monthOrDay.name();
    return name.charAt(0) + name.substring(1).toLowerCase(Locale.ROOT);
  }

  private static void appendField(StringBuilder text, LocalDateTime dateTime, char specifier) {
    int clockHour = (dateTime.getHour() + 11) % 12 + 1;
    int day = dateTime.getDayOfMonth();
    switch (specifier) {
      case 'Y' -> appendPadded(text, dateTime.getYear(), 4);
      case 'y' -> appendPadded(text, dateTime.getYear() % 100, 2);
      case 'M' -> text.append(getName(dateTime.getMonth()));
      case 'b' -> text.append(getName(dateTime.getMonth()), 0, ABBREVIATION_LENGTH);
      case 'm' -> appendPadded(text, dateTime.getMonthValue(), 2);
      case 'c' -> text.append(dateTime.getMonthValue());
      case 'd' -> appendPadded(text, day, 2);
      case 'e' -> text.append(day);
      case 'D' -> text.append(day).append(getOrdinalSuffix(day));
      case 'j' -> appendPadded(text, dateTime.getDayOfYear(), 3);
      case 'W' -> text.append(getName(dateTime.getDayOfWeek()));
      case 'a' -> text.append(getName(dateTime.getDayOfWeek()), 0, ABBREVIATION_LENGTH);
      case 'w' -> text.append(dateTime.getDayOfWeek().getValue() % 7);
      case 'U', 'u', 'V', 'v' ->
          appendPadded(
              text, WeekMode.of(WeekMode.SPECIFIERS.indexOf(specifier)).getWeek(dateTime), 2);
      case 'X', 'x' ->
          appendPadded(text, WeekMode.of(specifier == 'X' ? 2 : 3).getYear(dateTime), 4);
      case 'H' -> appendPadded(text, dateTime.getHour(), 2);
      case 'k' -> text.append(dateTime.getHour());
      case 'h', 'I' -> appendPadded(text, clockHour, 2);
      case 'l' -> text.append(clockHour);
      case 'p' -> text.append(dateTime.getHour() < 12 ? "AM" : "PM");
      case 'i' -> appendPadded(text, dateTime.getMinute(), 2);
      case 'S', 's' -> appendPadded(text, dateTime.getSecond(), 2);
      case 'f' -> appendPadded(text, dateTime.getNano() / 1000, 6);
      case 'T' -> text.append(format(dateTime, "%H:%i:%s"));
      case 'r' -> text.append(format(dateTime, "%h:%i:%s %p"));
      default -> text.append(specifier);
    }
  }

  static String getOrdinalSuffix(int day) {
    return switch (day) {
      case 1, 21, 31 -> "st";
      case 2, 22 -> "nd";
      case 3, 23 -> "rd";
      default -> "th";
    };
  }
}
