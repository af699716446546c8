package io.yardmaster.query.cache;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.joinOnHub;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static io.yardmaster.query.testing.TestWarehouse.WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.Gauge;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeDeltaSource;
import io.yardmaster.query.testing.FakeStorageNodes.Behavior;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.store.ResultCache;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResultCacheTest {
  private static final int BUCKET_COUNT = 6;
  private static final int TABLET_COUNT = 8 * BUCKET_COUNT;
  private static final String METRIC_PREFIX = "yardmaster.query.result_cache.";

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createDailyTable("events");
  private final LogicalPlan dashboard = sumWeights(scanTable(events), HUB);
  private final LogicalPlan unmaintainedPlan = scanTable(events, compareColumn(HUB, "equal", 1));
  private ExecutorFixture fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS);
  private final Random random = new Random(1);

  @BeforeEach
  void loadRows() {
    warehouse.loadRandomRows(events, 300, random);
  }

  @Test
  void buildsAPlanOnceItRecursAndThenAdvancesItWithoutScans() {
    makePartitionsLarge();
    assertThat(runRepeatedly(dashboard, 3)).containsExactly(TABLET_COUNT, TABLET_COUNT, 0);

    warehouse.loadRandomRows(events, 30, random);
    warehouse.loadRandomRows(events, 30, random);

    assertThat(runAndCountScannedTablets(dashboard)).isZero();
  }

  @Test
  void scansSmallPartitionsInsteadOfWaitingForTheirBuild() {
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    assertThat(runRepeatedly(dashboard, 3)).containsExactly(TABLET_COUNT, 2 * TABLET_COUNT, 0);
  }

  @Test
  void rescansOnlyTheChangedPartitionOfAnUnmaintainedPlan() {
    assertThat(runRepeatedly(unmaintainedPlan, 3)).containsExactly(TABLET_COUNT, TABLET_COUNT, 0);

    warehouse.loadRandomRows(events, 1, random);

    assertThat(runRepeatedly(unmaintainedPlan, 2)).containsExactly(BUCKET_COUNT, 0);
  }

  @Test
  void scansIfTheAnswerFromEntriesExceedsTheMemoryOfTheQuery() {
    warehouse.loadRandomRows(events, 20_000, random);
    LogicalPlan plan = sumWeights(scanTable(events, compareColumn(WEIGHT, "not_equal", 1)), ID);
    makePartitionsLarge();
    assertThat(runRepeatedly(plan, 3)).endsWith(0);
    QueryOptions options = new QueryOptions("analyst", Duration.ofMinutes(1), true, 60_000);

    List<String> rows =
        fixture.awaitRows(
            fixture.startReader(fixture.executor.execute(plan, warehouse.getImage(), options)));

    assertThat(rows).isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(TABLET_COUNT);
  }

  @Test
  void countsDistinctValuesWhoseDictionariesTogetherExceedTheMemoryOfTheQuery() {
    for (long index = 0; index < 16_000; index++) {
      warehouse.loadRow(events, index % 8, index, 0L, index / 8);
    }
    AggregateCall count =
        Plans.createAggregateCall(AggregateCall.Kind.COUNT, /* distinct= */ true, WEIGHT);
    LogicalPlan plan = new LogicalPlan.Aggregate(scanTable(events), List.of(), List.of(count), 1);
    makePartitionsLarge();
    assertThat(runRepeatedly(plan, 3)).endsWith(0);

    List<String> rows = runWithMemoryLimit(plan, 1_000_000);

    assertThat(rows).isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
  }

  @Test
  void rebuildsOnlyThePartitionWithAGap() {
    makePartitionsLarge();
    runRepeatedly(dashboard, 2);
    warehouse.loadRandomRows(events, 1, random);

    fixture.deltas.setMode(FakeDeltaSource.Mode.GAP);
    assertThat(runAndCountScannedTablets(dashboard)).isEqualTo(BUCKET_COUNT);

    fixture.deltas.setMode(FakeDeltaSource.Mode.EXACT);
    warehouse.loadRandomRows(events, 100, random);
    assertThat(runAndCountScannedTablets(dashboard)).isZero();
  }

  @Test
  void sharesEntriesBetweenDateRanges() {
    runRepeatedly(
        sumWeights(
            scanTable(events, compareColumn(DAY, "greater", 2), compareColumn(DAY, "less", 6)),
            HUB),
        2);

    LogicalPlan shiftedRange =
        sumWeights(
            scanTable(
                events,
                compareColumn(DAY, "greater_or_equal", 4),
                compareColumn(DAY, "less_or_equal", 5)),
            HUB);

    assertThat(runAndCountScannedTablets(shiftedRange)).isZero();
  }

  @Test
  void answersOlderImagesAtTheirOwnVersions() {
    MetadataImage beforeBuild = warehouse.getImage();
    warehouse.loadRandomRows(events, 50, random);
    runRepeatedly(dashboard, 2);
    warehouse.loadRandomRows(events, 50, random);
    MetadataImage skippedByEntry = warehouse.getImage();
    warehouse.loadRandomRows(events, 50, random);
    runAndCountScannedTablets(dashboard);

    assertThat(runAndCountScannedTablets(dashboard, skippedByEntry)).isZero();
    assertThat(runAndCountScannedTablets(dashboard, beforeBuild)).isZero();
    fixture.deltas.setMode(FakeDeltaSource.Mode.GAP);
    assertThat(runAndCountScannedTablets(dashboard, beforeBuild)).isPositive();
    assertThat(runAndCountScannedTablets(dashboard)).isZero();
  }

  @Test
  void keepsTheFactsOfAJoinWhenTheDimensionTableChanges() {
    Table hubs = warehouse.createUnpartitionedTable("hubs", 1);
    warehouse.loadRandomRows(hubs, 20, random);
    LogicalPlan plan = sumWeights(joinOnHub(scanTable(events), scanTable(hubs)), 4 + HUB);
    runRepeatedly(plan, 2);

    warehouse.loadRandomRows(hubs, 20, random);

    assertThat(runAndCountScannedTablets(plan)).isEqualTo(1);
  }

  @Test
  void sharesOneBuildBetweenVersionsEvenIfItsQueryIsCancelled() {
    makePartitionsLarge();
    runAndCountScannedTablets(dashboard);
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);
    QueryResult first = fixture.openResult(dashboard);
    CompletableFuture<List<String>> cancelledRows = fixture.startReader(first);
    warehouse.loadRandomRows(events, 50, random);
    CompletableFuture<List<String>> laterRows = fixture.startReader(fixture.openResult(dashboard));

    first.cancel();

    assertCancelled(cancelledRows);
    assertThat(fixture.awaitRows(laterRows))
        .isEqualTo(warehouse.computeExpectedRows(dashboard, warehouse.getImage()));
    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(TABLET_COUNT);
    fixture.assertNothingLeaked();
  }

  @Test
  void limitsTheFragmentsThatBuildsRunAtOnce() {
    makePartitionsLarge();
    restartExecutor(AdmissionSettings.CACHE_BUILD_CONCURRENCY, "4");
    runAndCountScannedTablets(dashboard);
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    CompletableFuture<List<String>> rows = fixture.startReader(fixture.openResult(dashboard));

    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(4);
    assertThat(fixture.awaitRows(rows))
        .isEqualTo(warehouse.computeExpectedRows(dashboard, warehouse.getImage()));
  }

  @Test
  void buildsFirstWhatAnswersMostQueriesForEachScannedRow() {
    Table hubs = warehouse.createUnpartitionedTable("hubs", 1);
    LogicalPlan smallPanel = sumWeights(scanTable(hubs), HUB);
    makePartitionsLarge();
    restartExecutor(AdmissionSettings.CACHE_BUILD_CONCURRENCY, "1");
    runAndCountScannedTablets(dashboard);
    runAndCountScannedTablets(smallPanel);
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    CompletableFuture<List<String>> earlierRows =
        fixture.startReader(fixture.openResult(dashboard));

    // One step of the earlier build precedes it, and the next starts when it ends.
    assertThat(runAndCountScannedTablets(smallPanel)).isEqualTo(3);
    assertThat(fixture.awaitRows(earlierRows))
        .isEqualTo(warehouse.computeExpectedRows(dashboard, warehouse.getImage()));
    fixture.assertNothingLeaked();
  }

  @Test
  void streamsTheRowsOfABuildIfNodesLackTheMemoryToGroupThem() {
    makePartitionsLarge();
    runAndCountScannedTablets(dashboard);
    fixture.nodes.setMemoryLimitCondition(
        request ->
            request.getExecuteFragment().getPlan().getNodesList().stream()
                .anyMatch(PlanNode::hasAggregate));

    assertThat(runRepeatedly(dashboard, 2)).last().isEqualTo(0);
    fixture.assertNothingLeaked();
  }

  @Test
  void buildsAgainAtOnceAfterTheNodesWereUnreachable() {
    makePartitionsLarge();
    runAndCountScannedTablets(dashboard);
    fixture.nodes.setBehaviorOfAll(Behavior.UNREACHABLE);
    assertThatThrownBy(() -> fixture.runQuery(dashboard))
        .hasFieldOrPropertyWithValue("code", ErrorCode.REPLICA_UNAVAILABLE);
    fixture.nodes.setBehaviorOfAll(Behavior.HEALTHY);
    runAndCountScannedTablets(dashboard);

    warehouse.loadRandomRows(events, 50, random);

    assertThat(runAndCountScannedTablets(dashboard)).isZero();
  }

  @Test
  void repeatsAFailedBuildAtTheNewestVersion() {
    makePartitionsLarge();
    runAndCountScannedTablets(dashboard);
    MetadataImage oldImage = warehouse.getImage();
    long oldVersion = oldImage.partitions().firstEntry().getValue().visibleVersion();
    warehouse.loadRandomRows(events, 200, random);
    fixture.nodes.setCrashCondition(
        request ->
            request.getExecuteFragment().getPlan().getScanReplicas(0).getVersions(0) == oldVersion);

    runAndCountScannedTablets(dashboard, oldImage);

    assertThat(fixture.getCount(METRIC_PREFIX + "builds", "result", "failed")).isPositive();
    assertThat(runAndCountScannedTablets(dashboard)).isZero();
  }

  @Test
  void scansIfTheQueueRejectsItsBuilds() {
    makePartitionsLarge();
    restartExecutor(AdmissionSettings.MAX_QUEUE_LENGTH, "1");
    runAndCountScannedTablets(dashboard);
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    runAndCountScannedTablets(dashboard);

    assertThat(fixture.getCount(METRIC_PREFIX + "builds", "result", "failed")).isPositive();
    fixture.assertNothingLeaked();
  }

  @Test
  void sharesTheScanOfAnUnmaintainedPlanUntilItsQueryIsCancelled() {
    runAndCountScannedTablets(unmaintainedPlan);
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);
    QueryResult scanning = fixture.openResult(unmaintainedPlan);
    CompletableFuture<List<String>> cancelledRows = fixture.startReader(scanning);
    CompletableFuture<List<String>> waitingRows =
        fixture.startReader(fixture.openResult(unmaintainedPlan));
    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(TABLET_COUNT);

    scanning.cancel();

    assertCancelled(cancelledRows);
    assertThat(fixture.awaitRows(waitingRows))
        .isEqualTo(warehouse.computeExpectedRows(unmaintainedPlan, warehouse.getImage()));
    fixture.assertNothingLeaked();
  }

  @Test
  void streamsAnOversizedResultAndDoesNotTryToCacheItAgain() {
    Table wide = warehouse.createUnpartitionedTable("wide", BUCKET_COUNT);
    warehouse.loadRandomRows(wide, 300, random);
    LogicalPlan plan =
        new LogicalPlan.Join(
            PlanNode.Join.Kind.INNER, scanTable(wide), scanTable(events), List.of(), null, 1);

    runRepeatedly(plan, 2); // The plan recurs once its broadcast rows come from the cache.

    assertThat(runRepeatedly(plan, 2)).containsExactly(2 * BUCKET_COUNT, BUCKET_COUNT);
    fixture.assertNothingLeaked();
  }

  @Test
  void cachesANarrowDateRangeAfterAWideOneWithALargeResult() {
    LogicalPlan firstDays = scanTable(events, compareColumn(DAY, "less", 3));
    UnaryOperator<LogicalPlan> panel =
        days -> new LogicalPlan.Join(PlanNode.Join.Kind.INNER, days, firstDays, List.of(), null, 1);
    LogicalPlan oneDay =
        scanTable(events, compareColumn(DAY, "greater", 3), compareColumn(DAY, "less", 5));
    runRepeatedly(panel.apply(scanTable(events)), 3);

    assertThat(runRepeatedly(panel.apply(oneDay), 3)).endsWith(0);
  }

  @Test
  void servesEveryValueOfARecurringFilterFromOneScan() {
    makePartitionsLarge();
    LongFunction<LogicalPlan> panel =
        hub -> sumWeights(scanTable(events, compareColumn(HUB, "equal", hub)), DAY);

    assertThat(LongStream.of(1, 2, 3, 99).mapToObj(panel).map(this::runAndCountScannedTablets))
        .containsExactly(TABLET_COUNT, TABLET_COUNT, 0, 0);
  }

  @Test
  void buildsTheNextPaneOfASlidingWindowInAdvance() {
    Table readings = warehouse.createUnpartitionedTable("readings", 1);
    warehouse.loadRandomRows(readings, 100, random);
    makePartitionsLarge();
    restartExecutor(ResultCache.VERIFIED_ROWS_PER_SECOND, "0");
    // The rows with a weight of 1 are at the start of a pane.
    long paneStartSecond = 1_800_000_000;
    Expr time =
        Plans.createCall(
            "multiply",
            Plans.createColumn(TestWarehouse.WEIGHT),
            Plans.createConstant(paneStartSecond));
    LongFunction<LogicalPlan> panel =
        endSecond ->
            sumWeights(
                scanTable(
                    readings,
                    Plans.createCall(
                        "greater_or_equal", time, Plans.createConstant(endSecond - 900)),
                    Plans.createCall("less", time, Plans.createConstant(endSecond))),
                HUB);
    runRepeatedly(panel.apply(paneStartSecond - 30), 4);

    fixture.advanceClock(Duration.ofMinutes(1));

    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(1);
    assertThat(runAndCountScannedTablets(panel.apply(paneStartSecond + 30))).isZero();
  }

  @Test
  void maintainsOneFilterValueIfRowsOfOthersOverflow() {
    makePartitionsLarge();
    Expr product =
        Plans.createCall("multiply", Plans.createColumn(HUB), Plans.createConstant(Long.MAX_VALUE));
    LogicalPlan rows =
        new LogicalPlan.Project(
            scanTable(events, compareColumn(HUB, "equal", 1)), List.of(product));
    LogicalPlan plan = new LogicalPlan.Aggregate(rows, List.of(0), List.of(), 1);
    runRepeatedly(plan, 3);

    warehouse.loadRandomRows(events, 50, random);

    assertThat(runAndCountScannedTablets(plan)).isZero();
  }

  @Test
  void answersADistinctCountIfOnlyTheSumOfOnePartitionOverflows() {
    makePartitionsLarge();
    Expr day = Plans.createColumn(DAY);
    Expr sign =
        Plans.createCall("subtract", Plans.createConstant(7L), Plans.createCall("add", day, day));
    LogicalPlan rows =
        new LogicalPlan.Project(
            scanTable(events, compareColumn(DAY, "greater", 2), compareColumn(DAY, "less", 5)),
            List.of(
                Plans.createColumn(HUB),
                Plans.createCall("multiply", sign, Plans.createConstant(Long.MAX_VALUE / 10))));
    LogicalPlan plan =
        new LogicalPlan.Aggregate(
            rows,
            List.of(),
            List.of(
                Plans.createAggregateCall(AggregateCall.Kind.COUNT, true, 0),
                Plans.createAggregateCall(AggregateCall.Kind.SUM, false, 1)),
            1);

    assertThat(runRepeatedly(plan, 3)).last().isEqualTo(0);
  }

  @Test
  void keepsTheEntriesThatSaveMostWhenTheMemoryIsFull() {
    makePartitionsLarge();
    Table small = warehouse.createUnpartitionedTable("small", 1);
    warehouse.loadRandomRows(small, 50, random);
    restartExecutor(AdmissionSettings.RESULT_CACHE_BYTES, "256KiB");
    runRepeatedly(dashboard, 2);

    for (int bound = 0; bound < 150; bound++) {
      runRepeatedly(scanTable(small, compareColumn(TestWarehouse.WEIGHT, "less", bound)), 2);
    }

    assertThat(fixture.getCount(METRIC_PREFIX + "evictions")).isPositive();
    assertThat(runAndCountScannedTablets(dashboard)).isZero();
  }

  @Test
  void countsSupersededStatesUntilTheyAreDropped() {
    LogicalPlan plan = sumWeights(scanTable(events), ID, HUB);
    warehouse.loadRandomRows(events, 20_000, random);
    runRepeatedly(plan, 3);
    Gauge cacheBytes = fixture.meterRegistry.get(METRIC_PREFIX + "bytes").gauge();

    // Each of these loads changes enough groups to rewrite the states.
    for (int load = 0; load < 10; load++) {
      warehouse.loadRandomRows(events, 1_000, random);
      assertThat(runAndCountScannedTablets(plan)).isZero();
    }
    double bytesWithSupersededStates = cacheBytes.value();
    fixture.advanceClock(Duration.ofSeconds(30));

    assertThat(bytesWithSupersededStates).isGreaterThan(2 * cacheBytes.value());
  }

  @Test
  void reservesNoMemoryOfEntriesForARunningBuild() {
    makePartitionsLarge();
    runAndCountScannedTablets(dashboard);
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);
    CompletableFuture<List<String>> rows = fixture.startReader(fixture.openResult(dashboard));
    Gauge cacheBytes = fixture.meterRegistry.get(METRIC_PREFIX + "bytes").gauge();
    double bytesBeforeFirstStep = cacheBytes.value();

    fixture.advanceClock(Duration.ofMillis(150));

    assertThat(fixture.getCount(METRIC_PREFIX + "build_rows", "result", "merged")).isPositive();
    assertThat(cacheBytes.value()).isEqualTo(bytesBeforeFirstStep);
    fixture.awaitRows(rows);
  }

  @Test
  void releasesTheMemoryAndSubscriptionsOfIdleEntries() {
    runRepeatedly(dashboard, 2);
    assertThat(fixture.deltas.getSubscriptionCount()).isPositive();

    fixture.advanceClock(Duration.ofMinutes(61));

    assertThat(fixture.deltas.getSubscriptionCount()).isZero();
    assertThat(fixture.meterRegistry.get(METRIC_PREFIX + "bytes").gauge().value()).isZero();
  }

  @Test
  void keepsAnEntryThatWasUsedAfterItsTableMoved() {
    runRepeatedly(dashboard, 2);
    fixture.moveTable(events.id());
    fixture.advanceClock(Duration.ofSeconds(1));
    runRepeatedly(dashboard, 1);

    fixture.advanceClock(Duration.ofSeconds(30));

    assertThat(fixture.deltas.getSubscriptionCount()).isPositive();
  }

  @Test
  void releasesTheIdleEntriesOfATableThatHasMoved() {
    runRepeatedly(dashboard, 2);
    fixture.advanceClock(Duration.ofSeconds(30));
    assertThat(fixture.deltas.getSubscriptionCount()).isPositive();
    runRepeatedly(dashboard, 1);

    fixture.moveTable(events.id());
    fixture.advanceClock(Duration.ofSeconds(10));
    assertThat(fixture.deltas.getSubscriptionCount()).isPositive();
    fixture.advanceClock(Duration.ofSeconds(20));

    assertThat(fixture.deltas.getSubscriptionCount()).isZero();
  }

  @Test
  void dropsAllEntriesAndRaisesAnAlertOnlyIfOneDiffersFromAScan() {
    runRepeatedly(dashboard, 2);
    warehouse.loadRandomRows(events, 200, random);
    runAndCountScannedTablets(dashboard);
    fixture.advanceClock(Duration.ofSeconds(5));
    assertThat(fixture.getCount(METRIC_PREFIX + "verifications", "result", "equal")).isPositive();
    assertThat(fixture.alerts).isEmpty();

    fixture.deltas.setMode(FakeDeltaSource.Mode.LOSE_ROWS);
    warehouse.loadRandomRows(events, 200, random);
    fixture.advanceClock(Duration.ofSeconds(5));

    assertThat(fixture.alerts).singleElement().asString().contains("differed from a scan");
    assertThat(fixture.deltas.getSubscriptionCount()).isZero();
    assertThat(runAndCountScannedTablets(dashboard)).isPositive();
  }

  @Test
  void explainsHowAStageIsCachedAndWhereItsRowsCameFrom() {
    runRepeatedly(dashboard, 2);
    QueryResult result = fixture.openResult(dashboard);
    fixture.awaitRows(fixture.startReader(result));

    assertThat(result.describeExecution())
        .anyMatch(line -> line.contains("cache=incremental maintainedPartitions=8"));
    assertThat(fixture.executor.explain(unmaintainedPlan, warehouse.getImage()))
        .anyMatch(line -> line.contains("cache=singleVersion reason='it has neither an aggregate"));
  }

  @Test
  void isBypassedBySessionOptionOrSetting() {
    runRepeatedly(dashboard, 2);
    QueryOptions uncached = new QueryOptions("analyst", Duration.ofMinutes(1), false, 0);
    ExecutorFixture disabled =
        new ExecutorFixture(
            warehouse, Settings.DEFAULTS.with(AdmissionSettings.RESULT_CACHE_BYTES, "0"));
    disabled.runQuery(dashboard);
    disabled.runQuery(dashboard);
    disabled.nodes.takeExecuteRequests();

    fixture.awaitRows(
        fixture.startReader(fixture.executor.execute(dashboard, warehouse.getImage(), uncached)));
    disabled.runQuery(dashboard);

    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(8 * BUCKET_COUNT);
    assertThat(disabled.nodes.takeExecuteRequests()).isNotEmpty();
  }

  /** Makes scans so costly that queries wait for builds. */
  private void makePartitionsLarge() {
    warehouse.setRowCountStatistics(1_000_000);
  }

  private List<String> runWithMemoryLimit(LogicalPlan plan, long limitBytes) {
    QueryOptions options = new QueryOptions("analyst", Duration.ofMinutes(1), true, limitBytes);
    return fixture.awaitRows(
        fixture.startReader(fixture.executor.execute(plan, warehouse.getImage(), options)));
  }

  private void restartExecutor(Setting<?> setting, String value) {
    fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS.with(setting, value));
  }

  private static void assertCancelled(CompletableFuture<?> rows) {
    assertThatThrownBy(rows::join).cause().hasFieldOrPropertyWithValue("code", ErrorCode.CANCELLED);
  }

  /** Returns the scanned tablets of each run. */
  @CanIgnoreReturnValue
  private List<Integer> runRepeatedly(LogicalPlan plan, int runCount) {
    return Stream.generate(() -> runAndCountScannedTablets(plan)).limit(runCount).toList();
  }

  @CanIgnoreReturnValue
  private int runAndCountScannedTablets(LogicalPlan plan) {
    return runAndCountScannedTablets(plan, warehouse.getImage());
  }

  private int runAndCountScannedTablets(LogicalPlan plan, MetadataImage image) {
    QueryResult result = fixture.executor.execute(plan, image, ExecutorFixture.OPTIONS);
    assertThat(fixture.awaitRows(fixture.startReader(result)))
        .isEqualTo(warehouse.computeExpectedRows(plan, image));
    return fixture.nodes.takeScannedTabletCount();
  }
}
