package io.yardmaster.query.execution;

import static io.yardmaster.query.testing.Plans.joinOnHub;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Request;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeStorageNodes.Behavior;
import io.yardmaster.query.testing.TestWarehouse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Scans of five nodes, after slow loads have lowered the limit to four fragments. */
class ScanPacingTest {
  private static final int LIMIT = 4;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createDailyTable("events");
  private final Table hubs = warehouse.createUnpartitionedTable("hubs", 1);
  private final LogicalPlan aggregate = sumWeights(scanTable(events), TestWarehouse.HUB);
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse,
          Settings.DEFAULTS
              .with(AdmissionSettings.RESULT_CACHE_BYTES, "0")
              .with(QuerySettings.RESULT_BUFFER_BYTES, "1")
              .with(QuerySettings.MAX_BROADCAST_BYTES, "100"));

  @BeforeEach
  void loadRowsAndLowerLimit() {
    warehouse.loadRandomRows(events, 2_000, new Random(1));
    warehouse.loadRandomRows(hubs, 20, new Random(2));
    warehouse.setRowCountStatistics(200_000);
    fixture.advanceClock(Duration.ofSeconds(1));
    fixture.admission.getScanConcurrencyLimiter().recordPublish(Duration.ofSeconds(1));
    fixture.advanceClock(Duration.ofMillis(1));
  }

  @AfterEach
  void checkLeaks() {
    fixture.assertNothingLeaked();
  }

  @Test
  void startsAFragmentOnlyWhenAnotherHasEnded() {
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    CompletableFuture<List<String>> rows = fixture.startReader(fixture.openResult(aggregate));

    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(LIMIT);
    assertThat(fixture.awaitRows(rows)).isEqualTo(computeExpectedRows(aggregate));
  }

  @Test
  void sendsNoWaitingFragmentOfACancelledQuery() {
    fixture.nodes.setBehaviorOfAll(Behavior.PAUSED);
    QueryResult result = fixture.openResult(aggregate);
    CompletableFuture<List<String>> rows = fixture.startReader(result);

    result.cancel();

    assertThatThrownBy(rows::join).hasMessageContaining("interrupted");
    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(LIMIT);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSED", "UNREACHABLE", "BUSY", "LAGGING"})
  void returnsThePermitsOfAFailingNode(Behavior behavior) {
    fixture.nodes.setBehavior(behavior, 1);

    List<CompletableFuture<List<String>>> results =
        Stream.generate(() -> fixture.startReader(fixture.openResult(aggregate)))
            .limit(2 * LIMIT)
            .toList();

    results.forEach(
        rows -> assertThat(fixture.awaitRows(rows)).isEqualTo(computeExpectedRows(aggregate)));
    assertStillPaced();
  }

  @Test
  void returnsThePermitsOfAnExportThatIsNotRead() {
    QueryResult export = fixture.openResult(scanTable(events));
    try (export) {
      assertThat(export.nextBatch()).isNotNull();
      assertThat(fixture.nodes.getOpenFragmentCount()).isEqualTo(LIMIT);

      assertThat(fixture.runQuery(aggregate)).isEqualTo(computeExpectedRows(aggregate));
      assertStillPaced();
    }
  }

  @Test
  void countsAllFragmentsOfAShuffle() {
    LogicalPlan join = sumWeights(joinOnHub(scanTable(events), scanTable(hubs)), TestWarehouse.HUB);
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    List<CompletableFuture<List<String>>> results = new ArrayList<>();
    for (int step = 0; step < 7; step++) { // Each first tries for 100 ms to broadcast the hubs.
      if (step < 2) {
        results.add(fixture.startReader(fixture.openResult(join)));
      }
      fixture.advanceClock(Duration.ofMillis(21));
      fixture.waitUntilReadersBlock();
    }

    assertThat(
            fixture.nodes.takeExecuteRequests().stream()
                .map(Request::getExecuteFragment)
                .filter(request -> request.hasOutput())
                .map(request -> request.getQueryId())
                .distinct())
        .hasSize(1);
    results.forEach(
        rows -> assertThat(fixture.awaitRows(rows)).isEqualTo(computeExpectedRows(join)));
  }

  private void assertStillPaced() {
    assertThat(
            fixture
                .meterRegistry
                .get("yardmaster.admission.limit")
                .tag("resource", "paced_fragments")
                .gauge()
                .value())
        .isEqualTo(LIMIT);
  }

  private List<String> computeExpectedRows(LogicalPlan plan) {
    return warehouse.computeExpectedRows(plan, warehouse.getImage());
  }
}
