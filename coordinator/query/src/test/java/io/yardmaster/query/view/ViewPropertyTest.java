package io.yardmaster.query.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.KeyModel;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares answers from views with a recomputation, while literals and rows change. */
class ViewPropertyTest {
  private static final int STEP_COUNT = 12;
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  /** Each has a deterministic result, and a format specifier for a filter. */
  private static final String SHAPES =
      """
      SELECT COUNT(*) FROM shipments WHERE %s
      SELECT COUNT(grams), SUM(grams), AVG(price), SUM(grams > 5) FROM shipments WHERE %s
      SELECT status, COUNT(*), SUM(price), AVG(grams) FROM shipments WHERE %s GROUP BY status
      SELECT hub, customer, SUM(grams * 2), COUNT(seen) FROM shipments WHERE %s GROUP BY 1, 2
      SELECT status, MEDIAN(customer), PERCENTILE(price, 0.9), MAX(grams) FROM shipments WHERE %s GROUP BY 1
      SELECT status, PERCENTILE(celsius, 0.95), SUM(celsius) FROM shipments WHERE %s GROUP BY 1
      SELECT SUM(celsius), AVG(celsius * 1e9), SUM(celsius * POW(2, -900)), MIN(seen) FROM shipments WHERE %s
      SELECT hub, SUM(celsius), COUNT(DISTINCT customer) FROM shipments WHERE %s GROUP BY 1
      SELECT status, COUNT(*), SUM(CASE WHEN seen < '{end}' THEN grams END), SUM(seen >= '{start}') FROM shipments WHERE %s GROUP BY 1
      SELECT MAX(IF(seen > '{start}', grams, 0)), COUNT(DISTINCT IF(seen <= '{end}', hub, NULL)), SUM(celsius) FROM shipments WHERE %s
      SELECT id, seen BETWEEN '{start}' AND '{end}', COUNT(*) FROM shipments WHERE %s GROUP BY 1, 2 HAVING COUNT(*) > 1
      SELECT id, COUNT(*) OVER (), grams - MAX(grams) OVER () FROM shipments WHERE %s ORDER BY seen DESC, id LIMIT 4 OFFSET 3
      SELECT DISTINCT celsius, UPPER(status) FROM shipments WHERE %s
      SELECT MIN(seen), MAX(seen), MAX(status) FROM shipments WHERE %s
      SELECT hub, MIN(seen), MAX(price), MIN(celsius), SUM(grams) FROM shipments WHERE %s GROUP BY hub
      SELECT status, MIN_BY(grams, id), MAX_BY(seen, id), MAX_BY(hub, id) FROM shipments WHERE %s GROUP BY 1
      SELECT COUNT(DISTINCT customer), COUNT(*) FROM shipments WHERE %s
      SELECT hub, COUNT(DISTINCT customer), SUM(grams), MAX(id), COUNT(DISTINCT status) FROM shipments WHERE %s GROUP BY 1
      SELECT customer, COUNT(DISTINCT hub), COUNT(DISTINCT customer) FROM shipments WHERE %s GROUP BY 1
      SELECT status, SUM(DISTINCT hub), COUNT(DISTINCT hub, customer) FROM shipments WHERE %s GROUP BY 1
      SELECT customer, SUM(grams) AS total FROM shipments WHERE %s GROUP BY 1 HAVING COUNT(*) > 2 ORDER BY total DESC, 1 LIMIT 5
      SELECT id, COUNT(DISTINCT hub), SUM(grams) FROM shipments WHERE %s GROUP BY id HAVING SUM(grams) > 9 ORDER BY 3 DESC, 1 LIMIT 5
      SELECT COUNT(DISTINCT id), SUM(n) FROM (SELECT id, hub, MAX(grams) AS n FROM shipments WHERE %s GROUP BY 1, 2) q
      SELECT UNIX_TIMESTAMP(seen) DIV 420 * 420 AS time, status, AVG(grams) FROM shipments WHERE %s GROUP BY 1, 2
      SELECT DATE_ADD(DATE(seen), INTERVAL HOUR(seen) HOUR), MAX(grams) FROM shipments WHERE %s GROUP BY 1
      SELECT * FROM shipments WHERE %s ORDER BY seen DESC, id LIMIT 7
      SELECT id, status FROM shipments WHERE %s ORDER BY seen, id DESC LIMIT 3 OFFSET 2
      SELECT grams + 1 FROM shipments WHERE %s ORDER BY grams DESC NULLS FIRST LIMIT 200
      SELECT status, celsius FROM shipments WHERE %s ORDER BY status NULLS LAST, celsius DESC LIMIT 4
      SELECT region, SUM(grams), MIN(seen) FROM shipments JOIN hubs ON hub = hub_id WHERE %s GROUP BY 1
      SELECT COUNT(*), SUM(grams * region) FROM shipments JOIN hubs ON hub = hub_id AND customer > region WHERE %s
      SELECT status, MAX(region + id) FROM shipments LEFT JOIN hubs ON hub + 1 = hub_id WHERE IFNULL(region, 7) = 7 AND %s GROUP BY 1
      SELECT SUM(grams) FROM shipments WHERE hub IN (SELECT hub_id FROM hubs WHERE region = 7) AND %s
      SELECT id, region FROM shipments LEFT JOIN hubs ON hub = hub_id WHERE %s ORDER BY id DESC, region LIMIT 5
      """;

  /** {n} is a number below n; {from} and {to} are Unix times; {start} and {end} are DATETIMEs. */
  static final String FILTERS =
      """
      TRUE
      hub = {5}
      status = 's{4}'
      customer IN ({30}, {30}, {30}, NULL)
      grams BETWEEN {500} AND {1200}
      celsius > {30} AND price <= {4}.5
      price < 1{9}00000000000000000000000.00
      (hub <> {4} OR status LIKE '%{3}')
      customer % 3 = {3} AND grams IS NOT NULL
      GET_JSON_STRING(CONCAT('[', NULLIF(hub, 2), ']'), '$[0]') IS NOT NULL
      (GET_JSON_STRING(JSON_ARRAY(status), '$[0]') <> 's{3}' OR celsius IS NULL)
      status NOT LIKE '%{3}' AND (customer <> {30} OR customer IS NULL)
      id IN ({1500}, {1500})
      seen BETWEEN FROM_UNIXTIME({from}) AND FROM_UNIXTIME({to})
      seen >= '{start}' AND seen < '{end}'
      seen > '{start}'
      seen <= '{end}'
      UNIX_TIMESTAMP(seen) >= {from} AND UNIX_TIMESTAMP(seen) <= {to}
      """;

  static Stream<String> listShapes() {
    return SHAPES.lines();
  }

  @ParameterizedTest
  @MethodSource("listShapes")
  void equalsRecomputation(String shape) {
    LongStream.range(0, 6).forEach(seed -> checkSeed(shape, seed));
  }

  @ParameterizedTest
  @MethodSource("listShapes")
  @Tag("long")
  void equalsRecomputationForManySeeds(String shape) {
    LongStream.range(100, 400).forEach(seed -> checkSeed(shape, seed));
  }

  private static void checkSeed(String shape, long seed) {
    RandomGenerator random = new SplittableRandom(31 * seed + shape.hashCode());
    List<String> filters = FILTERS.lines().toList();
    String secondFilter = filters.get(random.nextBoolean() ? 0 : random.nextInt(filters.size()));
    String template =
        shape.formatted(
            filters.get(Math.floorMod(4 * seed + shape.length(), filters.size()))
                + " AND "
                + secondFilter);
    boolean isNullable = random.nextInt(3) > 0;
    ShipmentCatalog catalog =
        new ShipmentCatalog(
            random.nextInt(3) == 0 ? KeyModel.DUPLICATE : KeyModel.UNIQUE, isNullable);
    RandomShipments shipments = new RandomShipments(random, isNullable);
    shipments.applyChange(List.of(), shipments.generateRows(random.nextInt(2000)));
    int candidateIndex = random.nextBoolean() ? 0 : random.nextInt(60);
    ViewFixture views = shipments.views;
    views.expectOnePlan();

    for (int step = 0; step < STEP_COUNT; step++) {
      String sql = drawLiterals(template, shipments.getNow(), random);
      LogicalPlan plan = catalog.planQuery(sql);
      assertThat(views.runThroughViews(catalog.distributePlan(plan), candidateIndex))
          .as("seed=%d step=%d %s", seed, step, sql)
          .isEqualTo(views.computeExpectedRows(plan));
      shipments.applyRandomChange();
      if (random.nextInt(4) == 0) {
        views.rewriteStates(
            state -> state.getDefinition().decodeState(ByteBuffer.wrap(state.encode())));
      }
    }

    assertThat(views.getStates())
        .as("seed=%d", seed)
        .allMatch(state -> state.isConsistentWith(views.buildState(state.getDefinition())));
  }

  static String drawLiterals(String template, LocalDateTime now, RandomGenerator random) {
    ChronoUnit precision =
        List.of(ChronoUnit.MICROS, ChronoUnit.MINUTES, ChronoUnit.HOURS).get(random.nextInt(3));
    LocalDateTime end = now.minusSeconds(random.nextInt(600)).truncatedTo(precision);
    LocalDateTime start =
        now.minusSeconds(random.nextInt(random.nextBoolean() ? 1500 : 9000)).truncatedTo(precision);
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match ->
                switch (match.group(1)) {
                  case "start" -> start.toString();
                  case "end" -> end.toString();
                  case "from" -> Long.toString(start.toEpochSecond(ZoneOffset.UTC));
                  case "to" -> Long.toString(end.toEpochSecond(ZoneOffset.UTC));
                  default -> Integer.toString(random.nextInt(Integer.parseInt(match.group(1))));
                });
  }
}
