package io.yardmaster.query.cache;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.admission.AdmissionQueue;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.admission.Permit;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeDeltaSource;
import io.yardmaster.query.testing.FakeStorageNodes;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.store.ResultCache;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One partition of eight tablets, whose nodes report the cost that each test sets. */
class CacheCostTest {

  private static final int TABLET_COUNT = 8;
  private static final long ROWS_PER_TABLET = 500_000;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createUnpartitionedTable("events", TABLET_COUNT);
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse,
          Settings.DEFAULTS
              .with(ResultCache.VERIFIED_ROWS_PER_SECOND, "0")
              .with(QuerySettings.HEDGING_ENABLED, "false"));
  private final Random random = new Random(1);
  private long nextHub;

  @BeforeEach
  void loadRows() {
    warehouse.loadRandomRows(events, 600, random);
    warehouse.setRowCountStatistics(TABLET_COUNT * ROWS_PER_TABLET);
    setTimesPerTablet(Duration.ofMillis(25), Duration.ofMillis(25));
  }

  @Test
  void stopsACostlyBuildAfterOneStepAndRepeatsItOnceTheMissesHavePaid() {
    setTimesPerTablet(Duration.ofMillis(25), Duration.ofMillis(1_000));
    fixture.nodes.setBehaviorOfAll(FakeStorageNodes.Behavior.SLOW);

    List<Integer> tabletCounts = Stream.generate(this::runPanelOfNextHub).limit(14).toList();

    assertThat(tabletCounts).containsExactly(8, 1 + 8, 8, 8, 8, 8, 8, 8, 8, 8, 8 + 8, 0, 0, 0);
  }

  @Test
  void explainsThatAPanelIsCostlyUntilItsEntryIsBuilt() {
    setTimesPerTablet(Duration.ofMillis(25), Duration.ofMillis(1_000));
    fixture.nodes.setBehaviorOfAll(FakeStorageNodes.Behavior.SLOW);
    LogicalPlan panel = sumWeights(scanTable(events, compareColumn(HUB, "equal", 99)), DAY);
    assertThat(explainPlan(panel)).contains("cache=incremental");

    IntStream.range(0, 6).forEach(_ -> runPanelOfNextHub());
    assertThat(explainPlan(panel)).contains("cache=costly reason='its last 6 runs found no entry");

    IntStream.range(0, 8).forEach(_ -> runPanelOfNextHub());
    assertThat(explainPlan(panel)).contains("cache=incremental");
  }

  private String explainPlan(LogicalPlan plan) {
    return fixture.executor.explain(plan, warehouse.getImage()).toString();
  }

  @Test
  void dropsAnEntryWhoseReadsCostMoreThanItSaves() {
    buildPanel();
    fixture.deltas.setReadTimePerVersion(Duration.ofSeconds(2));

    runTraffic(/* queriesPerLoad= */ 0);

    assertThat(fixture.deltas.getSubscriptionCount()).isZero();
    assertThat(runPanelOfNextHub()).isEqualTo(TABLET_COUNT);
    assertThat(fixture.deltas.getSubscriptionCount()).isZero();
  }

  @Test
  void keepsARarelyUsedEntryWhileAnotherPaysForTheReads() {
    LogicalPlan rarePanel = sumWeights(scanTable(events), HUB);
    runPlan(rarePanel);
    runPlan(rarePanel);
    buildPanel();
    fixture.deltas.setReadTimePerVersion(Duration.ofMillis(300));

    runTraffic(/* queriesPerLoad= */ 5);

    assertThat(runPanelOfNextHub()).isZero();
    assertThat(runPlan(rarePanel)).isZero();
  }

  @Test
  void scansWhileItsEntryLags() {
    buildPanel();
    fixture.deltas.setMode(FakeDeltaSource.Mode.STALLED);
    long startNanos = fixture.eventLoop.nanoTime();

    for (int load = 0; load < 3; load++) {
      warehouse.loadRandomRows(events, 5, random);
      assertThat(runPanelOfNextHub()).isEqualTo(TABLET_COUNT);
    }

    assertThat(Duration.ofNanos(fixture.eventLoop.nanoTime() - startNanos))
        .isEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void limitsTheScansThatBypassALaggingEntry() {
    buildPanel();
    fixture.deltas.setMode(FakeDeltaSource.Mode.STALLED);
    warehouse.loadRandomRows(events, 5, random);

    List<CompletableFuture<List<String>>> queries = startPanels(50);
    long startNanos = fixture.eventLoop.nanoTime();
    queries.forEach(fixture::awaitRows);

    assertThat(Duration.ofNanos(fixture.eventLoop.nanoTime() - startNanos))
        .as("50 scans of 0.2 s on 2 cores, after a lag of 1 s and with the credit of 1 s")
        .isCloseTo(Duration.ofSeconds(5), Duration.ofMillis(500));
  }

  @ParameterizedTest
  @EnumSource(names = {"OWNED_QUERIES", "CPU_INTENSIVE_QUERIES"})
  void doesNotBypassALaggingEntryWhileQueriesWaitForCpuTime(ResourceGroup group) {
    buildPanel();
    fixture.deltas.setMode(FakeDeltaSource.Mode.STALLED);
    warehouse.loadRandomRows(events, 5, random);
    AdmissionQueue queue = fixture.admission.getQueue(group);
    CompletableFuture<List<String>> query;

    try (Permit _ = queue.requestPermit("other", queue.getBudget().getLimit());
        Permit _ = queue.requestPermit("other", 1)) {
      query = startPanels(1).getFirst();
      fixture.advanceClock(Duration.ofSeconds(5));
      assertThat(query).isNotDone();
    }

    assertThat(fixture.awaitRows(query)).isNotNull();
  }

  /** A second gap makes the entry a loss, whose misses would all scan beside its next build. */
  @Test
  void limitsTheScansBesideARebuildAfterRepeatedGaps() {
    buildPanel();
    fixture.deltas.setMode(FakeDeltaSource.Mode.GAP);
    for (int load = 0; load < 2; load++) {
      warehouse.loadRandomRows(events, 5, random);
      fixture.advanceClock(Duration.ofSeconds(6));
      runPanelOfNextHub();
    }
    warehouse.loadRandomRows(events, 5, random);
    fixture.advanceClock(Duration.ofSeconds(6));
    Permit buildPermits = occupyBuildQueue();

    List<CompletableFuture<List<String>>> queries = startPanels(100);
    fixture.advanceClock(Duration.ofSeconds(3));
    buildPermits.close();
    queries.forEach(fixture::awaitRows);

    assertThat(fixture.nodes.takeScannedTabletCount() / TABLET_COUNT)
        .as("scans of 0.2 s on 2 cores for 3 s, with the credit of 1 s, and the build")
        .isLessThan(45);
  }

  private List<CompletableFuture<List<String>>> startPanels(int count) {
    return Stream.generate(() -> fixture.startReader(fixture.openResult(createPanelOfNextHub())))
        .limit(count)
        .toList();
  }

  @Test
  void scansIfTheAdvanceAfterAnAwaitedBuildLags() {
    runPanelOfNextHub();
    fixture.nodes.setBehaviorOfAll(FakeStorageNodes.Behavior.SLOW);
    fixture.deltas.setMode(FakeDeltaSource.Mode.STALLED);
    var buildingQuery = fixture.startReader(fixture.openResult(createPanelOfNextHub()));
    warehouse.loadRandomRows(events, 5, random);
    long startNanos = fixture.eventLoop.nanoTime();

    int tabletCount = runPanelOfNextHub();

    assertThat(buildingQuery).isCompleted();
    assertThat(tabletCount).as("one build and one scan").isEqualTo(2 * TABLET_COUNT);
    assertThat(Duration.ofNanos(fixture.eventLoop.nanoTime() - startNanos))
        .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(2));
  }

  @Test
  void scansWhileTheRebuildAfterAGapLags() {
    buildPanel();
    runTraffic(/* queriesPerLoad= */ 1);
    fixture.deltas.setMode(FakeDeltaSource.Mode.GAP);
    warehouse.loadRandomRows(events, 5, random);
    Permit buildPermits = occupyBuildQueue();
    long startNanos = fixture.eventLoop.nanoTime();

    for (int query = 0; query < 3; query++) {
      LogicalPlan panel = createPanelOfNextHub();
      assertThat(fixture.runQuery(panel))
          .isEqualTo(warehouse.computeExpectedRows(panel, warehouse.getImage()));
    }

    assertThat(Duration.ofNanos(fixture.eventLoop.nanoTime() - startNanos))
        .isEqualTo(Duration.ofSeconds(1));
    buildPermits.close();
    fixture.assertNothingLeaked();
    var _ = fixture.nodes.takeScannedTabletCount();
    assertThat(runPanelOfNextHub()).isZero();
  }

  @Test
  void scansBesideAFirstBuildThatTakesSeconds() {
    runPanelOfNextHub();
    Permit buildPermits = occupyBuildQueue();
    long startNanos = fixture.eventLoop.nanoTime();

    startPanels(1).forEach(fixture::awaitRows);
    startPanels(1).forEach(fixture::awaitRows);

    assertThat(Duration.ofNanos(fixture.eventLoop.nanoTime() - startNanos))
        .isEqualTo(Duration.ofSeconds(4));
    buildPermits.close();
  }

  @Test
  void awaitsAFirstBuildWhileTheCostOfAScanIsUnknown() {
    fixture.nodes.setBehaviorOfAll(FakeStorageNodes.Behavior.SLOW);
    Permit buildPermits = occupyBuildQueue();
    Duration buildDelay = Duration.ofSeconds(10);
    fixture.eventLoop.schedule(buildDelay, buildPermits::close);
    long startNanos = fixture.eventLoop.nanoTime();

    startPanels(2).forEach(fixture::awaitRows);

    assertThat(Duration.ofNanos(fixture.eventLoop.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(buildDelay);
  }

  @Test
  void keepsAnEntryIfTheQueryThatAdvancesItTimesOut() {
    buildPanel();
    warehouse.loadRandomRows(events, 5, random);
    fixture.deltas.setReadListener(
        () -> RequestControl.findCurrent().ifPresent(control -> control.setTimeout(Duration.ZERO)));

    assertThatThrownBy(() -> fixture.runQuery(createPanelOfNextHub()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TIMEOUT);

    fixture.deltas.setReadListener(() -> {});
    assertThat(runPanelOfNextHub()).isZero();
  }

  @Test
  void readsTheDeltasOfAFastPartitionWithoutAQuery() {
    buildPanel();
    fixture.advanceClock(Duration.ofMillis(250));
    warehouse.loadRandomRows(events, 5, random);
    warehouse.setRowCountStatistics(2 * TABLET_COUNT * ROWS_PER_TABLET);

    fixture.advanceClock(Duration.ofMillis(250));

    fixture.deltas.setMode(FakeDeltaSource.Mode.GAP);
    assertThat(runPanelOfNextHub()).isZero();
  }

  @Test
  void servesThePagesOfAListFromOneEntry() {
    List<PlanNode.Sort.Key> keys =
        IntStream.range(0, 4)
            .mapToObj(column -> PlanNode.Sort.Key.newBuilder().setColumn(column).build())
            .toList();

    Stream<Integer> tabletCounts =
        LongStream.of(100, 150, 200, 350, 100)
            .mapToObj(
                offset ->
                    runPlan(
                        new LogicalPlan.Sort(
                            scanTable(events), keys, offset, OptionalLong.of(50))));

    assertThat(tabletCounts).containsExactly(8, 8, 0, 0, 0);
  }

  @Test
  void maintainsAPlanWithATimeInsideAnExpressionOnlyOnceThatStaysTheSame() {
    Expr age =
        Plans.createCall(
            "subtract", Plans.createConstant(1_800_000_000L), Plans.createColumn(WEIGHT));
    LogicalPlan plan =
        sumWeights(new LogicalPlan.Project(scanTable(events), Collections.nCopies(4, age)));

    for (int run = 0; run < 3; run++) {
      runPlan(plan);
    }
    assertThat(fixture.deltas.getSubscriptionCount()).isZero();

    fixture.advanceClock(Duration.ofMinutes(1));
    for (int run = 0; run < 2; run++) {
      warehouse.loadRandomRows(events, 5, random);
      runPlan(plan);
    }
    assertThat(fixture.deltas.getSubscriptionCount()).isOne();
  }

  /** The view for all hubs has no predicate, while the query's own scan has one. */
  private void setTimesPerTablet(Duration scanTime, Duration buildTime) {
    fixture.nodes.setCostFunction(
        plan ->
            FakeStorageNodes.createCost(
                plan,
                ROWS_PER_TABLET,
                plan.getNodes(0).getScan().hasPredicate() ? scanTime : buildTime));
  }

  private Permit occupyBuildQueue() {
    return fixture
        .admission
        .getQueue(ResourceGroup.CACHE_BUILDS)
        .requestPermit("other", Settings.DEFAULTS.get(AdmissionSettings.CACHE_BUILD_CONCURRENCY));
  }

  private void buildPanel() {
    runPanelOfNextHub();
    runPanelOfNextHub();
    assertThat(runPanelOfNextHub()).isZero();
  }

  private void runTraffic(int queriesPerLoad) {
    for (int load = 0; load < 10; load++) {
      warehouse.loadRandomRows(events, 5, random);
      for (int query = 0; query < queriesPerLoad; query++) {
        runPanelOfNextHub();
      }
      fixture.advanceClock(Duration.ofSeconds(2));
    }
  }

  @CanIgnoreReturnValue
  private int runPanelOfNextHub() {
    return runPlan(createPanelOfNextHub());
  }

  private LogicalPlan createPanelOfNextHub() {
    return sumWeights(scanTable(events, compareColumn(HUB, "equal", nextHub++)), DAY);
  }

  /** Checks the answer, and returns the tablets that the query and its builds have scanned. */
  @CanIgnoreReturnValue
  private int runPlan(LogicalPlan plan) {
    assertThat(fixture.runQuery(plan))
        .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    fixture.assertNothingLeaked();
    return fixture.nodes.takeScannedTabletCount();
  }
}
