package io.yardmaster.benchmark.workload;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;

/** The values that stand for the small integers of a {@link Row} in loads and queries. */
final class Freight {
  static final int DAY_COUNT = 8192;
  static final int HUB_COUNT = 100;
  static final int CUSTOMER_COUNT = 2000;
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

  private Freight() {}

  static String formatDate(int age) {
    return age < 0 ? TODAY.minusDays(age).toString() : DATES.get(age);
  }

  static int parseAge(String date) {
    return Math.toIntExact(ChronoUnit.DAYS.between(LocalDate.parse(date), TODAY));
  }

  /** Multiplying by an odd number permutes the 40-bit integers, so ids are distinct and uniform. */
  static long getShipmentId(int age, int shipment) {
    return (((long) age << 26 | shipment) * 0x9E3779B97FL) & ((1L << 40) - 1);
  }
}
