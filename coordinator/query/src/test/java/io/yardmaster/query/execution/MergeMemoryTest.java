package io.yardmaster.query.execution;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.createCall;
import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeStorageNodes.Behavior;
import io.yardmaster.query.testing.TestWarehouse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans of one tablet on a node of 448 MiB, which has room for three merges of 150 columns. */
class MergeMemoryTest {
  private static final int QUERY_COUNT = 10;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse,
          Settings.DEFAULTS
              .with(AdmissionSettings.RESULT_CACHE_BYTES, "0")
              .with(QuerySettings.MAX_FRAGMENT_MEMORY_BYTES, "74MiB"));
  private final List<QueryResult> results = new ArrayList<>();

  @AfterEach
  void checkLeaks() {
    results.forEach(QueryResult::cancel);
    fixture.waitUntilReadersEnd();
    fixture.assertNothingLeaked();
  }

  @ParameterizedTest
  @CsvSource({
    "UNIQUE, 150, 5000, false, 3",
    "AGGREGATE, 150, 5000, false, 3",
    "UNIQUE, 150, 5000, true, 10",
    "UNIQUE, 150, 100, false, 10",
    "UNIQUE, 10, 5000, false, 10",
    "DUPLICATE, 150, 5000, false, 10"
  })
  void limitsOnlyLargeMerges(
      KeyModel model, int columnCount, int rowCount, boolean seeksKey, int expectedCount) {
    fixture.nodes.setBehavior(Behavior.PAUSED, 1);

    startQueries(createScan(model, columnCount, rowCount, seeksKey));

    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(expectedCount);
  }

  @Test
  void answersQueriesThatWaited() {
    fixture.nodes.setBehavior(Behavior.SLOW, 1);

    List<CompletableFuture<List<String>>> answers =
        startQueries(createScan(KeyModel.UNIQUE, 150, 5_000, /* seeksKey= */ false));

    answers.forEach(fixture::awaitRows);
    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(QUERY_COUNT);
  }

  private LogicalPlan createScan(KeyModel model, int columnCount, int rowCount, boolean seeksKey) {
    Table table = warehouse.createWideTable("shipments", model, /* columnCount= */ 150);
    warehouse.setRowCountStatistics(rowCount);
    warehouse.moveReplicas(table.partitions().getEntries().iterator().next().id(), 1);
    return new LogicalPlan.Scan(
        table.id(),
        List.of(),
        IntStream.range(0, columnCount).mapToObj(TestWarehouse::getColumn).toList(),
        createCall(
            "and", compareColumn(DAY, "equal", 1), compareColumn(seeksKey ? ID : HUB, "equal", 7)),
        /* estimatedRowCount= */ 1);
  }

  @CanIgnoreReturnValue
  private List<CompletableFuture<List<String>>> startQueries(LogicalPlan plan) {
    List<CompletableFuture<List<String>>> answers = new ArrayList<>();
    while (answers.size() < QUERY_COUNT) {
      results.add(fixture.openResult(plan));
      answers.add(fixture.startReader(results.getLast()));
    }
    return answers;
  }
}
