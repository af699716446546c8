package io.yardmaster.master.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Parses {@code dynamic_partition.reserved_history_periods}. */
final class ReservedPeriods {
  /** {@code \G} leaves no text between two periods unparsed. */
  private static final Pattern PERIOD =
      Pattern.compile("\\G\\s*\\[([^,\\]]*),([^,\\]]*)]\\s*(?:,|$)");

  private ReservedPeriods() {}

  /**
   * Both ends are inclusive, and a date stands for its whole day. Doris prints no periods as NULL.
   */
  static List<Range<LocalDateTime>> parsePeriods(String text) {
    if (text.isEmpty() || text.equalsIgnoreCase("NULL")) {
      return List.of();
    }
    List<MatchResult> periods = PERIOD.matcher(text).results().toList();
    checkArgument(!periods.isEmpty() && periods.getLast().end() == text.length());
    return periods.stream()
        .map(
            period ->
                Range.closed(
                    parseTime(period.group(1).strip(), LocalTime.MIN),
                    parseTime(period.group(2).strip(), LocalTime.MAX)))
        .toList();
  }

  private static LocalDateTime parseTime(String text, LocalTime defaultTime) {
    LocalDateTime time =
        text.contains(" ")
            ? LocalDateTime.parse(text.replace(' ', 'T'))
            : LocalDate.parse(text).atTime(defaultTime);
    checkArgument(time.getYear() >= 0 && time.getYear() <= 9999);
    return time;
  }
}
