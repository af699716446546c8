package io.yardmaster.query.execution;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.joinOnHub;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.cluster.proto.ScannedRows;
import io.yardmaster.cluster.topology.ScanMeter;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.LiveOverrides;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeStorageNodes.Behavior;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class DistributedQueryExecutorTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createDailyTable("events");
  private final Table hubs = warehouse.createUnpartitionedTable("hubs", 1);
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse,
          Settings.DEFAULTS
              .with(QuerySettings.RESULT_BUFFER_BYTES, "1KiB")
              .with(AdmissionSettings.RESULT_CACHE_BYTES, "0"));

  @BeforeEach
  void loadRows() {
    warehouse.loadRandomRows(events, 1_000, new Random(1));
    warehouse.loadRandomRows(hubs, 20, new Random(2));
  }

  @Test
  void answersALookUpWithOneCallThatKeepsTheWholeKeyPrefix() {
    LogicalPlan plan =
        scanTable(events, compareColumn(DAY, "equal", 3), compareColumn(ID, "equal", 7));

    assertCorrectResult(fixture, plan);

    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(1);
    assertThat(explainPlan(plan))
        .contains("partitions=1/8 tablets=1", "equal(day, 3)", "equal(id, 7)");
  }

  @Test
  void pushesDownPartialAggregatesAndDropsImpliedPredicates() {
    LogicalPlan plan =
        sumWeights(
            scanTable(
                events,
                compareColumn(DAY, "greater", 1),
                compareColumn(DAY, "less", 5),
                compareColumn(HUB, "less", 4)),
            HUB);

    assertThat(explainPlan(plan))
        .isEqualTo(
            """
            Aggregate groups=[hub] calls=[$3=SUM($1), $4=SUM($2)]
              Gather from storage nodes cache=none reason='the cache is turned off'
                Aggregate groups=[hub] calls=[$1=COUNT(), $2=SUM(weight)]
                  Scan events partitions=3/8 tablets=18 columns=[day, id, hub, weight] predicates=[less(hub, 4)]\
            """);
  }

  @Test
  void callsAsFewNodesAsCoverTheTablets() {
    assertCorrectResult(fixture, sumWeights(scanTable(events), HUB));

    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(2);
  }

  @Test
  void pushesPartialAggregatesIntoTheBranchesOfAUnion() {
    assertCorrectResult(
        fixture,
        sumWeights(new LogicalPlan.UnionAll(List.of(scanTable(events), scanTable(hubs))), HUB));

    assertThat(fixture.nodes.takeExecuteRequests())
        .isNotEmpty()
        .allMatch(
            request ->
                request.getExecuteFragment().getPlan().getNodesList().getLast().hasAggregate());
  }

  @ParameterizedTest
  @CsvSource({"10, 10, 6", "5000, 1000, 48"})
  void readsOnlyTheFirstPartitionIfItFillsALimit(
      long limit, int expectedRowCount, int expectedTabletCount) {
    LogicalPlan plan =
        new LogicalPlan.Sort(scanTable(events), List.of(), 0, OptionalLong.of(limit));

    assertThat(fixture.runQuery(plan)).hasSize(expectedRowCount);

    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(expectedTabletCount);
  }

  @Test
  void callsNoNodeForAnEmptyTable() {
    Table emptyTable = warehouse.createDailyTable("empty");

    assertThat(fixture.runQuery(sumWeights(scanTable(emptyTable)))).containsExactly("[0, null]");
    assertThat(fixture.nodes.takeExecuteRequests()).isEmpty();
  }

  @Test
  void countsZeroRowsBesideADistinctCall() {
    List<AggregateCall> calls =
        List.of(
            Plans.createAggregateCall(AggregateCall.Kind.COUNT, true, HUB),
            Plans.createAggregateCall(AggregateCall.Kind.COUNT, false));
    LogicalPlan noRows = scanTable(events, compareColumn(HUB, "less", 0));

    assertThat(fixture.runQuery(new LogicalPlan.Aggregate(noRows, List.of(), calls, 1)))
        .containsExactly("[0, 0]");
  }

  @Test
  void aggregatesBelowAJoinWithADimensionTable() {
    LogicalPlan plan = sumWeights(joinOnHub(scanTable(events), scanTable(hubs)), 4 + HUB);

    assertCorrectResult(fixture, plan);

    assertThat(fixture.nodes.takeExecuteRequests())
        .flatMap(request -> request.getExecuteFragment().getPlan().getNodesList())
        .noneMatch(PlanNode::hasJoin)
        .anyMatch(PlanNode::hasAggregate);
  }

  @Test
  void switchesToAShuffleWhenABroadcastIsLargerThanEstimated() {
    ExecutorFixture limited =
        new ExecutorFixture(
            warehouse, Settings.DEFAULTS.with(QuerySettings.MAX_BROADCAST_BYTES, "100"));
    LogicalPlan plan = joinOnHub(scanTable(events), scanTable(hubs));
    QueryResult result = limited.openResult(plan);

    List<String> rows = limited.awaitRows(limited.startReader(result));

    assertThat(rows).isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    assertThat(explainPlan(plan)).contains("Broadcast");
    assertThat(String.join("\n", result.describeExecution()))
        .contains("Exchange HASH", "fragments=5 nodes=5 rows=" + rows.size());
  }

  @Test
  void refusesWithTheTabletAndTheReasonOfEachReplica() {
    fixture.nodes.setBehavior(Behavior.UNREACHABLE, 1, 2);
    fixture.nodes.setBehavior(Behavior.BUSY, 3);
    long tabletId =
        warehouse
            .getImage()
            .getPartition(hubs.partitions().getEntries().getFirst().id())
            .layout()
            .getTabletId(0);

    assertFails(
        () -> fixture.runQuery(scanTable(hubs)),
        ErrorCode.REPLICA_UNAVAILABLE,
        "tabletId=" + tabletId,
        "'hubs'",
        "version=2",
        "node1:9060: UNREACHABLE",
        "node3:9060: BUSY");
  }

  @Test
  void followsAMovedTabletAtThePinnedVersion() {
    List<String> expectedRows =
        warehouse.computeExpectedRows(scanTable(hubs), warehouse.getImage());
    QueryResult result = fixture.openResult(scanTable(hubs));
    warehouse.loadRandomRows(hubs, 5, new Random(3));
    warehouse.moveReplicas(hubs.partitions().getEntries().getFirst().id(), 5);
    fixture.nodes.setBehavior(Behavior.UNREACHABLE, 1, 2, 3);

    assertThat(fixture.awaitRows(fixture.startReader(result))).isEqualTo(expectedRows);
  }

  @Test
  void followsAMovedTabletAfterReturningRows() {
    events.partitions().getEntries().forEach(entry -> warehouse.moveReplicas(entry.id(), 4));
    LogicalPlan plan = new LogicalPlan.UnionAll(List.of(scanTable(events), scanTable(hubs)));
    int expectedRowCount = warehouse.computeExpectedRows(plan, warehouse.getImage()).size();
    QueryResult result = fixture.openResult(plan);
    int returnedRowCount = result.nextBatch().getRowCount();
    warehouse.loadRandomRows(hubs, 5, new Random(3));
    warehouse.moveReplicas(hubs.partitions().getEntries().getFirst().id(), 5);
    fixture.nodes.setBehavior(Behavior.UNREACHABLE, 1, 2, 3);

    assertThat(fixture.awaitRows(fixture.startReader(result)))
        .hasSize(expectedRowCount - returnedRowCount);
  }

  @Test
  void refusesRatherThanReadALaggingReplica() {
    fixture.nodes.setBehaviorOfAll(Behavior.LAGGING);

    assertFails(
        () -> fixture.runQuery(sumWeights(scanTable(events))),
        ErrorCode.REPLICA_UNAVAILABLE,
        "VERSION_NOT_FOUND, contiguousVersion=1");
  }

  @Test
  void hedgesPastPausedNodesAndThenAvoidsThem() {
    fixture.nodes.setBehavior(Behavior.PAUSED, 1, 2);

    for (long hub = 1; hub <= 30; hub++) {
      assertCorrectResult(fixture, scanTable(hubs, compareColumn(HUB, "less", 4 + hub)));
    }

    assertThat(fixture.getCount("yardmaster.query.scan.hedges")).isEqualTo(2);
    assertThat(Duration.ofNanos(fixture.eventLoop.nanoTime())).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void startsHedgingOnceTheLiveSettingAllowsIt() {
    LiveOverrides overrides = new LiveOverrides(QuerySettings.ALL);
    ExecutorFixture live =
        new ExecutorFixture(
            warehouse,
            Settings.DEFAULTS
                .with(AdmissionSettings.RESULT_CACHE_BYTES, "0")
                .with(QuerySettings.HEDGING_ENABLED, "false")
                .withOverrides(overrides));
    live.nodes.setBehavior(Behavior.PAUSED, 1, 2);

    overrides.replaceValues(Map.of("query_hedging_enabled", "true"));
    for (long hub = 1; hub <= 30; hub++) {
      assertCorrectResult(live, scanTable(hubs, compareColumn(HUB, "less", 4 + hub)));
    }

    assertThat(live.getCount("yardmaster.query.scan.hedges")).isEqualTo(2);
  }

  @Test
  void avoidsNodeWhileItsCallsWaitAndThenReturnsToIt() {
    ScanMeter meter = fixture.topology.getScanMeter();
    meter.recordWait(2, /* waitNanos= */ 1e6);
    meter.recordWait(1, /* waitNanos= */ 200e6);

    Set<Long> nodeIdsWhileWaiting = listScannedNodeIds();
    fixture.advanceClock(Duration.ofSeconds(10));

    assertThat(nodeIdsWhileWaiting).doesNotContain(1L);
    assertThat(listScannedNodeIds()).contains(1L);
  }

  @Test
  void countsScannedRowsOfEachPartitionOnce() {
    fixture.nodes.setCostFunction(
        _ -> OperatorStatistics.newBuilder().setScannedRowCount(60_000).build());

    fixture.runQuery(
        scanTable(events, compareColumn(DAY, "equal", 3), compareColumn(ID, "equal", 7)));

    ScanMeter meter = fixture.topology.getScanMeter();
    assertThat(meter.pollScannedRows())
        .extracting(ScannedRows::getRowCount)
        .containsExactly(60_000L);
    assertThat(meter.pollScannedRows()).isEmpty();
  }

  private Set<Long> listScannedNodeIds() {
    for (int index = 0; index < 20; index++) {
      assertCorrectResult(fixture, scanTable(events));
    }
    return fixture.nodes.takeExecuteRequests().stream()
        .map(request -> request.getNodeId())
        .collect(Collectors.toSet());
  }

  @Test
  void failsRatherThanRepeatRowsWhenAStreamIsLostAfterTheFirstBatch() {

    QueryResult result = fixture.openResult(scanTable(events));
    assertThat(result.nextBatch()).isNotNull();
    fixture.nodes.setBehaviorOfAll(Behavior.LOSES_LATER_PAGES);

    assertFails(
        () -> Plans.readSortedRows(result::nextBatch),
        ErrorCode.UNAVAILABLE,
        "The scan of tabletId=",
        "Connection refused");
  }

  @Test
  void leavesNodesPausedWhileTheReaderWaitsAndCancelsThemOnClose() {
    try (QueryResult result = fixture.openResult(scanTable(events))) {
      assertThat(result.nextBatch()).isNotNull();
      assertThat(fixture.nodes.getOpenFragmentCount()).isPositive();
    }

    fixture.assertNothingLeaked();
  }

  @Test
  void cancelWakesABlockedReader() {
    fixture.nodes.setBehaviorOfAll(Behavior.PAUSED);
    QueryResult result = fixture.openResult(scanTable(events));
    CompletableFuture<List<String>> rows = fixture.startReader(result);

    result.cancel();

    assertThatThrownBy(rows::join).cause().hasFieldOrPropertyWithValue("code", ErrorCode.CANCELLED);
    fixture.assertNothingLeaked();
  }

  @Test
  void failsAtTheTimeoutWhenNoNodeAnswers() {
    fixture.nodes.setBehaviorOfAll(Behavior.PAUSED);

    assertFails(() -> fixture.runQuery(scanTable(events)), ErrorCode.TIMEOUT, "timeout=300000ms");
  }

  @Test
  void failsAtTheMemoryLimitAndReleasesItsMemory() {
    ExecutorFixture limited =
        new ExecutorFixture(
            warehouse, Settings.DEFAULTS.with(AdmissionSettings.QUERY_MEMORY_PERCENT, "1"));
    LogicalPlan rows = new LogicalPlan.Sort(scanTable(events), List.of(), 0, OptionalLong.empty());
    LogicalPlan product =
        Stream.of(rows, rows, rows)
            .reduce(
                (left, right) ->
                    new LogicalPlan.Join(PlanNode.Join.Kind.INNER, left, right, List.of(), null, 1))
            .orElseThrow();
    LogicalPlan plan =
        new LogicalPlan.Join(PlanNode.Join.Kind.INNER, rows, product, List.of(), null, 1);

    assertFails(() -> limited.runQuery(plan), ErrorCode.MEMORY_LIMIT, "maxQueryMemoryBytes");
    limited.assertNothingLeaked();
  }

  @ParameterizedTest
  @EnumSource(names = {"HEALTHY", "SLOW"})
  void survivesOneNodeWithoutMemory(Behavior behaviorOfOthers) {
    fixture.nodes.exhaustMemory(1);
    fixture.nodes.setBehavior(behaviorOfOthers, 2, 3);

    for (int repetition = 0; repetition < 20; repetition++) {
      assertCorrectResult(fixture, scanTable(hubs));
    }

    assertThat(fixture.nodes.takeExecuteRequests()).anyMatch(request -> request.getNodeId() == 1);
  }

  @Test
  void ignoresAnOverflowInFactsThatTheJoinDrops() {
    Expr product =
        Plans.createCall("multiply", Plans.createColumn(HUB), Plans.createConstant(Long.MAX_VALUE));
    LogicalPlan joined =
        joinOnHub(scanTable(events), scanTable(hubs, compareColumn(ID, "greater", 20)));
    LogicalPlan plan =
        new LogicalPlan.Aggregate(
            new LogicalPlan.Project(joined, List.of(product)), List.of(0), List.of(), 1);

    assertThat(fixture.runQuery(plan)).isEmpty();
    assertThat(fixture.getCount("yardmaster.query.restarts")).isEqualTo(1);
  }

  @Test
  void doesNotRetryAnEvaluationError() {
    Expr overflow =
        Plans.createCall("multiply", Plans.createColumn(ID), Plans.createConstant(Long.MAX_VALUE));

    assertFails(
        () -> fixture.runQuery(new LogicalPlan.Project(scanTable(hubs), List.of(overflow))),
        ErrorCode.EVALUATION_ERROR,
        "out of range");
    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(1);
  }

  @Test
  void answersSmallAndCachedQueriesWhileLargeOnesHoldAllTheirPermits() {
    Settings settings =
        Settings.DEFAULTS
            .with(QuerySettings.LARGE_TABLET_COUNT, "20")
            .with(AdmissionSettings.LARGE_CONCURRENCY, "1")
            .with(AdmissionSettings.MAX_QUEUE_LENGTH, "0");
    ExecutorFixture limited = new ExecutorFixture(warehouse, settings);
    LogicalPlan cachedPlan = sumWeights(scanTable(events), DAY);
    limited.runQuery(cachedPlan);
    limited.runQuery(cachedPlan); // A stage of many partitions is cached once it recurs.
    limited.nodes.setBehaviorOfAll(Behavior.SLOW);
    CompletableFuture<List<String>> largeQuery =
        limited.startReader(limited.openResult(sumWeights(scanTable(events))));
    limited.nodes.setBehaviorOfAll(Behavior.HEALTHY);

    assertFails(
        () -> limited.runQuery(scanTable(events)),
        ErrorCode.OVERLOADED,
        "query_large_concurrency=1");
    assertCorrectResult(limited, cachedPlan);
    assertCorrectResult(
        limited, sumWeights(scanTable(events, compareColumn(DAY, "equal", 3)), HUB));

    assertThat(largeQuery).isNotDone();
    assertThat(limited.awaitRows(largeQuery)).hasSize(1);
  }

  @Test
  void answersASmallQueryWhosePartitionAQueuedLargeQueryAlsoNeeds() {
    ExecutorFixture limited =
        new ExecutorFixture(
            warehouse,
            Settings.DEFAULTS
                .with(QuerySettings.LARGE_TABLET_COUNT, "20")
                .with(AdmissionSettings.LARGE_CONCURRENCY, "1"));
    limited.nodes.setBehaviorOfAll(Behavior.SLOW);
    var _ = limited.startReader(limited.openResult(sumWeights(scanTable(events))));
    limited.nodes.setBehaviorOfAll(Behavior.HEALTHY);
    LogicalPlan week = sumWeights(scanTable(events, compareColumn(DAY, "less", 7)), HUB);
    LogicalPlan day = sumWeights(scanTable(events, compareColumn(DAY, "less", 1)), HUB);
    CompletableFuture<List<String>> queued = limited.startReader(limited.openResult(week));

    assertThat(limited.startReader(limited.openResult(day))).isCompleted();

    assertThat(queued).isNotDone();
    assertThat(limited.awaitRows(queued))
        .isEqualTo(warehouse.computeExpectedRows(week, warehouse.getImage()));
  }

  @Test
  void startsAnExportOnlyAfterThePreviousOneHasReadAheadOrClosed() {
    warehouse.setRowCountStatistics(200_000);
    QueryResult unread = fixture.openResult(scanTable(events));
    assertThat(unread.nextBatch()).isNotNull();

    CompletableFuture<List<String>> second =
        fixture.startReader(fixture.openResult(scanTable(events)));

    assertThat(second).isNotDone();
    assertThat(fixture.awaitRows(second)).hasSize(1_000);
    assertThat(fixture.startReader(fixture.openResult(scanTable(events)))).isCompleted();
    unread.close();
    fixture.assertNothingLeaked();
  }

  private void assertCorrectResult(ExecutorFixture target, LogicalPlan plan) {
    assertThat(target.runQuery(plan))
        .isNotEmpty()
        .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
  }

  private void assertFails(
      Supplier<List<String>> query, ErrorCode expectedCode, String... expectedTexts) {
    assertThatThrownBy(query::get)
        .hasMessageContainingAll(expectedTexts)
        .hasFieldOrPropertyWithValue("code", expectedCode);
    fixture.assertNothingLeaked();
  }

  private String explainPlan(LogicalPlan plan) {
    return String.join("\n", fixture.executor.explain(plan, warehouse.getImage()));
  }
}
