package io.yardmaster.benchmark.production.data;

import com.google.common.collect.ImmutableList;
import io.yardmaster.benchmark.workload.Zipf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The values that rows and filters draw from, and the dimension tables that list them. Immutable.
 */
public final class Domains {
  public static final int HUB_COUNT = 100;

  /** In alphabetical order, so that a status sorts like its index. */
  public static final ImmutableList<String> STATUSES =
      ImmutableList.of(
          "at_hub",
          "booked",
          "delayed",
          "delivered",
          "in_transit",
          "on_vehicle",
          "picked_up",
          "returned");

  public static final int DELIVERED = STATUSES.indexOf("delivered");
  public static final ImmutableList<String> SERVICE_LEVELS =
      ImmutableList.of("cold_chain", "economy", "express", "standard");
  public static final ImmutableList<String> REGIONS =
      ImmutableList.of("central", "east", "islands", "north", "south", "west");
  public static final ImmutableList<String> SEGMENTS =
      ImmutableList.of("automotive", "electronics", "food", "pharma", "retail");
  public static final String CUSTOMER_NAME_PREFIX = "Customer ";

  private static final int ROWS_PER_INSERT = 5000;

  private final DataClock clock;
  private final int customerCount;
  private final int[] hubsByQuantile = tabulateZipf(HUB_COUNT, 1 << 12);
  private final int[] customersByQuantile;

  public Domains(DataClock clock, int customerCount) {
    this.clock = clock;
    this.customerCount = customerCount;
    customersByQuantile = tabulateZipf(customerCount, Integer.highestOneBit(customerCount) << 5);
  }

  public DataClock getClock() {
    return clock;
  }

  public int getCustomerCount() {
    return customerCount;
  }

  /** Maps the low 12 of uniform {@code bits} to a Zipf-distributed hub. */
  public int selectHub(long bits) {
    return hubsByQuantile[(int) bits & (hubsByQuantile.length - 1)];
  }

  /** Maps uniform {@code bits} to a Zipf-distributed customer. Their ids start at 1. */
  public int selectCustomer(long bits) {
    return 1 + customersByQuantile[(int) bits & (customersByQuantile.length - 1)];
  }

  public static int getRegion(int hub) {
    return hub % REGIONS.size();
  }

  public static int getSegment(int customer) {
    return customer % SEGMENTS.size();
  }

  /**
   * Returns idempotent statements that create and fill the tables {@code hubs} and {@code
   * customers}.
   */
  public List<String> formatDimensionStatements() {
    List<String> statements = new ArrayList<>();
    statements.add(
        "CREATE TABLE IF NOT EXISTS hubs (hub_id INT NOT NULL, region VARCHAR(12)) UNIQUE KEY (hub_id) DISTRIBUTED BY HASH (hub_id) BUCKETS 1");
    statements.add(
        "CREATE TABLE IF NOT EXISTS customers (customer_id INT NOT NULL, name VARCHAR(32), segment VARCHAR(12)) UNIQUE KEY (customer_id) DISTRIBUTED BY HASH (customer_id) BUCKETS 4");
    statements.add(
        formatInsert(
            "hubs", 0, HUB_COUNT, hub -> "(%d, '%s')".formatted(hub, REGIONS.get(getRegion(hub)))));
    for (int first = 1; first <= customerCount; first += ROWS_PER_INSERT) {
      statements.add(
          formatInsert(
              "customers",
              first,
              Math.min(first + ROWS_PER_INSERT, customerCount + 1),
              id ->
                  "(%d, '%s%06d', '%s')"
                      .formatted(id, CUSTOMER_NAME_PREFIX, id, SEGMENTS.get(getSegment(id)))));
    }
    return statements;
  }

  private static String formatInsert(
      String table, int startId, int endId, IntFunction<String> rowFormat) {
    return IntStream.range(startId, endId)
        .mapToObj(rowFormat)
        .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
  }

  private static int[] tabulateZipf(int valueCount, int quantileCount) {
    Zipf zipf = new Zipf(valueCount, 1.0);
    int[] ranks = new int[quantileCount];
    Arrays.setAll(ranks, index -> zipf.findRank((index + 0.5) / quantileCount));
    return ranks;
  }
}
