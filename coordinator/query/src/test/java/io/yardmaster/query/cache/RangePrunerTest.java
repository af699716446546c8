package io.yardmaster.query.cache;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.createCall;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeDeltaSource;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.store.ResultCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each of 180 daily partitions has a row at its first and last second, as a Unix time. */
class RangePrunerTest {
  private static final int TIME = TestWarehouse.WEIGHT;
  private static final int DAY_COUNT = 180;
  private static final int BUCKET_COUNT = 2;
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long PANE_START = 1_800_000_000;
  private static final long LAST_NOON = getMidnight(DAY_COUNT - 1) + SECONDS_PER_DAY / 2 + 7;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events =
      warehouse.createTable(
          "events",
          List.of(TestWarehouse.DAY),
          TestWarehouse.createRanges(
              LongStream.range(1, DAY_COUNT).mapToObj(TestWarehouse::createKey).toList()),
          List.of(ID),
          BUCKET_COUNT);
  private ExecutorFixture fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS);

  @BeforeEach
  void loadRows() {
    for (long day = 0; day < DAY_COUNT; day++) {
      warehouse.loadRow(events, day, day, 1L, getMidnight(day));
      warehouse.loadRow(events, day, day + 1, 2L, getMidnight(day + 1) - 1);
    }
    warehouse.setRowCountStatistics(100_000);
  }

  @Test
  void slidingWindowNeitherScansNorCachesOtherPartitions() {
    buildRanges();
    int subscriptionCount = fixture.deltas.getSubscriptionCount();

    runQuery(createWindow(LAST_NOON + 3_600));
    runQuery(createWindow(LAST_NOON + 3_601));
    int scannedTabletCount = fixture.nodes.takeScannedTabletCount();

    assertThat(runQuery(createWindow(LAST_NOON + 3_602)))
        .contains("prunedPartitions=179 maintainedPartitions=1 ");
    assertThat(scannedTabletCount).as("one scan and two panes").isEqualTo(3 * BUCKET_COUNT);
    assertThat(fixture.deltas.getSubscriptionCount()).isEqualTo(subscriptionCount + 2);
    assertThat(subscriptionCount).isEqualTo(DAY_COUNT + 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"EXACT", "GAP"})
  void findsALateRowOutsideThePreviousRange(FakeDeltaSource.Mode mode) {
    buildRanges();
    fixture.deltas.setMode(mode);

    warehouse.loadRow(events, 3L, 1L, 5L, LAST_NOON - 1);

    assertThat(runQuery(createWindow(LAST_NOON))).contains("prunedPartitions=178 ");
  }

  @Test
  void sharesTheUnfilteredEntriesOfPartitionsInsideTheWindow() {
    buildRanges();
    runQuery(sumWeights(scanTable(events), HUB));
    runQuery(sumWeights(scanTable(events), HUB));
    LogicalPlan week =
        sumWeights(
            scanTable(events, compareColumn(TIME, "greater", LAST_NOON - 7 * SECONDS_PER_DAY)),
            HUB);

    assertThat(runQuery(week))
        .contains("prunedPartitions=172 maintainedPartitions=7 scannedPartitions=1 ");
  }

  @Test
  void nextPaneCoversBucketsThatAnImpliedEqualityPruned() {
    fixture =
        new ExecutorFixture(
            warehouse, Settings.DEFAULTS.with(ResultCache.VERIFIED_ROWS_PER_SECOND, "0"));
    Table readings = buildPanesOfOnlyHub();

    for (long endSecond = PANE_START - 930; endSecond < PANE_START + 900; endSecond += 900) {
      for (int run = 0; run < 4; run++) {
        runQuery(createPanel(readings, endSecond));
      }
      fixture.advanceClock(Duration.ofSeconds(30));
    }
  }

  @Test
  void verifierAcceptsEntriesBuiltUnderAnImpliedEquality() {
    Table readings = buildPanesOfOnlyHub();
    for (int run = 0; run < 4; run++) {
      runQuery(createPanel(readings, PANE_START - 1_830));
    }
    for (long hub = 2; hub < 10; hub++) {
      warehouse.loadRow(readings, 0L, hub, hub, PANE_START - 1_900);
    }
    runQuery(createPanel(readings, PANE_START - 1_830));

    fixture.advanceClock(Duration.ofMinutes(10));

    assertThat(fixture.alerts).isEmpty();
  }

  /** Builds panes while the range of HUB implies the equality that prunes, then adds other hubs. */
  private Table buildPanesOfOnlyHub() {
    Table readings =
        warehouse.createTable(
            "readings",
            List.of(TestWarehouse.DAY),
            TestWarehouse.createRanges(List.of(TestWarehouse.createKey(1L))),
            List.of(HUB),
            BUCKET_COUNT);
    warehouse.loadRow(readings, 0L, 1L, 1L, PANE_START);
    warehouse.loadRow(readings, 1L, 1L, 1L, PANE_START);
    warehouse.setRowCountStatistics(2_000_000);
    Expr isPositive = compareColumn(HUB, "greater", 0);
    for (int run = 0; run < 2; run++) {
      runQuery(sumWeights(scanTable(readings, isPositive)));
    }
    for (int run = 0; run < 4; run++) {
      runQuery(
          createPanel(readings, PANE_START - 1_830, isPositive, compareColumn(HUB, "equal", 1)));
    }
    fixture.advanceClock(Duration.ofSeconds(30));
    for (long hub = 2; hub < 10; hub++) {
      warehouse.loadRow(readings, 0L, hub, hub, PANE_START);
    }
    return readings;
  }

  /** The time is an expression, so that no range prunes by it. */
  private static LogicalPlan createPanel(Table table, long endSecond, Expr... conditions) {
    Expr time = createCall("multiply", Plans.createColumn(TIME), Plans.createConstant(1L));
    List<Expr> conjuncts = new ArrayList<>(List.of(conditions));
    conjuncts.add(createCall("greater_or_equal", time, Plans.createConstant(endSecond - 900)));
    conjuncts.add(createCall("less", time, Plans.createConstant(endSecond)));
    return sumWeights(scanTable(table, conjuncts.toArray(Expr[]::new)));
  }

  @Test
  void accountsForNull() {
    buildRanges();
    warehouse.loadRow(events, 3L, 1L, 5L, null);
    Expr isLate = compareColumn(TIME, "greater", LAST_NOON);
    Expr isNull = createCall("is_null", Plans.createColumn(TIME));

    assertThat(runQuery(scanTable(events, createCall("or", isLate, isNull))))
        .contains("prunedPartitions=178 ");
    for (int run = 0; run < 3; run++) {
      runQuery(sumWeights(scanTable(events, compareColumn(TIME, "less", getMidnight(5))), HUB));
    }
  }

  @Test
  void answersAWindowOutsideEveryPartition() {
    buildRanges();

    assertThat(runQuery(sumWeights(scanTable(events, compareColumn(TIME, "less", 0)))))
        .contains("prunedPartitions=179 ");
  }

  @Test
  void queriesThatReadFewRowsUseRangesButBuildNone() {
    Expr isLate = compareColumn(TIME, "greater", LAST_NOON);
    List<LogicalPlan> plans =
        List.of(
            scanTable(events, isLate, compareColumn(ID, "equal", DAY_COUNT)),
            new LogicalPlan.Sort(scanTable(events, isLate), List.of(), 0, OptionalLong.of(5)));
    for (int run = 0; run < 3; run++) {
      plans.forEach(plan -> assertThat(runQuery(plan)).doesNotContain("prunedPartitions"));
    }

    buildRanges();

    plans.forEach(plan -> assertThat(runQuery(plan)).contains("prunedPartitions=179 "));
  }

  @Test
  void explainDoesNotCallAPlanWithAnEmbeddedTimeIncremental() {
    Expr age = createCall("subtract", Plans.createConstant(LAST_NOON), Plans.createColumn(TIME));
    LogicalPlan plan =
        sumWeights(new LogicalPlan.Project(scanTable(events), Collections.nCopies(4, age)));

    assertThat(fixture.executor.explain(plan, warehouse.getImage()))
        .anyMatch(line -> line.contains("cache=perLiteral reason='the time " + LAST_NOON));
  }

  private void buildRanges() {
    runQuery(createWindow(LAST_NOON));
    runQuery(createWindow(LAST_NOON));
    fixture.nodes.takeExecuteRequests();
  }

  private LogicalPlan createWindow(long endSecond) {
    return sumWeights(
        scanTable(
            events,
            compareColumn(TIME, "greater_or_equal", endSecond - 900),
            compareColumn(TIME, "less", endSecond)),
        HUB);
  }

  /** Checks the rows of {@code plan}, and returns the text of EXPLAIN ANALYZE. */
  @CanIgnoreReturnValue
  private String runQuery(LogicalPlan plan) {
    QueryResult result = fixture.openResult(plan);
    assertThat(fixture.awaitRows(fixture.startReader(result)))
        .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    return String.join("\n", result.describeExecution());
  }

  private static long getMidnight(long day) {
    return (20_000 + day) * SECONDS_PER_DAY;
  }
}
