package io.yardmaster.query.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.resultcache.view.ViewState;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares joins of views with a recomputation, while the facts, the dimension and the literals
 * change. The dimension {@code owners} has the columns of {@code shipments}.
 */
class DimensionJoinTest {
  private static final int STEP_COUNT = 14;
  private static final String OWNERS =
      "(SELECT id AS o_id, hub AS o_hub, customer AS o_customer, status AS o_status, grams AS o_grams FROM owners) o";

  /** Each has a format specifier for the dimension, and one for a filter of the facts. */
  private static final String SHAPES =
      """
      SELECT o_status, COUNT(*), SUM(price), AVG(grams) FROM shipments JOIN %s ON grams = o_id WHERE %s GROUP BY 1
      SELECT o_status, hub, COUNT(seen), SUM(celsius) FROM shipments LEFT JOIN %s ON grams = o_id WHERE %s GROUP BY 1, 2
      SELECT IFNULL(o_hub, 2), o_id IS NULL, SUM(price) FROM shipments LEFT JOIN %s ON grams = o_id AND o_status <> 's{2}' WHERE %s GROUP BY 1, 2
      SELECT o_hub, COUNT(*) FROM %s RIGHT JOIN shipments ON customer = o_id WHERE %s GROUP BY 1
      SELECT COUNT(*), SUM(grams) FROM shipments JOIN %s ON customer + 1 = o_id WHERE o_hub = {2} AND %s
      SELECT o_id, o_status, SUM(grams) AS total FROM shipments JOIN %s ON grams = o_id WHERE %s GROUP BY 1, 2 ORDER BY total DESC, 1 LIMIT 5
      SELECT status, COUNT(DISTINCT o_customer), MEDIAN(hub), COUNT(*) FROM shipments JOIN %s ON grams = o_id WHERE %s GROUP BY 1
      SELECT COUNT(DISTINCT o_status), COUNT(*) FROM shipments LEFT JOIN %s ON grams = o_id WHERE %s
      SELECT o_status, COUNT(*), SUM(price), SUM(celsius) FROM shipments JOIN %s ON grams = o_grams WHERE %s GROUP BY 1
      SELECT o_hub, SUM(grams) FROM shipments JOIN %s ON customer = o_customer AND status = o_status WHERE %s GROUP BY 1
      SELECT status, SUM(grams) FROM shipments WHERE grams IN (SELECT o_id FROM %s WHERE o_hub > 1) AND %s GROUP BY 1
      SELECT o_status, SUM(grams) FROM shipments JOIN %s ON grams = o_id JOIN hubs ON hub = hub_id WHERE region = 7 + {2} AND %s GROUP BY 1
      SELECT o_status, region, COUNT(*) FROM shipments LEFT JOIN %s ON grams = o_id LEFT JOIN hubs ON hub = hub_id WHERE %s GROUP BY 1, 2
      """;

  private final ShipmentCatalog uniqueCatalog = new ShipmentCatalog(KeyModel.UNIQUE, true);
  private final RandomGenerator rowRandom = new SplittableRandom(1);
  private final RandomShipments shipments = new RandomShipments(rowRandom, true);
  private final RandomShipments owners = new RandomShipments(rowRandom, true);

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
    LongStream.range(100, 250).forEach(seed -> checkSeed(shape, seed));
  }

  @Test
  void joinsOnlyChangedRowsAtARefresh() {
    loadTables(40_000, 40_000);
    String template =
        "SELECT o_status, COUNT(*) FROM shipments LEFT JOIN %s ON grams * 30 + customer = o_id WHERE hub = %d GROUP BY 1";
    checkQuery(uniqueCatalog, shipments, template.formatted(OWNERS, 1), 0);
    long firstBytes = shipments.views.takeJoinWorkingBytes();

    shipments.applyChange(shipments.getRows().subList(0, 10), shipments.generateRows(10));
    updateOwners(owners, owners.getRows().subList(0, 10));
    checkQuery(uniqueCatalog, shipments, template.formatted(OWNERS, 2), 0);

    assertThat(shipments.views.takeJoinWorkingBytes()).isLessThan(firstBytes / 50);
    assertThat(shipments.views.getScanCount() + owners.views.getScanCount()).isEqualTo(2);
  }

  /** The first query after a compaction reads the joins of its parts, and the next one its own. */
  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN"})
  void answersAcrossACompactionOfTheFacts(String join) {
    loadTables(40_000, 40_000);
    String sql =
        "SELECT o_status, id, COUNT(*), SUM(price) FROM shipments %s %s ON grams = o_id GROUP BY 1, 2"
            .formatted(join, OWNERS);
    checkQuery(uniqueCatalog, shipments, sql, 0);
    shipments.applyChange(shipments.getRows().subList(0, 8_000), shipments.generateRows(12_000));
    checkQuery(uniqueCatalog, shipments, sql, 0);

    List<UnaryOperator<ViewState>> rewrites = shipments.views.runCompactions();
    assertThat(rewrites).isNotEmpty();
    rewrites.forEach(shipments.views::rewriteStates);

    for (int step = 0; step < 3; step++) {
      checkQuery(uniqueCatalog, shipments, sql, 0);
      updateOwners(owners, owners.getRows().subList(0, 20));
    }
  }

  @Test
  void addsChangesToTheTotalsOfManyGroups() {
    loadTables(40_000, 29_500);
    LocalDateTime start = shipments.getNow().minusHours(21).truncatedTo(ChronoUnit.HOURS);
    List<Long> workingBytes = new ArrayList<>();

    for (int step = 0; step < 12; step++) {
      checkQuery(
          uniqueCatalog,
          shipments,
          "SELECT o_id, o_status, COUNT(*), SUM(grams) FROM shipments LEFT JOIN %s ON grams * 30 + customer = o_id WHERE hub = %d AND seen > '%s' GROUP BY 1, 2"
              .formatted(OWNERS, step % 2, start.plusSeconds(1 + 100 * step)),
          0);
      workingBytes.add(shipments.views.takeJoinWorkingBytes());
      shipments.applyChange(shipments.getRows().subList(9_000, 9_020), shipments.generateRows(20));
      updateOwners(owners, owners.getRows().subList(0, 20));
      owners.applyChange(List.of(), owners.generateRows(20));
    }

    // Steps 1 and 3 have the same hub and panes, and only the first computes their totals.
    assertThat(workingBytes.get(3)).isLessThan(workingBytes.get(1) / 2);
  }

  /**
   * The second scan also reads {@code id}, so its hub has the index of the first one's customer.
   */
  @Test
  void sharesNoTotalsBetweenFiltersOnDifferentColumns() {
    loadTables(40_000, 29_500);
    String template =
        "SELECT o_id, hub, customer, COUNT(*)%s FROM shipments JOIN %s ON grams * 30 + customer = o_id WHERE %s > 0 GROUP BY 1, 2, 3";

    checkQuery(uniqueCatalog, shipments, template.formatted("", OWNERS, "customer"), 0);
    checkQuery(uniqueCatalog, shipments, template.formatted(", SUM(id * 1e0)", OWNERS, "hub"), 0);
  }

  @Test
  void servesEachFilterValueOfASmallTableFromOneView() {
    loadTables(500, 500);
    String template =
        "SELECT o_status, COUNT(*) FROM shipments JOIN %s ON grams = o_id JOIN hubs ON hub = hub_id WHERE region = %d GROUP BY 1";

    checkQuery(uniqueCatalog, shipments, template.formatted(OWNERS, 7), 0);
    checkQuery(uniqueCatalog, shipments, template.formatted(OWNERS, 8), 0);

    assertThat(shipments.views.getScanCount()).isOne();
  }

  @Test
  void evaluatesNoExpressionForTheExcludedRowsOfASmallTable() {
    loadTables(500, 500);

    // The product overflows for the regions 8 and 9.
    checkQuery(
        uniqueCatalog,
        shipments,
        "SELECT o_status, COUNT(*) FROM shipments JOIN %s ON grams = o_id JOIN hubs ON hub = hub_id + region * 1200000000000000000 %% 2 WHERE region = 7 GROUP BY 1"
            .formatted(OWNERS),
        0);
  }

  @Test
  void failsAsAScanIfTheFilterOfASmallTableFailsForAnUnmatchedRow() {
    loadTables(500, 500);

    // The product overflows only for the region 9, whose hub_id is NULL.
    LogicalPlan plan =
        uniqueCatalog.planQuery(
            "SELECT o_status, COUNT(*) FROM shipments JOIN %s ON grams = o_id JOIN hubs ON hub = hub_id WHERE region * 1100000000000000000 > 0 GROUP BY 1"
                .formatted(OWNERS));

    assertThatThrownBy(() -> shipments.views.computeExpectedRows(plan))
        .hasMessageContaining("out of range");
    assertThatThrownBy(() -> shipments.views.runThroughViews(uniqueCatalog.distributePlan(plan), 0))
        .hasMessageContaining("out of range");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT o_status, COUNT(*) FROM shipments LEFT JOIN %s ON grams = o_grams GROUP BY 1",
        "SELECT hub, COUNT(*) FROM shipments WHERE grams IN (SELECT o_grams FROM %s) GROUP BY 1",
        "SELECT o_status, COUNT(*) FROM shipments JOIN %s ON grams <=> o_id GROUP BY 1",
        "SELECT o_status, COUNT(*) FROM shipments FULL JOIN %s ON grams = o_id GROUP BY 1",
        "SELECT o_status, MAX(grams) FROM shipments JOIN %s ON grams = o_id GROUP BY 1",
        "SELECT o_hub + hub, COUNT(*) FROM shipments JOIN %s ON grams = o_id GROUP BY 1",
        "SELECT o_status, celsius, COUNT(*) FROM shipments JOIN %s ON grams = o_id GROUP BY 1, 2",
        "SELECT hub, SUM(o_hub) FROM shipments JOIN %s ON grams = o_id GROUP BY 1",
        "SELECT o_status, COUNT(*) FROM shipments JOIN %s ON id = o_id GROUP BY 1"
      })
  void leavesOtherJoinsToTheNodes(String template) {
    LogicalPlan plan = uniqueCatalog.planQuery(template.formatted(OWNERS));

    assertThat(uniqueCatalog.distributePlan(plan).hasViewJoin()).isFalse();
  }

  private void loadTables(int shipmentCount, int ownerCount) {
    shipments.views.setOwners(owners.views);
    shipments.applyChange(List.of(), shipments.generateRows(shipmentCount));
    owners.applyChange(List.of(), owners.generateRows(ownerCount));
  }

  private static void checkSeed(String shape, long seed) {
    RandomGenerator random = new SplittableRandom(31 * seed + shape.hashCode());
    List<String> filters =
        ViewPropertyTest.FILTERS.lines().filter(filter -> !filter.startsWith("id ")).toList();
    String template =
        shape.formatted(
            OWNERS,
            filters.get(random.nextInt(filters.size()))
                + " AND "
                + filters.get(random.nextBoolean() ? 0 : random.nextInt(filters.size())));
    ShipmentCatalog catalog =
        new ShipmentCatalog(random.nextBoolean() ? KeyModel.DUPLICATE : KeyModel.UNIQUE, true);
    RandomShipments shipments = new RandomShipments(random, true);
    RandomShipments owners = new RandomShipments(random, true);
    shipments.views.setOwners(owners.views);
    shipments.applyChange(List.of(), shipments.generateRows(random.nextInt(2000)));
    owners.applyChange(List.of(), owners.generateRows(random.nextInt(900)));
    int candidateIndex = random.nextBoolean() ? 0 : random.nextInt(60);
    for (int step = 0; step < STEP_COUNT; step++) {
      String sql = ViewPropertyTest.drawLiterals(template, shipments.getNow(), random);
      checkQuery(catalog, shipments, sql, candidateIndex);
      if (random.nextInt(3) > 0) {
        shipments.applyRandomChange();
      }
      changeOwners(owners, random);
    }
  }

  private static void checkQuery(
      ShipmentCatalog catalog, RandomShipments shipments, String sql, int candidateIndex) {
    LogicalPlan plan = catalog.planQuery(sql);
    PhysicalPlan physicalPlan = catalog.distributePlan(plan);
    assertThat(physicalPlan.hasViewJoin()).as(sql).isTrue();
    assertThat(shipments.views.runThroughViews(physicalPlan, candidateIndex))
        .as(sql)
        .isEqualTo(shipments.views.computeExpectedRows(plan));
  }

  /** Keeps the ids unique. */
  private static void changeOwners(RandomShipments owners, RandomGenerator random) {
    List<@Nullable Object[]> rows = new ArrayList<>(owners.getRows());
    Collections.shuffle(rows, random);
    int rowCount = 1 + random.nextInt(random.nextInt(5) == 0 ? 300 : 20);
    List<@Nullable Object[]> selected = rows.subList(0, Math.min(rows.size(), rowCount));
    switch (random.nextInt(5)) {
      case 0 -> owners.applyChange(List.of(), owners.generateRows(rowCount));
      case 1 -> owners.applyChange(selected, List.of());
      case 2, 3 -> updateOwners(owners, selected);
      default -> {}
    }
  }

  private static void updateOwners(RandomShipments owners, List<@Nullable Object[]> oldRows) {
    List<@Nullable Object[]> newRows = owners.generateRows(oldRows.size());
    for (int index = 0; index < oldRows.size(); index++) {
      newRows.get(index)[0] = oldRows.get(index)[0];
    }
    owners.applyChange(oldRows, newRows);
  }
}
