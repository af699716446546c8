package io.yardmaster.benchmark.production.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.stream.IntStream;

/**
 * Times in rows and queries, as seconds since the UTC midnight before the driver's start.
 * Immutable.
 */
public final class DataClock {
  public static final int DAY_SECONDS = 86_400;
  private static final int MAX_DAY_OFFSET = 2048;

  private final long midnightEpochSecond;
  private final long startNanos;
  private final long startNanoOfDay;
  private final byte[][] dates;

  /** {@code startNanos} is the reading of the driver's clock at {@code start}. */
  public DataClock(Instant start, long startNanos) {
    LocalDateTime startTime = LocalDateTime.ofInstant(start, ZoneOffset.UTC);
    LocalDate today = startTime.toLocalDate();
    midnightEpochSecond = today.toEpochDay() * DAY_SECONDS;
    this.startNanos = startNanos;
    startNanoOfDay = startTime.toLocalTime().toNanoOfDay();
    dates =
        IntStream.rangeClosed(-MAX_DAY_OFFSET, MAX_DAY_OFFSET)
            .mapToObj(day -> today.plusDays(day).toString().getBytes(US_ASCII))
            .toArray(byte[][]::new);
  }

  public int getStartSecond() {
    return toSecond(startNanos);
  }

  public int toSecond(long driverNanos) {
    return (int) Math.floorDiv(driverNanos - startNanos + startNanoOfDay, 1_000_000_000L);
  }

  public long toEpochSecond(int second) {
    return midnightEpochSecond + second;
  }

  public int fromEpochSecond(long epochSecond) {
    return (int) (epochSecond - midnightEpochSecond);
  }

  /** {@code day} is 0 for today, and negative before it. */
  public String formatDate(int day) {
    return new String(dates[MAX_DAY_OFFSET + day], US_ASCII);
  }

  public String formatTime(int second) {
    TextBuffer text = new TextBuffer(32);
    appendTime(text, second);
    return text.toString();
  }

  void appendDate(TextBuffer text, int day) {
    text.append(dates[MAX_DAY_OFFSET + day]);
  }

  void appendTime(TextBuffer text, int second) {
    appendDate(text, Math.floorDiv(second, DAY_SECONDS));
    int secondOfDay = Math.floorMod(second, DAY_SECONDS);
    text.append(' ').appendDigits(secondOfDay / 3600, 2);
    text.append(':').appendDigits(secondOfDay / 60 % 60, 2);
    text.append(':').appendDigits(secondOfDay % 60, 2);
  }
}
