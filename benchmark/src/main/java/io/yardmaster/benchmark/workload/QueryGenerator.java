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
  private static final int WINDOW_SECONDS = 15 * 60;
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

  private static final List<QueryShape> LARGE_DATA_PANEL_SHAPES =
      Stream.concat(
              PANEL_SHAPES.stream(),
              Stream.of(
                  QueryShape.RECENT_STATUSES_OF_HUB,
                  QueryShape.RECENT_HUBS,
                  QueryShape.DISTINCT_CUSTOMERS_BY_HUB,
                  QueryShape.OLDEST_OF_STATUS_BY_HUB,
                  QueryShape.LATEST_ROWS_OF_HUB))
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
    adHocRate = Math.min(MAX_AD_HOC_PER_SECOND, mix.adHocShare() * queriesPerSecond);
    lookUpRate = (queriesPerSecond - adHocRate) * mix.lookUpShare() / (1 - mix.adHocShare());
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

  /** Returns each kind of panel once, for today's partition and the most frequent filter value. */
  public List<Query> listPanelsOfToday(Table table) {
    return getPanelShapes().stream()
        .distinct()
        .map(shape -> createPanel(table, shape, 0, loads.getEventTime().age()))
        .toList();
  }

  private Query generateLookUp(Table table) {
    int age = drawRecentAge(table);
    int shipmentCount = Math.max(1, loads.getShipmentCount(table, age));
    // A log-uniform draw is Zipf with exponent 1, and needs no table for a count that keeps
    // growing.
    int shipment =
        mix.hasZipfKeys()
            ? (int) Math.pow(shipmentCount + 1, random.nextDouble()) - 1
            : random.nextInt(shipmentCount);
    return new Query(table.name(), QueryShape.LOOK_UP, List.of(shipment), age, age);
  }

  private Query generatePanel(Table table) {
    QueryShape shape = getPanelShapes().get(random.nextInt(getPanelShapes().size()));
    int filterValue =
        switch (shape.getFilter()) {
          case HUB -> Freight.HUBS.drawRank(random);
          case CUSTOMER -> Freight.CUSTOMERS.drawRank(random);
          case STATUS -> random.nextInt(Freight.STATUSES.size());
          default -> 0;
        };
    return createPanel(table, shape, filterValue, drawRecentAge(table));
  }

  private Query createPanel(Table table, QueryShape shape, int filterValue, int maxAge) {
    List<Integer> filterValues = List.of(filterValue);
    EventTime now = loads.getEventTime();
    int age = now.age();
    return switch (shape) {
      case RECENT_STATUSES_OF_HUB, RECENT_HUBS -> {
        int endSecond = now.second().orElseThrow() + 1;
        int startSecond = Math.max(0, endSecond - WINDOW_SECONDS);
        yield new Query(table.name(), shape, filterValues, age, age, startSecond, endSecond);
      }
      case OLDEST_OF_STATUS_BY_HUB, LATEST_ROWS_OF_HUB ->
          new Query(table.name(), shape, filterValues, age, age);
      default -> new Query(table.name(), shape, filterValues, age, maxAge);
    };
  }

  private List<QueryShape> getPanelShapes() {
    return warehouse.findLargeData().isPresent() ? LARGE_DATA_PANEL_SHAPES : PANEL_SHAPES;
  }

  /**
   * There are 10^14 sets of customers and 10^9 weight ranges, so not even a partition's share of
   * the result repeats.
   */
  public Query generateAdHocQuery(Table table) {
    if (warehouse.findLargeData().isPresent() && random.nextBoolean()) {
      int[] bounds = random.ints(2, 0, Freight.MAX_WEIGHT_GRAMS).sorted().toArray();
      return new Query(
          table.name(),
          QueryShape.AD_HOC_WEIGHT_RANGE,
          List.of(0),
          0,
          drawAdHocAge(table),
          bounds[0],
          bounds[1] + 1);
    }
    List<Integer> customers =
        Stream.generate(() -> random.nextInt(Freight.CUSTOMER_COUNT))
            .distinct()
            .limit(AD_HOC_CUSTOMER_COUNT)
            .toList();
    return new Query(table.name(), QueryShape.AD_HOC, customers, 0, drawAdHocAge(table));
  }

  private int drawAdHocAge(Table table) {
    return Math.min(table.partitionCount(), random.nextInt(30, 181)) - 1;
  }

  private int drawRecentAge(Table table) {
    int dayCount = random.nextInt(Math.min(RECENT_DAY_COUNT, table.partitionCount()));
    return loads.getEventTime().getAgeBefore(dayCount, table);
  }
}
