package io.yardmaster.query.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PlanNode;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** EXPLAIN calls a panel incremental exactly if its next refresh reads the same views. */
class PanelShapeTest {
  private final ShipmentCatalog catalog = new ShipmentCatalog(KeyModel.UNIQUE, true);
  private final RandomShipments shipments = new RandomShipments(new SplittableRandom(1), true);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT COUNT(*) FROM shipments WHERE TIMESTAMPDIFF(MINUTE, seen, $now) < 15",
        "SELECT COUNT(*) FROM shipments WHERE TIMESTAMPDIFF(SECOND, $now, seen) BETWEEN -600 AND 0",
        "SELECT COUNT(*) FROM shipments WHERE DATEDIFF($now, seen) <= 7",
        "SELECT COUNT(*) FROM shipments WHERE DATEDIFF($now, seen) = 0",
        "SELECT DATEDIFF($now, seen), COUNT(*) FROM shipments GROUP BY 1",
        "SELECT COUNT(*) FROM shipments WHERE UNIX_TIMESTAMP($now) - UNIX_TIMESTAMP(seen) < 900",
        "SELECT COUNT(*) FROM shipments WHERE UNIX_TIMESTAMP(seen) * 1000 > UNIX_TIMESTAMP($now) * 1000 - 900000",
        "SELECT COUNT(*) FROM shipments WHERE seen + INTERVAL 10 MINUTE > $now",
        "SELECT COUNT(*) FROM shipments WHERE CONVERT_TZ(seen, 'UTC', 'Asia/Tokyo') > $now",
        "SELECT COUNT(*) FROM shipments WHERE DATE(seen) = DATE($now)",
        "SELECT COUNT(*) FROM shipments WHERE seen > $now - INTERVAL 5 MINUTE OR seen IS NULL",
        "SELECT COUNT(*) FROM shipments WHERE $window AND ('All' = 'All' OR status = 'All') AND status REGEXP '^(s1|s2)$'",
        "SELECT SUM(seen > $now - INTERVAL 5 MINUTE) FROM shipments",
        "SELECT IF(seen < $now - INTERVAL 1 HOUR, 'old', 'new'), AVG(celsius) FROM shipments GROUP BY 1",
        "SELECT COUNT_IF(TIMESTAMPDIFF(MINUTE, seen, $now) < 15), COUNT_IF(seen > $now) FROM shipments WHERE $window",
        "SELECT status, PERCENTILE(celsius, 0.95) FROM shipments WHERE $window GROUP BY 1",
        "SELECT id, COUNT(*) OVER () FROM shipments WHERE $window ORDER BY seen DESC, id LIMIT 5 OFFSET 5",
        "SELECT SUM(seen >= DATE($now)) / COUNT(*) FROM shipments",
        "SELECT $now AS time, status, COUNT(*) FROM shipments WHERE $window GROUP BY status",
        "SELECT $now AS time, status, COUNT(*) FROM shipments WHERE $window GROUP BY 1, 2",
        "SELECT UNIX_TIMESTAMP($now) AS time_sec, status, COUNT(*) FROM shipments GROUP BY 1, 2",
        "SELECT hub, TIMESTAMPDIFF(SECOND, MAX(seen), $now) FROM shipments GROUP BY 1 HAVING MAX(seen) < $now",
        "SELECT id, TIMESTAMPDIFF(SECOND, MAX(seen), $now) FROM shipments GROUP BY id",
        "SELECT TIMESTAMPDIFF(MINUTE, seen, $now), id, $now FROM shipments WHERE status = 's1' ORDER BY grams, id LIMIT 9",
        "SELECT CAST(CAST(UNIX_TIMESTAMP(seen) / (60) AS SIGNED) * 60 AS SIGNED), AVG(price) FROM shipments WHERE $window GROUP BY 1",
        "SELECT FLOOR(UNIX_TIMESTAMP(seen) / 60) * 60, 100.0 * SUM(status = 's1') / COUNT(*) FROM shipments WHERE $window GROUP BY 1",
        "SELECT DATE(DATE_SUB(seen, INTERVAL DAYOFWEEK(seen) - 1 DAY)), COUNT(DISTINCT customer) FROM shipments WHERE $window GROUP BY 1",
        "SELECT FLOOR(grams / 100) * 100, COUNT(*), AVG(grams) / 1000, SUM(grams * 0.001) FROM shipments WHERE $window GROUP BY 1",
        "SELECT MINUTE(seen), SUM(COUNT(*)) OVER (ORDER BY MINUTE(seen)) FROM shipments WHERE $window GROUP BY 1",
        "SELECT hub, PERCENTILE(grams, 0.95), MEDIAN(price), AVG(grams) FROM shipments WHERE $window GROUP BY 1",
        "SELECT PERCENTILE_APPROX(customer, 0.99), COUNT(*), COUNT(DISTINCT hub) FROM shipments WHERE $window",
        "SELECT MEDIAN(grams), COUNT(*) FROM shipments WHERE hub = 99",
        "SELECT APPROX_COUNT_DISTINCT(customer), STDDEV(hub) FROM shipments WHERE $window",
        "SELECT COUNT(*) / (SELECT COUNT(*) FROM shipments) FROM shipments WHERE $window",
        "SELECT 'recent', COUNT(*) FROM shipments WHERE $window UNION ALL SELECT 'all', COUNT(*) FROM shipments"
      })
  void refreshNeedsNoScan(String panel) {
    assertThat(countScansOfRefresh(panel)).isZero();
    assertThat(findEmbeddedTime(panel)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT SUM(grams > UNIX_TIMESTAMP($now)) FROM shipments",
        "SELECT AVG(UNIX_TIMESTAMP($now) - UNIX_TIMESTAMP(seen)) FROM shipments",
        "SELECT TIMESTAMPDIFF(HOUR, seen, $now), COUNT(*) FROM shipments GROUP BY 1",
        "SELECT COUNT(*) FROM shipments WHERE TIMESTAMPDIFF(MONTH, seen, $now) < 1",
        "SELECT id FROM shipments ORDER BY TIMESTAMPDIFF(MINUTE, seen, $now), id LIMIT 5"
      })
  void reportsATimeThatMakesEachRefreshAScan(String panel) {
    assertThat(countScansOfRefresh(panel)).isPositive();
    assertThat(findEmbeddedTime(panel)).isPresent();
  }

  /** COALESCE keeps the comparison from being rewritten. Half of the times are whole minutes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TIMESTAMPDIFF(MINUTE, seen, '2026-03-01 22:10:00')",
        "TIMESTAMPDIFF(MINUTE, '2026-03-01 22:10:00', seen)",
        "TIMESTAMPDIFF(DAY, DATE(seen), '2026-03-01 22:10:00')",
        "TIMESTAMPDIFF(WEEK, DATE '2026-02-22', seen)",
        "DATEDIFF('2026-03-02 01:00:00', seen)",
        "DATEDIFF(seen + INTERVAL 100 MINUTE, '2026-03-02')",
        "1772403000 - (grams + 1772402500)"
      })
  void rangeOfATimeDifferenceSelectsTheSameRows(String difference) {
    shipments.applyChange(List.of(), shipments.generateRows(1000));
    for (String operator : List.of("<", "<=", ">", ">=", "=", "<>")) {
      for (long count : new long[] {-2, -1, 0, 1, 2, 9_000_000, Long.MAX_VALUE, Long.MIN_VALUE}) {
        String sql =
            "SELECT id FROM shipments WHERE NOT ((%1$s %2$s %3$d) <=> (COALESCE(%1$s, %1$s) %2$s %3$d))"
                .formatted(difference, operator, count);
        assertThat(shipments.views.computeExpectedRows(catalog.planQuery(sql))).as(sql).isEmpty();
      }
    }
  }

  private int countScansOfRefresh(String panel) {
    checkRefresh(panel, 0);
    int scanCount = shipments.views.getScanCount();
    checkRefresh(panel, 1);
    return shipments.views.getScanCount() - scanCount;
  }

  private void checkRefresh(String panel, int refreshIndex) {
    shipments.applyChange(List.of(), shipments.generateRows(600));
    LogicalPlan plan = planRefresh(panel, refreshIndex);
    assertThat(shipments.views.runThroughViews(catalog.distributePlan(plan), 0))
        .isEqualTo(shipments.views.computeExpectedRows(plan));
  }

  private Optional<Expr.Constant> findEmbeddedTime(String panel) {
    return StageViews.analyze(
            ViewFixture.findStageRoot(catalog.distributePlan(planRefresh(panel, 0))),
            _ -> PlanNode.Values.getDefaultInstance())
        .findEmbeddedTime();
  }

  private LogicalPlan planRefresh(String panel, int refreshIndex) {
    return catalog.planQuery(
        panel
            .replace("$window", "seen BETWEEN $now - INTERVAL 1 HOUR AND $now")
            .replace("$now", "TIMESTAMP '2026-03-01 22:2%d:07'".formatted(1 + refreshIndex)));
  }
}
