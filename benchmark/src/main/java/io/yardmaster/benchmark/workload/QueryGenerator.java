package io.yardmaster.benchmark.workload;

import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryShape;
import io.yardmaster.testing.history.Row;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Generates queries. Not thread-safe. */
public final class QueryGenerator {
  private static final int RECENT_DAY_COUNT = 7;
  private static final int MIN_PANEL_COUNT = 4;
  private static final int MAX_PANEL_COUNT = 10;
  private static final int AD_HOC_CUSTOMER_COUNT = 5;
  private static final double MAX_AD_HOC_PER_SECOND = 30;

  /** Of 55 percentage points: 30 plain group-by, 10 with a join, 15 top-N. */
  private static final List<QueryShape> PANEL_SHAPES =
      Stream.of(
              Collections.nCopies(3, QueryShape.STATUSES_OF_HUB),
              Collections.nCopies(2, QueryShape.HUBS_OF_CUSTOMER),
              Collections.nCopies(1, QueryShape.DAILY_TOTALS),
              Collections.nCopies(2, QueryShape.REGIONS_OF_CUSTOMER),
              Collections.nCopies(3, QueryShape.TOP_CUSTOMERS_OF_HUB))
          .flatMap(List::stream)
          .toList();

  private final Warehouse warehouse;
  private final LoadGenerator loads;
  private final RandomGenerator random;
  private final QueryMix mix;
  private final double adHocRate;
  private final double lookUpRate;
  private final double dashboardRate;

  public QueryGenerator(
      Warehouse warehouse,
      LoadGenerator loads,
      RandomGenerator random,
      QueryMix mix,
      double queriesPerSecond) {
    this.warehouse = warehouse;
    this.loads = loads;
    this.random = random;
    this.mix = mix;
    adHocRate =
        mix == QueryMix.DASHBOARDS ? Math.min(MAX_AD_HOC_PER_SECOND, 0.05 * queriesPerSecond) : 0;
    lookUpRate = (queriesPerSecond - adHocRate) * (mix == QueryMix.DASHBOARDS ? 40.0 / 95 : 1);
    dashboardRate =
        (queriesPerSecond - adHocRate - lookUpRate) / ((MIN_PANEL_COUNT + MAX_PANEL_COUNT) / 2.0);
  }

  /** Returns how often {@link #generateArrival} must be called to reach the query rate. */
  public double getArrivalsPerSecond() {
    return adHocRate + lookUpRate + dashboardRate;
  }

  /** Returns the queries that arrive in one instant: a single one, or the panels of a dashboard. */
  public List<Query> generateArrival() {
    Table table = warehouse.drawTable(random);
    double draw = random.nextDouble(getArrivalsPerSecond());
    if (draw < lookUpRate) {
      return List.of(generateLookUp(table));
    }
    if (draw < lookUpRate + adHocRate) {
      return List.of(generateAdHocQuery(table));
    }
    return Stream.generate(() -> generatePanel(table))
        .limit(random.nextInt(MIN_PANEL_COUNT, MAX_PANEL_COUNT + 1))
        .toList();
  }

  /** Returns a query whose answer depends on every row of {@code table}. */
  public static Query createAuditQuery(Table table) {
    return new Query(
        table.name(), QueryShape.DAILY_TOTALS, List.of(0), 0, table.partitionCount() - 1);
  }

  /** Returns a look-up of the first row of {@code load}. */
  public static Query createReadBackQuery(Load load) {
    Row row = load.changes().added().get(0);
    return new Query(
        load.table().name(), QueryShape.LOOK_UP, List.of(row.shipment()), row.age(), row.age());
  }

  private Query generateLookUp(Table table) {
    int age = drawRecentAge(table);
    int shipmentCount = Math.max(1, loads.getShipmentCount(table, age));
    // A log-uniform draw is Zipf with exponent 1, and needs no table for a count that keeps
    // growing.
    int shipment =
        mix == QueryMix.ZIPF_LOOK_UPS
            ? (int) Math.pow(shipmentCount + 1, random.nextDouble()) - 1
            : random.nextInt(shipmentCount);
    return new Query(table.name(), QueryShape.LOOK_UP, List.of(shipment), age, age);
  }

  private Query generatePanel(Table table) {
    QueryShape shape = PANEL_SHAPES.get(random.nextInt(PANEL_SHAPES.size()));
    int filterValue =
        switch (shape.getFilter()) {
          case HUB -> Freight.HUBS.drawRank(random);
          case CUSTOMER -> Freight.CUSTOMERS.drawRank(random);
          default -> 0;
        };
    return new Query(table.name(), shape, List.of(filterValue), 0, drawRecentAge(table));
  }

  /** There are 10^14 sets of customers, so not even a partition's share of the result repeats. */
  public Query generateAdHocQuery(Table table) {
    List<Integer> customers =
        Stream.generate(() -> random.nextInt(Freight.CUSTOMER_COUNT))
            .distinct()
            .limit(AD_HOC_CUSTOMER_COUNT)
            .toList();
    int dayCount = Math.min(table.partitionCount(), random.nextInt(30, 181));
    return new Query(table.name(), QueryShape.AD_HOC, customers, 0, dayCount - 1);
  }

  private int drawRecentAge(Table table) {
    return random.nextInt(Math.min(RECENT_DAY_COUNT, table.partitionCount()));
  }
}
