package io.yardmaster.query.routing;

import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.ownership.WorkKey;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import io.yardmaster.query.execution.DistributedQueryExecutor;
import io.yardmaster.query.plan.PlanShape;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.store.KeyedViewStore;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkKeySelectorTest {
  private static final int MIN_ROW_COUNT = 100;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table shipments = warehouse.createUnpartitionedTable("shipments", 3);
  private final Table events = warehouse.createUnpartitionedTable("events", 3);
  private final ExecutorFixture fixture =
      new ExecutorFixture(warehouse, Settings.DEFAULTS.with(KeyedViewStore.MIN_ROW_COUNT, "0"));
  private final WorkKeySelector selector =
      new WorkKeySelector((DistributedQueryExecutor) fixture.executor, MIN_ROW_COUNT);

  @BeforeEach
  void loadTables() {
    warehouse.loadDistinctRows(events, MIN_ROW_COUNT);
    warehouse.loadDistinctRows(shipments, MIN_ROW_COUNT - 1);
  }

  @Test
  void givesAllKeyedViewsOfTheLargestTableOneKey() {
    for (Kind kind : List.of(Kind.INNER, Kind.LEFT, Kind.ANTI)) {
      assertThat(findKey(sumWeights(joinOnId(kind, events, shipments), HUB)))
          .isEqualTo(WorkKey.ofKeyedViews(events.id()));
      assertThat(findKey(sumWeights(joinOnId(kind, shipments, events), DAY)))
          .isEqualTo(WorkKey.ofKeyedViews(events.id()));
    }
  }

  @Test
  void groupsOtherPlansByShapeAndApartFromKeyedViews() {
    LogicalPlan plan = sumWeights(scanTable(events), HUB);

    assertThat(findKey(plan)).isEqualTo(WorkKey.ofQuery(events.id(), PlanShape.computeHash(plan)));
    assertThat(LongStream.range(-1_000, 1_000).mapToObj(shape -> WorkKey.ofQuery(1, shape)))
        .doesNotContain(WorkKey.ofKeyedViews(1));
  }

  @Test
  void returnsNoKeyForASmallTableOrAPlanWithoutViews() {
    assertThat(findKey(sumWeights(scanTable(shipments), HUB))).isNull();
    assertThat(findKey(scanTable(events))).isNull();
  }

  private WorkKey findKey(LogicalPlan plan) {
    return selector.findKey(plan, warehouse.getImage(), PlanShape.computeHash(plan));
  }

  private static LogicalPlan joinOnId(Kind kind, Table left, Table right) {
    PlanNode.Join.Key key =
        PlanNode.Join.Key.newBuilder().setLeftColumn(ID).setRightColumn(ID).build();
    return new LogicalPlan.Join(kind, scanTable(left), scanTable(right), List.of(key), null, 100);
  }
}
