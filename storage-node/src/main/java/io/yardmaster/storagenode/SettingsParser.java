package io.yardmaster.storagenode;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses settings one by one, so that those that remain are known to be unknown. */
final class SettingsParser {
  private static final Pattern QUANTITY = Pattern.compile("([0-9]+(?:\\.[0-9]+)?) *([A-Za-z]*)");
  private static final Map<String, Long> NO_UNIT = Map.of("", 1L);
  private static final Map<String, Long> MILLIS_BY_UNIT =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of(
          "",
          1L,
          "B",
          1L,
          "KB",
          1_000L,
          "MB",
          1_000_000L,
          "GB",
          1_000_000_000L,
          "KiB",
          1L << 10,
          "MiB",
          1L << 20,
          "GiB",
          1L << 30,
          "TiB",
          1L << 40);

  /** Any duration can be converted to nanoseconds. */
  private static final long MAX_MILLIS = Duration.ofDays(36_500).toMillis();

  private final Map<String, String> remaining = new TreeMap<>();

  SettingsParser(Properties properties) {
    properties
        .stringPropertyNames()
        .forEach(name -> remaining.put(name, properties.getProperty(name).strip()));
  }

  String takeText(String name, String defaultValue) {
    return Objects.requireNonNullElse(remaining.remove(name), defaultValue);
  }

  String takeRequired(String name) {
    String value = takeText(name, "");
    if (value.isEmpty()) {
      throw new IllegalArgumentException("The setting %s is required".formatted(name));
    }
    return value;
  }

  Duration takeDuration(String name, String defaultValue) {
    double millis =
        takeQuantity(name, defaultValue, MILLIS_BY_UNIT, "a duration such as 500ms or 60s");
    return Duration.ofMillis(Math.min(MAX_MILLIS, (long) millis));
  }

  long takeBytes(String name, String defaultValue) {
    return (long)
        takeQuantity(name, defaultValue, BYTES_BY_UNIT, "a size such as 4096, 50MB or 256MiB");
  }

  double takeRate(String name, String defaultValue) {
    return takeQuantity(name, defaultValue, NO_UNIT, "a number such as 16 or 0.5");
  }

  int takeCount(String name, String defaultValue) {
    String value = takeText(name, defaultValue);
    if (!value.matches("[1-9][0-9]{0,8}")) {
      throw createInvalidException(name, value, "an integer from 1 to 999999999");
    }
    return Integer.parseInt(value);
  }

  void checkAllTaken() {
    if (!remaining.isEmpty()) {
      throw new IllegalArgumentException(
          "Unknown storage node setting: " + String.join(", ", remaining.keySet()));
    }
  }

  private double takeQuantity(
      String name, String defaultValue, Map<String, Long> factors, String expected) {
    String value = takeText(name, defaultValue);
    Matcher matcher = QUANTITY.matcher(value);
    Long factor = matcher.matches() ? factors.get(matcher.group(2)) : null;
    if (factor == null) {
      throw createInvalidException(name, value, expected);
    }
    return Double.parseDouble(matcher.group(1)) * factor.doubleValue();
  }

  private static IllegalArgumentException createInvalidException(
      String name, String value, String expected) {
    return new IllegalArgumentException("%s=%s, expected %s".formatted(name, value, expected));
  }
}
