package io.yardmaster.query.execution;

import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Plan;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeStorageNodes.Behavior;
import io.yardmaster.query.testing.TestWarehouse;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All eight tablets of the table are on one node. */
class ParallelScanTest {
  private static final long NODE_ID = 1;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createUnpartitionedTable("events", 8);
  private final LogicalPlan plan = sumWeights(scanTable(events), TestWarehouse.HUB);
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse, Settings.DEFAULTS.with(AdmissionSettings.RESULT_CACHE_BYTES, "0"));

  @BeforeEach
  void loadRows() {
    warehouse.loadRandomRows(events, 200, new Random(1));
    warehouse.moveReplicas(events.partitions().getEntries().getFirst().id(), NODE_ID);
  }

  @ParameterizedTest
  @CsvSource({"200, 1", "900000, 1", "1600000, 3", "100000000, 4"})
  void splitsAScanByItsRowCount(long rowCount, int expectedFragmentCount) {
    warehouse.setRowCountStatistics(rowCount);
    QueryResult result = fixture.openResult(plan);

    List<String> rows = fixture.awaitRows(fixture.startReader(result));

    assertThat(rows).isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    assertThat(result.describeExecution().getLast())
        .contains("(fragments=%d nodes=1 ".formatted(expectedFragmentCount));
  }

  @Test
  void splitsOnlyWhileTheNodeIsFree() {
    warehouse.setRowCountStatistics(4_000_000);
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    CompletableFuture<List<String>> first = fixture.startReader(fixture.openResult(plan));
    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(4);
    fixture.runQuery(plan);
    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(1);
    fixture.awaitRows(first);
    fixture.runQuery(plan);
    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(4);
  }

  @Test
  void repeatedGroupsOfASplitScanCauseNoShuffle() {
    ExecutorFixture limited =
        new ExecutorFixture(
            warehouse,
            Settings.DEFAULTS
                .with(AdmissionSettings.RESULT_CACHE_BYTES, "0")
                .with(QuerySettings.MAX_GATHER_BYTES, "2000"));
    warehouse.setRowCountStatistics(4_000_000);

    limited.runQuery(plan);

    assertThat(limited.getCount("yardmaster.query.restarts")).isZero();
  }

  @Test
  void triesOneFragmentBeforeItReportsAMemoryLimit() {
    warehouse.setRowCountStatistics(4_000_000);
    fixture.nodes.exhaustMemory(NODE_ID);

    assertThatThrownBy(() -> fixture.runQuery(plan))
        .hasFieldOrPropertyWithValue("code", ErrorCode.MEMORY_LIMIT);

    Plan lastPlan = fixture.nodes.takeExecuteRequests().getLast().getExecuteFragment().getPlan();
    assertThat(lastPlan.getScanReplicas(0).getTabletIdsCount()).isEqualTo(8);
    fixture.assertNothingLeaked();
  }
}
