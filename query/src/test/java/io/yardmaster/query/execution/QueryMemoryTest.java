package io.yardmaster.query.execution;

import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.EngineException;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.TestWarehouse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class QueryMemoryTest {
  private static final int MAX_READER_COUNT = 10_000;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createDailyTable("events");
  private final ExecutorFixture fixture =
      new ExecutorFixture(warehouse, Settings.DEFAULTS.with(QuerySettings.MEMORY_PERCENT, "2"));
  private final List<QueryResult> unreadResults = new ArrayList<>();

  @Test
  void refusesOnlyFurtherLargeResultsOfAUserWhoDoesNotRead() {
    warehouse.loadRandomRows(events, 150, new Random(1));

    assertThatThrownBy(
            () -> {
              while (unreadResults.size() < MAX_READER_COUNT) {
                startLargeResult("slow");
              }
            })
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED)
        .hasMessageContaining("user=slow");

    assertThat(fixture.runQuery(sumWeights(scanTable(events), HUB))).isNotEmpty();
    startLargeResult("other");
    unreadResults.forEach(QueryResult::close);
    fixture.assertNothingLeaked();
    startLargeResult("slow");
  }

  @Test
  void distinguishesAFullSharedPoolFromAQueryAboveItsOwnLimit() {
    QueryMemory memory = new QueryMemory(300);
    memory.createQueryPool().reserve(200);

    assertThatExceptionOfType(EngineException.class)
        .isThrownBy(() -> memory.createQueryPool().reserve(200))
        .matches(QueryMemory::isCausedByOtherQueries);
    assertThatExceptionOfType(EngineException.class)
        .isThrownBy(() -> memory.createQueryPool().reserve(201))
        .doesNotMatch(QueryMemory::isCausedByOtherQueries);
  }

  private void startLargeResult(String user) {
    LogicalPlan product =
        new LogicalPlan.Join(
            PlanNode.Join.Kind.INNER, scanTable(events), scanTable(events), List.of(), null, 1);
    QueryResult result =
        fixture.executor.execute(
            product, warehouse.getImage(), new QueryOptions(user, Duration.ofMinutes(1), false));
    unreadResults.add(result);
    assertThat(result.nextBatch()).isNotNull();
  }
}
