package io.yardmaster.metadata;

import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;

/** The calendar unit of dynamic partitions, or of a series of partitions. */
public enum PartitionPeriod {
  HOUR(ChronoUnit.HOURS, "uuuuMMddHH"),
  DAY(ChronoUnit.DAYS, "uuuuMMdd"),
  WEEK(ChronoUnit.WEEKS, "YYYY_ww"),
  MONTH(ChronoUnit.MONTHS, "uuuuMM"),
  YEAR(ChronoUnit.YEARS, "uuuu");

  private final ChronoUnit length;
  private final DateTimeFormatter nameFormat;

  PartitionPeriod(ChronoUnit length, String namePattern) {
    this.length = length;
    // This locale numbers weeks as ISO 8601 does.
    this.nameFormat = DateTimeFormatter.ofPattern(namePattern, Locale.UK);
  }

  public ChronoUnit getLength() {
    return length;
  }

  /** Returns the suffix of the name of the partition that begins at {@code start}. */
  public String formatNameSuffix(TemporalAccessor start) {
    return nameFormat.format(start);
  }
}
