package io.yardmaster.query.execution;

import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeStorageNodes.Behavior;
import io.yardmaster.query.testing.TestWarehouse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryMemoryTest {
  private static final int MAX_READER_COUNT = 10_000;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createDailyTable("events");
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse, Settings.DEFAULTS.with(AdmissionSettings.QUERY_MEMORY_PERCENT, "2"));
  private final List<QueryResult> unreadResults = new ArrayList<>();

  @Test
  void refusesOnlyFurtherLargeResultsOfAUserWhoDoesNotRead() {
    warehouse.loadRandomRows(events, 150, new Random(1));

    fillShareOfUser("slow");

    assertThat(fixture.runQuery(sumWeights(scanTable(events), HUB))).isNotEmpty();
    startLargeResult("other");
    unreadResults.forEach(QueryResult::close);
    fixture.assertNothingLeaked();
    startLargeResult("slow");
  }

  @Test
  void delaysAnExportUntilItsUserHasReadOtherResults() {
    warehouse.loadRandomRows(events, 150, new Random(1));
    fillShareOfUser("slow");
    warehouse.setRowCountStatistics(100_000);
    fixture.nodes.takeExecuteRequests();

    CompletableFuture<List<String>> export =
        fixture.startReader(openResult(scanTable(events), "slow"));

    assertThat(export).isNotDone();
    assertThat(fixture.nodes.takeExecuteRequests()).isEmpty();
    assertThat(fixture.awaitRows(fixture.startReader(openResult(scanTable(events), "other"))))
        .hasSize(150);
    unreadResults.forEach(QueryResult::close);
    assertThat(fixture.awaitRows(export)).hasSize(150);
    fixture.assertNothingLeaked();
  }

  @Test
  void failsAQueryAboveItsOwnMemoryLimitWithoutARetry() {
    warehouse.loadRandomRows(events, 50, new Random(1));
    QueryOptions options = new QueryOptions("analyst", Duration.ofMinutes(1), false, 2_000_000);

    assertThatThrownBy(
            fixture.executor.execute(holdProduct(), warehouse.getImage(), options)::nextBatch)
        .hasFieldOrPropertyWithValue("code", ErrorCode.MEMORY_LIMIT)
        .hasMessageContaining("exec_mem_limit=2000000");
    assertThat(fixture.getCount("yardmaster.query.restarts")).isZero();
    fixture.assertNothingLeaked();
  }

  @Test
  void returnsThePermitOfAMediumQueryBeforeItsClientReads() {
    warehouse.loadRandomRows(events, 150, new Random(1));
    warehouse.setRowCountStatistics(1_000);

    startLargeResult("slow");

    assertThat(
            fixture
                .meterRegistry
                .get("yardmaster.admission.used")
                .tag("resource", "medium_queries")
                .gauge()
                .value())
        .isZero();
  }

  @Test
  void serializesJoinsThatDoNotFitTogetherAndAnswersASmallQueryMeanwhile() {
    warehouse.loadRandomRows(events, 50, new Random(1));
    // The join holds its right input while it waits for the slow nodes to return the left.
    LogicalPlan plan =
        new LogicalPlan.Aggregate(
            joinAllRows(sumWeights(scanTable(events)), createProduct()), List.of(0), List.of(), 1);
    List<String> expectedRows = fixture.runQuery(plan);
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    List<CompletableFuture<List<String>>> joins =
        Stream.generate(() -> fixture.startReader(openResult(plan, "analyst"))).limit(8).toList();

    assertThat(fixture.runQuery(sumWeights(scanTable(events), HUB))).isNotEmpty();
    assertThat(joins).anyMatch(rows -> !rows.isDone());
    assertThat(joins).map(fixture::awaitRows).containsOnly(expectedRows);
    assertThat(fixture.getCount("yardmaster.query.restarts")).isEqualTo(7);
    fixture.assertNothingLeaked();
  }

  @Test
  void waitsForAClientToReadTheJoinedRowsThatHoldTheMemory() {
    warehouse.loadRandomRows(events, 50, new Random(1));
    QueryResult unread = openResult(holdProduct(), "analyst");
    assertThat(unread.nextBatch()).isNotNull();

    assertThatThrownBy(() -> fixture.runQuery(holdProduct()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    CompletableFuture<List<String>> waiting =
        fixture.startReader(openResult(holdProduct(), "analyst"));
    unread.close();

    assertThat(fixture.awaitRows(waiting)).hasSize(50 * 50 * 50);
    fixture.assertNothingLeaked();
  }

  /** With 50 events, its rows take about a third of the query memory. */
  private LogicalPlan createProduct() {
    return joinAllRows(joinAllRows(scanTable(events), scanTable(events)), scanTable(events));
  }

  /** A join does not spill its right input. */
  private LogicalPlan holdProduct() {
    return joinAllRows(sumWeights(scanTable(events)), createProduct());
  }

  private static LogicalPlan joinAllRows(LogicalPlan left, LogicalPlan right) {
    return new LogicalPlan.Join(PlanNode.Join.Kind.INNER, left, right, List.of(), null, 1);
  }

  private QueryResult openResult(LogicalPlan plan, String user) {
    return fixture.executor.execute(
        plan, warehouse.getImage(), new QueryOptions(user, Duration.ofMinutes(1), false, 0));
  }

  private void fillShareOfUser(String user) {
    assertThatThrownBy(
            () -> {
              while (unreadResults.size() < MAX_READER_COUNT) {
                startLargeResult(user);
              }
            })
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED)
        .hasMessageContaining("user=" + user);
  }

  private void startLargeResult(String user) {
    QueryResult result = openResult(joinAllRows(scanTable(events), scanTable(events)), user);
    unreadResults.add(result);
    assertThat(result.nextBatch()).isNotNull();
  }
}
