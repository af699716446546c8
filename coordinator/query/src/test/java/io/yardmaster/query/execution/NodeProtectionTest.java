package io.yardmaster.query.execution;

import static io.yardmaster.query.testing.Plans.createCall;
import static io.yardmaster.query.testing.Plans.createColumn;
import static io.yardmaster.query.testing.Plans.createConstant;
import static io.yardmaster.query.testing.Plans.joinOnHub;
import static io.yardmaster.query.testing.Plans.scanTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.Request;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeStorageNodes.Behavior;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeProtectionTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createDailyTable("events");
  private final Table hubs = warehouse.createUnpartitionedTable("hubs", 1);
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse,
          Settings.DEFAULTS
              .with(QuerySettings.MAX_BROADCAST_BYTES, "100")
              .with(AdmissionSettings.RESULT_CACHE_BYTES, "0"));

  @BeforeEach
  void loadRows() {
    warehouse.loadRandomRows(events, 1_000, new Random(1));
    warehouse.loadRandomRows(hubs, 20, new Random(2));
  }

  @AfterEach
  void checkLeaks() {
    fixture.assertNothingLeaked();
  }

  @Test
  void resendsFragmentAfterOneNodeCrash() {
    AtomicBoolean isFirstFragment = new AtomicBoolean(true);
    fixture.nodes.setCrashCondition(_ -> isFirstFragment.getAndSet(false));

    assertThat(fixture.runQuery(scanTable(hubs))).hasSize(20);
  }

  @Test
  void doesNotSendFragmentToThirdReplicaAfterTwoCrashes() {
    fixture.nodes.setCrashCondition(_ -> true);

    assertThatThrownBy(() -> fixture.runQuery(scanTable(hubs)))
        .hasMessageContaining("not sent to a third node");
    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(2);
  }

  @Test
  void restartsShuffleOnlyOnceAfterWorkerCrash() {
    Predicate<Request> hasJoin =
        request ->
            request.getExecuteFragment().getPlan().getNodesList().stream()
                .anyMatch(PlanNode::hasJoin);
    fixture.nodes.setCrashCondition(hasJoin);

    assertThatThrownBy(() -> fixture.runQuery(joinOnHub(scanTable(events), scanTable(hubs))))
        .hasMessageContaining("not sent to a third node");
    assertThat(
            fixture.nodes.takeExecuteRequests().stream()
                .filter(hasJoin)
                .map(request -> request.getExecuteFragment().getQueryId())
                .distinct())
        .hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"true, true, 170", "true, false, 0", "false, true, 0"})
  void limitsMemoryOfFragmentsThatAccumulateStrings(
      boolean hasStringKey, boolean isAggregated, long expectedMebibytes) {
    List<Expr> columns = new ArrayList<>();
    scanTable(hubs)
        .types()
        .forEach(type -> columns.add(new Expr.ColumnReference(columns.size(), type)));
    columns.replaceAll(column -> Types.isString(column.type()) ? createConstant(0L) : column);
    columns.add(createColumn(TestWarehouse.ID).castTo(hasStringKey ? Types.STRING : Types.DOUBLE));
    LogicalPlan rows = new LogicalPlan.Project(scanTable(hubs), columns);

    var _ = fixture.runQuery(isAggregated ? Plans.sumWeights(rows, columns.size() - 1) : rows);

    assertThat(fixture.nodes.takeExecuteRequests())
        .extracting(request -> request.getExecuteFragment().getMemoryLimitBytes())
        .containsOnly(expectedMebibytes << 20);
  }

  @Test
  void queuesQueriesWithLongLists() {
    Expr[] arguments =
        LongStream.range(0, 100_000).mapToObj(Plans::createConstant).toArray(Expr[]::new);
    arguments[0] = createColumn(TestWarehouse.ID);
    LogicalPlan plan =
        new LogicalPlan.Project(scanTable(hubs), List.of(createCall("in", arguments)));
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    List<CompletableFuture<List<String>>> results =
        Stream.generate(() -> fixture.startReader(fixture.openResult(plan))).limit(3).toList();

    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(2);
    results.forEach(result -> assertThat(fixture.awaitRows(result)).hasSize(20));
  }

  @Test
  void queuesHeavyQueriesAndDoesNotHedgeThem() {
    Expr text = createColumn(TestWarehouse.ID).castTo(Types.STRING);
    Expr padded = createCall("lpad", text, createConstant(2_000L), text);
    Expr nested = text;
    // Each level holds 4 MiB, so two such queries fit the budget.
    for (int level = 0; level < 12; level++) {
      nested = createCall("least", padded, nested);
    }
    LogicalPlan plan =
        new LogicalPlan.Project(scanTable(hubs), List.of(createCall("length", nested)));
    fixture.nodes.setBehaviorOfAll(Behavior.SLOW);

    List<CompletableFuture<List<String>>> results =
        Stream.generate(() -> fixture.startReader(fixture.openResult(plan))).limit(6).toList();

    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(2);
    results.forEach(result -> assertThat(fixture.awaitRows(result)).hasSize(20));
    assertThat(fixture.nodes.takeExecuteRequests()).hasSize(4);
  }
}
