package io.yardmaster.engine.function;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.TemporalAdjusters;
import java.time.temporal.WeekFields;

/**
 * One of MySQL's eight ways to number weeks.
 *
 * @param crossesYears whether the days before week 1 belong to the previous year, not to a week 0
 */
record WeekMode(WeekFields fields, boolean crossesYears) {
  /** The format specifiers of the modes 0 to 3. */
  static final String SPECIFIERS = "UuVv";

  static WeekMode of(long mode) {
    boolean startsOnMonday = (mode & 1) != 0;
    int minimalDaysInFirstWeek = startsOnMonday == ((mode & 4) == 0) ? 4 : 7;
    return new WeekMode(
        WeekFields.of(startsOnMonday ? DayOfWeek.MONDAY : DayOfWeek.SUNDAY, minimalDaysInFirstWeek),
        (mode & 2) != 0);
  }

  long getWeek(LocalDateTime dateTime) {
    return dateTime.get(crossesYears ? fields.weekOfWeekBasedYear() : fields.weekOfYear());
  }

  long getYear(LocalDateTime dateTime) {
    return dateTime.get(fields.weekBasedYear());
  }

  long getYearWeek(LocalDateTime dateTime) {
    return getYear(dateTime) * 100 + dateTime.get(fields.weekOfWeekBasedYear());
  }

  LocalDate getDate(int year, int week, DayOfWeek day) {
    return LocalDate.of(year, 1, fields.getMinimalDaysInFirstWeek())
        .with(TemporalAdjusters.previousOrSame(fields.getFirstDayOfWeek()))
        .plusWeeks(week - 1L)
        .with(TemporalAdjusters.nextOrSame(day));
  }
}
