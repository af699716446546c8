package io.yardmaster.query.cache;

import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.createColumn;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static io.yardmaster.query.testing.TestWarehouse.WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeDeltaSource;
import io.yardmaster.query.testing.FakeStorageNodes;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.store.KeyedViewStore;
import io.yardmaster.resultcache.store.ResultCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyed views on a virtual clock: old images, slow builds, gaps, memory limits and costs. */
class KeyedViewTest {
  private static final long NOW_SECOND = 1_800_000_000;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createDailyTable("events");
  private final Table shipments = warehouse.createUnpartitionedTable("shipments", 3);
  private final SplittableRandom random = new SplittableRandom(1);
  private ExecutorFixture fixture;

  @BeforeEach
  void loadTables() {
    warehouse.loadRandomRows(events, 200, random);
    warehouse.loadRandomRows(shipments, 30, random);
    startExecutor("64MiB");
  }

  @Test
  void answersAtEveryImageWithoutAScan() {
    startExecutor(Settings.DEFAULTS.with(ResultCache.VERIFIED_ROWS_PER_SECOND, "0"), "64MiB");
    List<LogicalPlan> plans =
        List.of(createJoin(Kind.INNER), createJoin(Kind.LEFT), createJoin(Kind.ANTI));
    plans.forEach(this::buildView);
    List<MetadataImage> images = new ArrayList<>();
    var _ = fixture.nodes.takeScannedTabletCount();

    for (int step = 0; step < 20; step++) {
      warehouse.loadRandomRows(random.nextBoolean() ? events : shipments, 5, random);
      images.add(warehouse.getImage());
      for (LogicalPlan plan : plans) {
        assertThat(runQuery(plan, images.get(random.nextInt(images.size())))).isTrue();
      }
      fixture.advanceClock(Duration.ofSeconds(random.nextInt(3)));
    }

    assertThat(fixture.nodes.takeScannedTabletCount()).isZero();
  }

  /** A view of the first 5 rows keeps 74, so it could answer until 69 have left. */
  @Test
  void refillsTopRowsBeforeTheyAreUsedUp() {
    Table orders = warehouse.createUnpartitionedTable("orders", 2);
    Table deliveries = warehouse.createUnpartitionedTable("deliveries", 2);
    for (long id = 0; id < 200; id++) {
      warehouse.loadRow(orders, 1L, id, 0L, 0L);
      warehouse.loadRow(deliveries, 1L, 1_000 + id, 0L, 0L);
    }
    PlanNode.Join.Key key =
        PlanNode.Join.Key.newBuilder().setLeftColumn(ID).setRightColumn(ID).build();
    LogicalPlan plan =
        new LogicalPlan.Sort(
            new LogicalPlan.Join(
                Kind.ANTI, scanTable(orders), scanTable(deliveries), List.of(key), null, 200),
            List.of(PlanNode.Sort.Key.newBuilder().setColumn(ID).build()),
            /* offset= */ 0,
            OptionalLong.of(5));
    buildView(plan);
    double buildCount = countBuilds();

    for (long id = 0; id < 150; id++) {
      warehouse.loadRow(deliveries, 1L, id, 0L, 0L);
      fixture.advanceClock(Duration.ofSeconds(1));

      assertThat(runQuery(plan, warehouse.getImage())).isTrue();
      if (id == 40 || id == 60) {
        assertThat(countBuilds() - buildCount).isEqualTo(id == 40 ? 0 : 1);
      }
    }
  }

  @Test
  void answersTheQueriesThatWaitForABuildAtTheirOwnImages() {
    LogicalPlan plan = createJoin(Kind.INNER);
    var _ = runQuery(plan, warehouse.getImage());
    fixture.nodes.setBehaviorOfAll(FakeStorageNodes.Behavior.SLOW);
    List<CompletableFuture<List<String>>> answers = new ArrayList<>();
    List<List<String>> expectedAnswers = new ArrayList<>();

    for (int count = 0; count < 4; count++) {
      answers.add(fixture.startReader(fixture.openResult(plan)));
      expectedAnswers.add(warehouse.computeExpectedRows(plan, warehouse.getImage()));
      warehouse.loadRandomRows(events, 5, random);
      warehouse.loadRandomRows(shipments, 2, random);
    }

    assertThat(answers.stream().map(fixture::awaitRows)).isEqualTo(expectedAnswers);
    assertThat(fixture.getCount("yardmaster.query.result_cache.requests", "result", "hit"))
        .isGreaterThanOrEqualTo(4);
  }

  /** Few hubs have no index, so a change of one builds the outer views again from memory. */
  @ParameterizedTest
  @ValueSource(longs = {1, 5_000})
  void followsAChangingDimension(long rowCountOfFacts) {
    warehouse.setRowCountStatistics(rowCountOfFacts + 100);
    Table hubs = warehouse.createUnpartitionedTable("hubs", 1);
    warehouse.loadRow(hubs, 1L, 0L, 0L, 0L);
    LogicalPlan facts = createJoin(Kind.INNER).getInputs().getFirst();
    PlanNode.Join.Key key =
        PlanNode.Join.Key.newBuilder().setLeftColumn(HUB).setRightColumn(ID).build();
    LogicalPlan plan =
        sumWeights(
            new LogicalPlan.Join(Kind.LEFT, facts, scanTable(hubs), List.of(key), null, 100),
            facts.types().size() + HUB);
    buildView(plan);
    double buildCount = countBuilds();

    for (long hub = 1; hub <= 3; hub++) {
      warehouse.loadRow(hubs, 1L, hub, hub, 0L);
      warehouse.loadRandomRows(events, 5, random);
      assertThat(runQuery(plan, warehouse.getImage())).isTrue();
    }

    assertThat(countBuilds() - buildCount).isEqualTo(rowCountOfFacts == 1 ? 0 : 3);
  }

  /** No row of the events has the NULL hub that the left join adds. */
  @Test
  void followsTheNullKeyOfADimensionAboveALeftJoin() {
    Table hubs = warehouse.createUnpartitionedTable("hubs", 1);
    warehouse.loadRow(hubs, 1L, 0L, 0L, 0L);
    LogicalPlan facts = createJoin(Kind.LEFT).getInputs().getFirst();
    PlanNode.Join.Key key =
        PlanNode.Join.Key.newBuilder()
            .setLeftColumn(TestWarehouse.getColumns().size() + HUB)
            .setRightColumn(ID)
            .setNullSafe(true)
            .build();
    LogicalPlan plan =
        sumWeights(
            new LogicalPlan.Join(Kind.LEFT, facts, scanTable(hubs), List.of(key), null, 100),
            facts.types().size() + HUB);
    buildView(plan);

    warehouse.loadRow(hubs, 1L, null, 7L, 0L);

    assertThat(runQuery(plan, warehouse.getImage())).isTrue();
  }

  @Test
  void dropsTheCacheAndRaisesAnAlertOnlyIfAViewDiffersFromAScan() {
    LogicalPlan plan = createJoin(Kind.INNER);
    buildView(plan);
    warehouse.loadRandomRows(shipments, 20, random);
    fixture.advanceClock(Duration.ofSeconds(20));
    assertThat(fixture.getCount("yardmaster.query.result_cache.verifications", "result", "equal"))
        .isPositive();
    assertThat(fixture.alerts).isEmpty();

    fixture.deltas.setMode(FakeDeltaSource.Mode.LOSE_ROWS);
    warehouse.loadRandomRows(shipments, 20, random);
    fixture.advanceClock(Duration.ofSeconds(20));

    assertThat(fixture.alerts).singleElement().asString().contains("differed from a scan");
    assertNothingIsRetained();
  }

  @Test
  void reservesALargeAnswerUntilItsQueryIsClosed() {
    for (long weight = 0; weight < 6_000; weight++) {
      warehouse.loadRow(events, 1L, 100 + weight, 0L, weight);
    }
    LogicalPlan plan = sumWeights(createJoin(Kind.LEFT).getInputs().getFirst(), WEIGHT);
    buildView(plan);
    LogicalPlan firstRow = new LogicalPlan.Sort(plan, List.of(), 0, OptionalLong.of(1));

    try (QueryResult result = fixture.openResult(firstRow)) {
      assertThat(result.nextBatch()).isNotNull();
      assertThat(fixture.admission.getMemory(MemoryShare.QUERIES).getUsedAmount())
          .isGreaterThan(6_000L * 2 * Long.BYTES);
    }

    fixture.assertNothingLeaked();
  }

  @Test
  void scansAfterAGapAndThenBuildsAgain() {
    LogicalPlan plan = createJoin(Kind.INNER);
    buildView(plan);
    fixture.deltas.setMode(FakeDeltaSource.Mode.GAP);
    warehouse.loadRandomRows(events, 20, random);

    assertThat(runQuery(plan, warehouse.getImage())).isFalse();

    fixture.deltas.setMode(FakeDeltaSource.Mode.EXACT);
    buildView(plan);
  }

  @Test
  void scansWhileTheDeltasAreStalled() {
    LogicalPlan plan = createJoin(Kind.INNER);
    buildView(plan);
    fixture.deltas.setMode(FakeDeltaSource.Mode.STALLED);
    warehouse.loadRandomRows(events, 20, random);

    assertThat(runQuery(plan, warehouse.getImage())).isFalse();
  }

  @Test
  void dropsAViewWhoseMaintenanceCostsMoreThanItSaves() {
    buildView(createJoin(Kind.INNER));
    fixture.deltas.setReadTimePerVersion(Duration.ofSeconds(5));
    warehouse.loadRandomRows(shipments, 1, random);

    fixture.advanceClock(Duration.ofMinutes(2));

    assertNothingIsRetained();
  }

  @Test
  void releasesAnIdleView() {
    buildView(createJoin(Kind.INNER));
    assertThat(getKeyedBytes()).isPositive();

    fixture.advanceClock(Duration.ofMinutes(18));

    assertNothingIsRetained();
    fixture.assertNothingLeaked();
  }

  @Test
  void keepsAViewThatWasUsedAfterItsTableMoved() {
    moveAllTables();
    fixture.advanceClock(Duration.ofSeconds(1));
    buildView(createJoin(Kind.INNER));

    fixture.advanceClock(Duration.ofMinutes(2));

    assertThat(getKeyedBytes()).isPositive();
    assertThat(runQuery(createJoin(Kind.INNER), warehouse.getImage())).isTrue();
  }

  @Test
  void releasesAViewWhoseTableHasMoved() {
    buildView(createJoin(Kind.INNER));
    fixture.advanceClock(Duration.ofMinutes(2));
    assertThat(getKeyedBytes()).isPositive();

    moveAllTables();
    fixture.advanceClock(Duration.ofMinutes(2));

    assertNothingIsRetained();
  }

  @Test
  void scansIfTheRowsDoNotFit() {
    startExecutor("16KiB");
    LogicalPlan plan = createJoin(Kind.INNER);

    for (int run = 0; run < 5; run++) {
      assertThat(runQuery(plan, warehouse.getImage())).isFalse();
      assertThat(getKeyedBytes()).isLessThan(16 << 10);
      fixture.advanceClock(Duration.ofSeconds(10));
    }

    assertThat(fixture.executor.explain(plan, warehouse.getImage()))
        .anyMatch(line -> line.contains("cache=costly reason='its last 5 runs"));
    warehouse.setRowCountStatistics(1_000_000);
    assertThat(fixture.executor.explain(plan, warehouse.getImage()))
        .contains(
            "KeyedView cache=none reason='the rows of [events.id, shipments.id] do not fit the cache'");
  }

  /** A row that a tie has chosen must be the one that is removed when a later row arrives. */
  @Test
  void retractsTheRowThatWonATie() {
    Table scans = warehouse.createDailyTable("scans");
    LogicalPlan plan = countLatestRows(scans, NOW_SECOND - 1000);
    for (long day = 0; day < 8; day++) {
      warehouse.loadRow(scans, day, 100L, 0L, NOW_SECOND);
    }
    buildView(plan);
    for (int step = 0; step < 40; step++) {
      warehouse.loadRow(
          scans, random.nextLong(8), random.nextLong(4), random.nextLong(9), NOW_SECOND);
      assertThat(fixture.runQuery(plan)).isNotEmpty();
      fixture.advanceClock(Duration.ofSeconds(1));
    }

    for (long id = 0; id < 4; id++) {
      warehouse.loadRow(scans, 1L, id, 9L, NOW_SECOND + 1);
    }

    assertThat(runQuery(plan, warehouse.getImage())).isTrue();
  }

  @Test
  void slidesALowerBoundIntoTheNextPaneWithoutAScan() {
    Table scans = warehouse.createUnpartitionedTable("scans", 2);
    for (long id = 0; id < 100; id++) {
      warehouse.loadRow(scans, 1L, id % 40, id % 3, NOW_SECOND + 41 * id);
    }
    buildView(countLatestRows(scans, NOW_SECOND + 1));

    for (long second = 2; second < 3_600; second += 300) {
      assertThat(runQuery(countLatestRows(scans, NOW_SECOND + second), warehouse.getImage()))
          .as("second=%d", second)
          .isTrue();
      fixture.advanceClock(Duration.ofMinutes(5));
    }
  }

  @Test
  void explainsWhyASlidingCountForEachKeyIsScanned() {
    LogicalPlan counts =
        sumWeights(
            scanTable(
                events,
                createCall(
                    "greater", createColumn(WEIGHT), new Expr.Constant(Types.BIGINT, NOW_SECOND))),
            ID);
    LogicalPlan plan = new LogicalPlan.Aggregate(counts, List.of(1), List.of(createCount()), 10);

    assertThat(fixture.executor.explain(plan, warehouse.getImage()))
        .anyMatch(line -> line.startsWith("KeyedView cache=none reason='the time 1800000000 "));
  }

  private void startExecutor(String cacheBytes) {
    startExecutor(Settings.DEFAULTS, cacheBytes);
  }

  private void startExecutor(Settings settings, String cacheBytes) {
    fixture =
        new ExecutorFixture(
            warehouse,
            settings
                .with(AdmissionSettings.RESULT_CACHE_BYTES, cacheBytes)
                .with(KeyedViewStore.MIN_ROW_COUNT, "0"));
  }

  private LogicalPlan createJoin(Kind kind) {
    PlanNode.Join.Key key =
        PlanNode.Join.Key.newBuilder().setLeftColumn(ID).setRightColumn(ID).build();
    return sumWeights(
        new LogicalPlan.Join(
            kind,
            scanTable(events),
            scanTable(shipments, compareColumn(HUB, "greater", 3)),
            List.of(key),
            null,
            100),
        HUB);
  }

  /** Counts the ids by the hub of their latest row, where the weight is the time. */
  private static LogicalPlan countLatestRows(Table table, long startSecond) {
    AggregateCall latestHub =
        new AggregateCall(
            AggregateCall.Kind.MAX_BY, List.of(HUB, WEIGHT), false, List.of(), Types.BIGINT);
    LogicalPlan rows =
        scanTable(
            table,
            createCall(
                "greater_or_equal",
                createColumn(WEIGHT),
                new Expr.Constant(Types.BIGINT, startSecond)));
    return new LogicalPlan.Aggregate(
        new LogicalPlan.Aggregate(rows, List.of(ID), List.of(latestHub), 100),
        List.of(1),
        List.of(createCount()),
        10);
  }

  private static AggregateCall createCount() {
    return new AggregateCall(AggregateCall.Kind.COUNT, List.of(), false, List.of(), Types.BIGINT);
  }

  private void moveAllTables() {
    warehouse
        .getImage()
        .partitions()
        .values()
        .forEach(partition -> fixture.moveTable(partition.tableId()));
  }

  private void buildView(LogicalPlan plan) {
    assertThat(IntStream.range(0, 5).anyMatch(_ -> runQuery(plan, warehouse.getImage()))).isTrue();
  }

  /** Checks the answer, and returns whether a keyed view gave it. */
  private boolean runQuery(LogicalPlan plan, MetadataImage image) {
    QueryResult result = fixture.executor.execute(plan, image, ExecutorFixture.OPTIONS);
    assertThat(fixture.awaitRows(fixture.startReader(result)))
        .isEqualTo(warehouse.computeExpectedRows(plan, image));
    return result.describeExecution().toString().contains("source=maintained");
  }

  private double countBuilds() {
    return fixture.getCount("yardmaster.query.result_cache.builds", "result", "scanned");
  }

  private double getKeyedBytes() {
    return fixture.meterRegistry.get("yardmaster.query.result_cache.keyed_bytes").gauge().value();
  }

  private void assertNothingIsRetained() {
    assertThat(getKeyedBytes()).isZero();
    assertThat(fixture.deltas.getSubscriptionCount()).isZero();
  }
}
