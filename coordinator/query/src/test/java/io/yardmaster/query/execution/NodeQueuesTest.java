package io.yardmaster.query.execution;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.ErrorCode;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each node has four permits for point queries, and one for small queries. */
class NodeQueuesTest {

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table hot = warehouse.createUnpartitionedTable("hot", 1);
  private final Table quiet = warehouse.createUnpartitionedTable("quiet", 1);
  private final Table replicated = warehouse.createUnpartitionedTable("replicated", 1);
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse,
          Settings.DEFAULTS
              .with(AdmissionSettings.RESULT_CACHE_BYTES, "0")
              .with(AdmissionSettings.SMALL_CONCURRENCY, "4")
              .with(QuerySettings.HEDGING_ENABLED, "false"));
  private final List<QueryResult> results = new ArrayList<>();

  @BeforeEach
  void placeTables() {
    List.of(hot, quiet, replicated)
        .forEach(table -> warehouse.loadRandomRows(table, 30, new Random(1)));
    warehouse.setRowCountStatistics(50_000);
    warehouse.moveReplicas(hot.partitions().getEntries().iterator().next().id(), 1);
    warehouse.moveReplicas(quiet.partitions().getEntries().iterator().next().id(), 2);
  }

  @AfterEach
  void checkLeaks() {
    results.forEach(QueryResult::cancel);
    fixture.waitUntilReadersEnd();
    fixture.assertNothingLeaked();
  }

  @Test
  void answersOtherNodesWhileOneHasABacklog() {
    fixture.nodes.setBehavior(Behavior.PAUSED, 1);

    startQueries(createSmallScan(hot), 10);

    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(1);
    assertThat(startQueries(createSmallScan(quiet), 1).getFirst()).isCompleted();
  }

  @Test
  void sendsASeekAheadOfTheSmallScansOfItsNode() {
    fixture.nodes.setBehavior(Behavior.PAUSED, 1);
    startQueries(createSmallScan(hot), 10);
    fixture.nodes.setBehavior(Behavior.HEALTHY, 1);

    LogicalPlan seek =
        scanTable(hot, compareColumn(DAY, "equal", 1), compareColumn(ID, "equal", 7));

    assertThat(startQueries(seek, 1).getFirst()).isCompleted();
  }

  @Test
  void usesEveryReplicaBeforeItQueues() {
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    List<CompletableFuture<List<String>>> answers = startQueries(createSmallScan(replicated), 7);

    assertThat(fixture.nodes.takeExecuteRequests())
        .extracting(Request::getNodeId)
        .hasSize(3)
        .doesNotHaveDuplicates();
    answers.forEach(
        rows ->
            assertThat(fixture.awaitRows(rows))
                .isEqualTo(
                    warehouse.computeExpectedRows(
                        createSmallScan(replicated), warehouse.getImage())));
  }

  @Test
  void refusesTheQueriesOfAnOverloadedNodeAndNamesIt() {
    fixture.nodes.setBehavior(Behavior.PAUSED, 1);
    CompletableFuture<List<String>> waiting = startQueries(createSmallScan(hot), 2).getLast();
    fixture.advanceClock(Duration.ofSeconds(3));

    assertThatThrownBy(() -> fixture.runQuery(createSmallScan(hot)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED)
        .hasMessageContainingAll("resource=small_queries, reason=queue_delay", "nodeId=1");
    assertThatThrownBy(() -> fixture.awaitRows(waiting))
        .hasMessageContaining("resource=small_queries, reason=queue_timeout");
  }

  private static LogicalPlan createSmallScan(Table table) {
    return sumWeights(scanTable(table), HUB);
  }

  @CanIgnoreReturnValue
  private List<CompletableFuture<List<String>>> startQueries(LogicalPlan plan, int count) {
    List<CompletableFuture<List<String>>> answers = new ArrayList<>();
    while (answers.size() < count) {
      results.add(fixture.openResult(plan));
      answers.add(fixture.startReader(results.getLast()));
    }
    return answers;
  }
}
