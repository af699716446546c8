package io.yardmaster.common;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The declaration of one typed setting.
 *
 * @param defaultText the default, as it would be written in a configuration file
 * @param parser throws {@link IllegalArgumentException} with the expected form on invalid text
 * @param liveParser that of a value which is assigned at runtime, or null if a change needs a
 *     restart
 */
public record Setting<T>(
    String name,
    String defaultText,
    String description,
    Function<String, T> parser,
    @Nullable Function<String, T> liveParser) {
  /** Deadlines are in nanoseconds, of which a long holds 292 years. */
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,15})\\s*([A-Za-z]*)");
  private static final ImmutableMap<String, Long> MILLIS_BY_UNIT =
      ImmutableMap.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final ImmutableMap<String, Long> BYTES_BY_UNIT =
      ImmutableMap.of(
          "",
          1L,
          "b",
          1L,
          "kb",
          1_000L,
          "mb",
          1_000_000L,
          "gb",
          1_000_000_000L,
          "kib",
          1L << 10,
          "mib",
          1L << 20,
          "gib",
          1L << 30);

  public Setting(String name, String defaultText, String description, Function<String, T> parser) {
    this(name, defaultText, description, parser, /* liveParser= */ null);
  }

  public static Setting<String> ofString(String name, String defaultText, String description) {
    return new Setting<>(name, defaultText, description, text -> text);
  }

  /** Declares a comma-separated list. */
  public static Setting<List<String>> ofList(String name, String defaultText, String description) {
    return new Setting<>(
        name,
        defaultText,
        description,
        Splitter.on(',').trimResults().omitEmptyStrings()::splitToList);
  }

  public static Setting<Boolean> ofBoolean(String name, boolean defaultValue, String description) {
    return new Setting<>(name, String.valueOf(defaultValue), description, Setting::parseBoolean);
  }

  public static Setting<Integer> ofInt(
      String name, int defaultValue, int minimum, String description) {
    return ofInt(name, defaultValue, minimum, Integer.MAX_VALUE, description);
  }

  public static Setting<Integer> ofInt(
      String name, int defaultValue, int minimum, int maximum, String description) {
    return new Setting<>(
        name, String.valueOf(defaultValue), description, text -> parseInt(text, minimum, maximum));
  }

  /**
   * Declares a duration such as {@code 500ms}, {@code 30s}, {@code 5m}, {@code 1h} or {@code 1d}.
   * One above 100 years means 100 years.
   */
  public static Setting<Duration> ofDuration(String name, String defaultText, String description) {
    return new Setting<>(
        name,
        defaultText,
        description,
        text ->
            Duration.ofMillis(
                Math.min(
                    MAX_DURATION.toMillis(),
                    parseQuantity(text, MILLIS_BY_UNIT, "a duration such as 500ms, 30s or 5m"))));
  }

  /** Declares a size such as {@code 4096}, {@code 50MB} or {@code 256MiB}. */
  public static Setting<Long> ofBytes(String name, String defaultText, String description) {
    return new Setting<>(
        name,
        defaultText,
        description,
        text -> parseQuantity(text, BYTES_BY_UNIT, "a size such as 50MB or 256MiB"));
  }

  /** Declares a {@code host:port} address. */
  public static Setting<String> ofAddress(String name, String defaultText, String description) {
    return new Setting<>(name, defaultText, description, Setting::parseAddress);
  }

  /** Throws {@code INVALID_SETTING}, with the name and the expected form, on invalid text. */
  public T parseValue(String text) {
    return parseText(parser, text);
  }

  /**
   * Lets {@code ADMIN SET} change the setting, so every reader must call {@link Settings#get} at
   * each use. A duration of 0 is refused then, because it would stop a running cluster.
   */
  public Setting<T> asLive() {
    return asLive(value -> !Duration.ZERO.equals(value), "a duration above 0");
  }

  /** Like {@link #asLive()}, for the values that pass {@code isValid}. */
  public Setting<T> asLive(Predicate<T> isValid, String expectedForm) {
    return new Setting<>(
        name,
        defaultText,
        description,
        parser,
        text -> {
          T value = parser.apply(text);
          checkArgument(isValid.test(value), "expected %s", expectedForm);
          return value;
        });
  }

  public boolean isLive() {
    return liveParser != null;
  }

  /**
   * Like {@link #parseValue}, for {@code ADMIN SET}. It also refuses a setting that is not live.
   */
  public T parseLiveValue(String text) {
    if (liveParser == null) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "The setting %s cannot change at runtime. Change it in each configuration file, and restart"
              .formatted(name));
    }
    return parseText(liveParser, text);
  }

  private T parseText(Function<String, T> textParser, String text) {
    try {
      return textParser.apply(text.strip());
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "Invalid setting %s=%.200s: %s".formatted(name, text, e.getMessage()),
          e);
    }
  }

  private static boolean parseBoolean(String text) {
    checkArgument(
        text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"), "expected true or false");
    return Boolean.parseBoolean(text);
  }

  private static int parseInt(String text, int minimum, int maximum) {
    Long value = Longs.tryParse(text);
    if (value == null || value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "expected an integer from %d to %d".formatted(minimum, maximum));
    }
    return value.intValue();
  }

  private static String parseAddress(String text) {
    checkArgument(HostAndPort.fromString(text).hasPort(), "expected host:port");
    return text;
  }

  private static long parseQuantity(String text, Map<String, Long> units, String expectedForm) {
    Matcher matcher = QUANTITY.matcher(text);
    Long unit = matcher.matches() ? units.get(matcher.group(2).toLowerCase(Locale.ROOT)) : null;
    if (unit == null) {
      throw new IllegalArgumentException("expected " + expectedForm);
    }
    long count = Long.parseLong(matcher.group(1));
    checkArgument(
        count <= Long.MAX_VALUE / unit,
        "expected at most %s%s",
        Long.MAX_VALUE / unit,
        matcher.group(2));
    return count * unit;
  }
}
