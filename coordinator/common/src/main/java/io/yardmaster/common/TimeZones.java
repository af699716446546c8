package io.yardmaster.common;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How loads and queries read the name of a time zone, and a time that ends with its offset. */
public final class TimeZones {
  /**
   * Matches a time as ISO 8601 writes it. Group 1 is the local time, and group 2 a valid zone.
   * Storage nodes evaluate it too, so it must mean the same in RE2.
   */
  public static final Pattern TIME_WITH_OFFSET =
      Pattern.compile(
          "^\\s*([-/.0-9]{8,10}[ T][0-9:.]{3,20}) ?"
              + "(Z|UTC|GMT|[-+](?:0[0-9]|1[0-7])(?::?[0-5][0-9])?)\\s*\\z");

  private static final int MAX_YEAR = 9999;

  private TimeZones() {}

  /** Returns null for an unknown name. MySQL accepts +8:00, and Doris reads CST as China's zone. */
  public static @Nullable ZoneId parseZone(String name) {
    try {
      return ZoneId.of(
          name.replaceFirst("^([+-])(\\d:)", "$10$2"),
          Map.of("CST", "Asia/Shanghai", "SYSTEM", "UTC"));
    } catch (DateTimeException _) {
      return null;
    }
  }

  /**
   * Returns the time in {@code zone} that {@code text} denotes, or null if there is none.
   *
   * @param localParser parses a time without an offset, and returns null for other text
   */
  public static @Nullable LocalDateTime parseTime(
      String text, ZoneId zone, Function<String, @Nullable Object> localParser) {
    if (localParser.apply(text) instanceof LocalDateTime time) {
      return time;
    }
    Matcher parts = TIME_WITH_OFFSET.matcher(text);
    if (!(parts.matches() && localParser.apply(parts.group(1)) instanceof LocalDateTime local)) {
      return null;
    }
    LocalDateTime time =
        local.atZone(ZoneId.of(parts.group(2))).withZoneSameInstant(zone).toLocalDateTime();
    return time.getYear() >= 0 && time.getYear() <= MAX_YEAR ? time : null;
  }
}
