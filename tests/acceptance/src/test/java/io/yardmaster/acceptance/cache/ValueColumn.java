package io.yardmaster.acceptance.cache;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.random.RandomGenerator;

/** The value columns of every {@link GeneratedTable}. Alternatives are separated by {@code |}. */
enum ValueColumn {
  HUB("TINYINT|INT|BIGINT", "REPLACE|MAX|REPLACE_IF_NOT_NULL"),
  WEIGHT("BIGINT", "SUM|MIN|REPLACE"),
  PRICE("DECIMAL(18, 2)|DECIMAL(30, 10)", "SUM|MAX|REPLACE_IF_NOT_NULL"),
  RATIO("DOUBLE|FLOAT", "MIN|MAX|REPLACE"),
  STATUS("VARCHAR(8)", "REPLACE|REPLACE_IF_NOT_NULL|MAX"),
  SEEN("DATETIME|DATETIME(6)", "MIN|MAX|REPLACE"),
  EPOCH("INT|BIGINT", "MAX|REPLACE"),
  /** Schema changes drop this column, and add it again with another default. */
  STOPS("INT", "REPLACE|REPLACE_IF_NOT_NULL|MIN");

  /** Times span this many seconds around the start of daylight saving time in New York. */
  static final int TIME_SPAN_SECONDS = 3 * 3600;

  private static final long FIRST_EPOCH_SECOND =
      LocalDateTime.parse("2026-03-08T06:00:00").toEpochSecond(ZoneOffset.UTC);
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");

  final String types;
  final String aggregations;

  ValueColumn(String types, String aggregations) {
    this.types = types;
    this.aggregations = aggregations;
  }

  static String chooseAlternative(RandomGenerator random, String alternatives) {
    List<String> options = Splitter.on('|').splitToList(alternatives);
    return options.get(random.nextInt(options.size()));
  }

  /** Requires {@link #SEEN} or {@link #EPOCH}. */
  String formatTime(long offsetSeconds) {
    long epochSecond = FIRST_EPOCH_SECOND + offsetSeconds;
    return this == EPOCH
        ? Long.toString(epochSecond)
        : TIME_FORMAT.format(LocalDateTime.ofEpochSecond(epochSecond, 0, ZoneOffset.UTC));
  }

  String getName() {
    return Ascii.toLowerCase(name());
  }

  /** Floating-point values are multiples of 1/4, so their sums do not depend on the order. */
  String generateValue(RandomGenerator random) {
    return switch (this) {
      case HUB, STOPS -> Integer.toString(random.nextInt(-1, 6));
      case WEIGHT ->
          Long.toString(random.nextLong(-300, 300) << (random.nextInt(50) == 0 ? 36 : 0));
      case PRICE -> random.nextInt(50) == 0 ? "-9999999999999.99" : random.nextInt(-20, 20) + ".05";
      case RATIO -> chooseAlternative(random, "0.0|-0.0|0.25|-1.5|3|1024.75");
      case STATUS -> chooseAlternative(random, "open|Open|open |lost||é|日本");
      case SEEN, EPOCH -> formatTime(generateOffsetSeconds(random));
    };
  }

  /** Many times are on the boundary of a pane, or one second from it. */
  private static int generateOffsetSeconds(RandomGenerator random) {
    int offsetSeconds = random.nextInt(TIME_SPAN_SECONDS);
    return random.nextInt(3) == 0
        ? offsetSeconds / 900 * 900 + random.nextInt(-1, 2)
        : offsetSeconds;
  }
}
