package io.yardmaster.benchmark.workload;

import io.yardmaster.testing.history.Row;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;

/** The values that stand for the small integers of a {@link Row} in loads and queries. */
final class Freight {
  static final int DAY_COUNT = 8192;
  static final int HUB_COUNT = 100;
  static final int CUSTOMER_COUNT = 2000;
  static final int MAX_WEIGHT_GRAMS = 70_000;
  static final int SECONDS_PER_DAY = 86_400;
  static final Zipf HUBS = new Zipf(HUB_COUNT, 1.0);
  static final Zipf CUSTOMERS = new Zipf(CUSTOMER_COUNT, 1.0);
  static final List<String> STATUSES =
      List.of(
          "booked",
          "picked_up",
          "in_transit",
          "at_hub",
          "on_vehicle",
          "delivered",
          "delayed",
          "returned");

  /** Fixed, so that a seed gives the same rows on any day. */
  private static final LocalDate TODAY = LocalDate.of(2026, 12, 31);

  private static final List<String> DATES =
      IntStream.range(0, DAY_COUNT).mapToObj(age -> TODAY.minusDays(age).toString()).toList();

  private static final List<String> TIMES =
      IntStream.range(0, SECONDS_PER_DAY)
          .mapToObj(
              second -> DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofSecondOfDay(second)))
          .toList();

  private static final int SHIPMENT_BITS = 27;
  private static final long ID_COUNT = 1L << 40;
  private static final long ID_FACTOR = 0x9E3779B97FL;
  private static final long INVERSE_ID_FACTOR =
      BigInteger.valueOf(ID_FACTOR).modInverse(BigInteger.valueOf(ID_COUNT)).longValue();

  private Freight() {}

  static String formatTime(int second) {
    return TIMES.get(second);
  }

  /** Returns the DATETIME that is {@code second} seconds after the start of the day {@code age}. */
  static String formatTimestamp(int age, int second) {
    return formatDate(age - second / SECONDS_PER_DAY) + " " + formatTime(second % SECONDS_PER_DAY);
  }

  static String formatDate(int age) {
    return age < 0 ? TODAY.minusDays(age).toString() : DATES.get(age);
  }

  static int parseAge(String date) {
    return Math.toIntExact(ChronoUnit.DAYS.between(LocalDate.parse(date), TODAY));
  }

  /** Multiplying by an odd number permutes the 40-bit integers, so ids are distinct and uniform. */
  static long getShipmentId(int age, int shipment) {
    return (((long) age << SHIPMENT_BITS | shipment) * ID_FACTOR) & (ID_COUNT - 1);
  }

  /** Inverts {@link #getShipmentId}. */
  static int getShipment(long shipmentId) {
    return (int) (shipmentId * INVERSE_ID_FACTOR) & ((1 << SHIPMENT_BITS) - 1);
  }
}
