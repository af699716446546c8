package io.yardmaster.query.cache;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.joinOnHub;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeStorageNodes.Behavior;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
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

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createDailyTable("events");
  private final ExecutorFixture fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS);
  private final LogicalPlan dashboard = sumWeights(scanTable(events), HUB);
  private final Random random = new Random(1);

  @BeforeEach
  void loadRows() {
    warehouse.loadRandomRows(events, 300, random);
  }

  @Test
  void rescansOnlyThePartitionThatChanged() {
    assertThat(runAndCountScannedTablets(dashboard)).isEqualTo(8 * BUCKET_COUNT);
    assertThat(runAndCountScannedTablets(dashboard)).isZero();

    warehouse.loadRandomRows(events, 1, random);

    assertThat(runAndCountScannedTablets(dashboard)).isEqualTo(BUCKET_COUNT);
  }

  @Test
  void sharesEntriesBetweenDateRanges() {
    runAndCountScannedTablets(
        sumWeights(
            scanTable(events, compareColumn(DAY, "greater", 2), compareColumn(DAY, "less", 6)),
            HUB));

    LogicalPlan shiftedRange =
        sumWeights(
            scanTable(
                events,
                compareColumn(DAY, "greater_or_equal", 4),
                compareColumn(DAY, "less_or_equal", 6)),
            HUB);

    assertThat(runAndCountScannedTablets(shiftedRange)).isEqualTo(BUCKET_COUNT);
  }

  @Test
  void answersAnOlderImageAtItsOwnVersionsAndKeepsTheNewerEntry() {
    MetadataImage olderImage = warehouse.getImage();
    warehouse.loadRandomRows(events, 5, random);
    runAndCountScannedTablets(dashboard);

    List<String> rows =
        fixture.awaitRows(
            fixture.startReader(
                fixture.executor.execute(dashboard, olderImage, ExecutorFixture.OPTIONS)));

    assertThat(rows).isEqualTo(warehouse.computeExpectedRows(dashboard, olderImage));
    assertThat(fixture.nodes.takeScannedTabletCount()).isPositive();
    assertThat(runAndCountScannedTablets(dashboard)).isZero();
  }

  @Test
  void keepsTheFactsOfAJoinWhenTheDimensionTableChanges() {
    Table hubs = warehouse.createUnpartitionedTable("hubs", 1);
    warehouse.loadRandomRows(hubs, 20, random);
    LogicalPlan plan = sumWeights(joinOnHub(scanTable(events), scanTable(hubs)), 4 + HUB);
    runAndCountScannedTablets(plan);

    warehouse.loadRandomRows(hubs, 20, random);

    assertThat(runAndCountScannedTablets(plan)).isEqualTo(1);
  }

  @Test
  void sharesARunningScanBetweenQueries() {
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);
    CompletableFuture<List<String>> first = fixture.startReader(fixture.openResult(dashboard));
    CompletableFuture<List<String>> second = fixture.startReader(fixture.openResult(dashboard));

    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(8 * BUCKET_COUNT);
    assertThat(fixture.awaitRows(second))
        .isEqualTo(fixture.awaitRows(first))
        .isEqualTo(warehouse.computeExpectedRows(dashboard, warehouse.getImage()));
  }

  @Test
  void answersAWaitingQueryWhenTheScanningOneIsCancelled() {
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);
    QueryResult scanning = fixture.openResult(dashboard);
    CompletableFuture<List<String>> cancelledRows = fixture.startReader(scanning);
    CompletableFuture<List<String>> waitingRows =
        fixture.startReader(fixture.openResult(dashboard));

    scanning.cancel();

    assertThatThrownBy(cancelledRows::join)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.CANCELLED);
    assertThat(fixture.awaitRows(waitingRows))
        .isEqualTo(warehouse.computeExpectedRows(dashboard, warehouse.getImage()));
  }

  @Test
  void cachesAWideScanOnlyOnceItRecurs() {
    List<PartitionKey> days =
        LongStream.rangeClosed(0, 8).mapToObj(TestWarehouse::createKey).toList();
    Table wide =
        warehouse.createTable("wide", List.of(DAY), TestWarehouse.createRanges(days), List.of(), 2);
    warehouse.loadRandomRows(wide, 300, random);
    LogicalPlan plan = sumWeights(scanTable(wide), HUB);

    assertThat(Stream.generate(() -> runAndCountScannedTablets(plan)).limit(3))
        .containsExactly(20, 20, 0);
  }

  @Test
  void streamsAnOversizedResultAndDoesNotTryToCacheItAgain() {
    LogicalPlan firstDays = scanTable(events, compareColumn(DAY, "less", 3));
    LogicalPlan plan =
        new LogicalPlan.Join(
            PlanNode.Join.Kind.INNER, scanTable(events), firstDays, List.of(), null, 1);
    int probeTabletCount = 8 * BUCKET_COUNT;

    assertThat(runAndCountScannedTablets(plan)).isGreaterThan(2 * probeTabletCount);
    assertThat(runAndCountScannedTablets(plan)).isEqualTo(probeTabletCount);
  }

  @Test
  void cachesANarrowDateRangeAfterAWideOneWasOversized() {
    LogicalPlan firstDays = scanTable(events, compareColumn(DAY, "less", 3));
    UnaryOperator<LogicalPlan> panel =
        days -> new LogicalPlan.Join(PlanNode.Join.Kind.INNER, days, firstDays, List.of(), null, 1);
    LogicalPlan oneDay =
        panel.apply(
            scanTable(events, compareColumn(DAY, "greater", 3), compareColumn(DAY, "less", 5)));
    runAndCountScannedTablets(panel.apply(scanTable(events)));

    runAndCountScannedTablets(oneDay);

    assertThat(runAndCountScannedTablets(oneDay)).isZero();
  }

  @Test
  void servesEveryValueOfARecurringEqualityFilterFromOneScan() {
    LongFunction<LogicalPlan> panel =
        hub -> sumWeights(scanTable(events, compareColumn(HUB, "equal", hub)), DAY);

    assertThat(LongStream.of(1, 2, 3, 99).mapToObj(panel).map(this::runAndCountScannedTablets))
        .containsExactly(8 * BUCKET_COUNT, 8 * BUCKET_COUNT, 0, 0);
  }

  @Test
  void ignoresAnOverflowInRowsThatTheFilterExcludes() {
    Expr product =
        Plans.createCall("multiply", Plans.createColumn(HUB), Plans.createConstant(Long.MAX_VALUE));
    LogicalPlan rows =
        new LogicalPlan.Project(
            scanTable(events, compareColumn(HUB, "equal", 1)), List.of(product));

    assertThat(fixture.runQuery(new LogicalPlan.Aggregate(rows, List.of(0), List.of(), 1)))
        .containsExactly("[" + Long.MAX_VALUE + "]");
  }

  @Test
  void isBypassedBySessionOptionOrSetting() {
    runAndCountScannedTablets(dashboard);
    QueryOptions uncached = new QueryOptions("analyst", Duration.ofMinutes(1), false, 0);
    ExecutorFixture disabled =
        new ExecutorFixture(
            warehouse, Settings.DEFAULTS.with(AdmissionSettings.RESULT_CACHE_BYTES, "0"));
    disabled.runQuery(dashboard);
    disabled.nodes.takeExecuteRequests();

    fixture.awaitRows(
        fixture.startReader(fixture.executor.execute(dashboard, warehouse.getImage(), uncached)));
    disabled.runQuery(dashboard);

    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(8 * BUCKET_COUNT);
    assertThat(disabled.nodes.takeExecuteRequests()).isNotEmpty();
  }

  @CanIgnoreReturnValue
  private int runAndCountScannedTablets(LogicalPlan plan) {
    assertThat(fixture.runQuery(plan))
        .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    return fixture.nodes.takeScannedTabletCount();
  }
}
