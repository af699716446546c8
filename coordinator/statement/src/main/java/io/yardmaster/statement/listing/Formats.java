package io.yardmaster.statement.listing;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import io.yardmaster.statement.session.StatementContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Times and sizes as Doris's SHOW statements print them. */
final class Formats {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT);
  private static final ImmutableList<String> SIZE_UNITS =
      ImmutableList.of("B", "KB", "MB", "GB", "TB", "PB", "EB");
  private static final int BITS_PER_UNIT = 10;

  private Formats() {}

  /** Uses the session's time zone. Returns null for 0, which means never. */
  static @Nullable String formatTime(long epochMillis, StatementContext context) {
    return epochMillis == 0
        ? null
        : TIME_FORMAT.format(
            Instant.ofEpochMilli(epochMillis).atZone(context.getVariables().getTimeZone()));
  }

  static String formatSize(long byteCount) {
    int unitIndex = LongMath.log2(Math.max(1, byteCount), RoundingMode.FLOOR) / BITS_PER_UNIT;
    return String.format(
        Locale.ROOT,
        "%.3f %s",
        Math.scalb((double) byteCount, -unitIndex * BITS_PER_UNIT),
        SIZE_UNITS.get(unitIndex));
  }

  static String formatPercentage(long part, long total) {
    return String.format(Locale.ROOT, "%.2f %%", total == 0 ? 0 : 100.0 * part / total);
  }
}
