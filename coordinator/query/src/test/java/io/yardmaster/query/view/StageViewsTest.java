package io.yardmaster.query.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.EngineException;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.resultcache.view.ViewState;
import java.time.LocalDateTime;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StageViewsTest {
  private final ShipmentCatalog catalog = new ShipmentCatalog(KeyModel.UNIQUE, false);
  private final RandomShipments shipments = new RandomShipments(new SplittableRandom(1), false);
  private final ViewFixture views = shipments.views;

  @Test
  void sharesOneViewBetweenPanelsWithTheSameKeys() {
    appendRows(500);

    checkQuery("SELECT hub, SUM(grams), COUNT(*) FROM shipments WHERE customer = 3 GROUP BY 1");
    checkQuery("SELECT customer, SUM(grams) FROM shipments WHERE hub IN (1, 2) GROUP BY 1");
    checkQuery("SELECT hub, COUNT(DISTINCT customer), SUM(grams) FROM shipments GROUP BY 1");
    checkQuery(
        "SELECT region, SUM(grams) FROM shipments JOIN hubs ON hub = hub_id WHERE customer = 9 GROUP BY 1");

    assertThat(views.getScanCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT hub, MIN(seen) FROM shipments GROUP BY hub",
        "SELECT MIN_BY(status, id) FROM shipments",
        "SELECT id, status FROM shipments WHERE hub = 1 ORDER BY id LIMIT 5",
        "SELECT id FROM shipments ORDER BY id LIMIT 5"
      })
  void scansRarelyWhileEveryChangeRetractsTheFirstRows(String sql) {
    appendRows(3000);

    for (int step = 0; step < 100; step++) {
      checkQuery(sql);
      shipments.applyChange(shipments.getRows().subList(0, 25), shipments.generateRows(25));
    }

    // One scan for the counts, and one for each of the reserves 16, 64, 256 and 1,024.
    assertThat(views.getScanCount()).isBetween(2, 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"seen >= '%s' AND seen < '%s'", "seen > '%s'"})
  void scansOncePerPaneWhileAWindowSlides(String window) {
    appendRows(1000);
    LocalDateTime end = shipments.getNow().plusHours(1);

    for (; shipments.getNow().isBefore(end); appendRows(20)) {
      String filter = window.formatted(shipments.getNow().minusMinutes(15), shipments.getNow());
      checkQuery("SELECT status, SUM(grams) FROM shipments WHERE " + filter + " GROUP BY 1");
    }

    assertThat(views.getScanCount()).isEqualTo(6);
  }

  @Test
  void scansOnceForTheLatestRowsOfASlidingWindow() {
    for (int step = 0; step < 20; step++) {
      appendRows(400);
      checkQuery(
          "SELECT id FROM shipments WHERE seen BETWEEN '%s' AND '%s' ORDER BY seen DESC, id LIMIT 9"
              .formatted(shipments.getNow().minusHours(1), shipments.getNow().minusMinutes(1)));
    }

    assertThat(views.getScanCount()).isEqualTo(1);
  }

  @Test
  void keepsTheViewsOfATimeSeriesWhileItsTopSeriesChange() {
    for (int step = 0; step < 10; step++) {
      appendRows(200);
      checkQuery(
"""
SELECT HOUR(seen), customer, SUM(grams) FROM shipments
JOIN (SELECT customer AS top FROM shipments GROUP BY 1 ORDER BY SUM(grams) DESC, 1 LIMIT 3) t
ON customer = top GROUP BY 1, 2
""");
    }

    assertThat(views.getScanCount()).isEqualTo(2);
  }

  @Test
  void usesAnotherViewForTheLatestRowsOfAPastWindow() {
    appendRows(100);
    LocalDateTime end = shipments.getNow();
    appendRows(8000);

    checkQuery(
        "SELECT id FROM shipments WHERE seen < '" + end + "' ORDER BY seen DESC, id LIMIT 9");

    assertThat(views.getStates()).hasSize(2);
    assertThat(views.getScanCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT hub, SUM(grams) FROM shipments GROUP BY hub",
        "SELECT id FROM shipments WHERE hub = 1 ORDER BY id DESC LIMIT 5"
      })
  void detectsAMissedChange(String sql) {
    appendRows(1000);
    checkQuery(sql);
    ViewState staleState = Iterables.getOnlyElement(views.getStates());

    appendRows(1);
    ViewState freshState = views.buildState(staleState.getDefinition());

    assertThat(staleState.isConsistentWith(freshState)).isFalse();
    assertThat(freshState.isConsistentWith(staleState)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT hub, COUNT(DISTINCT grams) FROM shipments WHERE customer > 2 GROUP BY hub",
        "SELECT grams, MIN(seen), MAX(price) FROM shipments GROUP BY grams"
      })
  void appliesCompactionsToLaterVersions(String sql) {
    appendRows(12_000);
    checkQuery(sql);
    int compactionCount = 0;

    for (int step = 0; step < 6; step++) {
      List<UnaryOperator<ViewState>> rewrites = views.runCompactions();
      shipments.applyChange(shipments.getRows().subList(0, 5000), shipments.generateRows(5000));
      rewrites.forEach(views::rewriteStates);
      compactionCount += rewrites.size();
      checkQuery(sql);
    }

    assertThat(compactionCount).isPositive();
    assertThat(views.getStates()).allMatch(state -> state.getRowCount() < 30_000);
  }

  @Test
  void throwsIfASumOverARangeOverflows() {
    List<@Nullable Object[]> rows = shipments.generateRows(2);
    rows.forEach(row -> row[RandomShipments.GRAMS] = Long.MAX_VALUE);
    shipments.applyChange(List.of(), rows);
    PhysicalPlan overflowing =
        catalog.distributePlan(catalog.planQuery("SELECT SUM(grams) FROM shipments WHERE id < 2"));

    checkQuery("SELECT SUM(grams) FROM shipments WHERE id < 1");
    assertThatThrownBy(() -> views.runThroughViews(overflowing, 0))
        .isInstanceOf(EngineException.class)
        .hasMessageContaining("out of range");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ASC", "DESC", "ASC NULLS LAST", "DESC NULLS FIRST"})
  void ordersBothZerosByTheNextSortKey(String direction) {
    List<@Nullable Object[]> rows = shipments.generateRows(40);
    for (int index = 0; index < rows.size(); index++) {
      rows.get(index)[RandomShipments.CELSIUS] = index % 2 == 0 ? 0.0 : -0.0;
    }
    rows.getLast()[RandomShipments.CELSIUS] = null;
    shipments.applyChange(List.of(), rows);

    checkQuery("SELECT id FROM shipments ORDER BY celsius %s, id LIMIT 5".formatted(direction));
  }

  @Test
  void keepsTheSignOfZero() {
    List<@Nullable Object[]> rows = shipments.generateRows(2);
    rows.getFirst()[RandomShipments.CELSIUS] = 0.0;
    rows.getLast()[RandomShipments.CELSIUS] = -0.0;
    shipments.applyChange(List.of(), rows);

    checkQuery("SELECT id, celsius FROM shipments ORDER BY id LIMIT 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT id FROM shipments                         | neither an aggregate
      SELECT GROUP_CONCAT(status) FROM shipments       | neither an aggregate
      SELECT id FROM shipments LIMIT 3                 | LIMIT without ORDER BY
      SELECT id FROM shipments ORDER BY id LIMIT 10001 | outside 1 to 10000
      """)
  void explainsWhyAStageIsUnsupported(String sql, String expectedReason) {
    PhysicalPlan node = catalog.distributePlan(catalog.planQuery(sql));

    StageViews stage =
        StageViews.analyze(
            ViewFixture.findStageRoot(node), _ -> PlanNode.Values.getDefaultInstance());

    assertThat(stage.getUnsupportedReason()).contains(expectedReason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      SELECT hub, COUNT(*) FROM shipments WHERE status <> 's1' GROUP BY 1                    |
      SELECT COUNT(*) FROM shipments WHERE id = 1 AND status LIKE '%1%'                      |
      SELECT SUM(grams * region) FROM shipments JOIN hubs ON hub = hub_id                    |
      SELECT id FROM shipments WHERE status LIKE '%1%' ORDER BY id LIMIT 5                   | each new pattern is matched with every distinct value
      SELECT COUNT(*) FROM shipments WHERE status REGEXP '1$'                                | each new pattern is matched with every distinct value
      SELECT id, SUM(grams) FROM shipments GROUP BY 1 ORDER BY 2 LIMIT 5                     | each refresh reads a row for every value of id
      SELECT COUNT(*) FROM shipments WHERE grams > (SELECT MIN(grams) FROM shipments)        | it scans again whenever the broadcast rows change
      """)
  void explainsWhenARefreshMayBeCostly(String sql, @Nullable String expectedCondition) {
    PhysicalPlan node = catalog.distributePlan(catalog.planQuery(sql));

    StageViews stage =
        StageViews.analyze(
            ViewFixture.findStageRoot(node), PhysicalPlan.Broadcast::createEmptyRows);

    assertThat(stage.findRefreshCondition().orElse(null)).isEqualTo(expectedCondition);
  }

  private void appendRows(int rowCount) {
    shipments.applyChange(List.of(), shipments.generateRows(rowCount));
  }

  private void checkQuery(String sql) {
    LogicalPlan plan = catalog.planQuery(sql);
    assertThat(views.runThroughViews(catalog.distributePlan(plan), 0))
        .as(sql)
        .isEqualTo(views.computeExpectedRows(plan));
  }
}
