package io.yardmaster.query.cache;

import static io.yardmaster.query.testing.Plans.createCall;
import static io.yardmaster.query.testing.Plans.createColumn;
import static io.yardmaster.query.testing.Plans.createConstant;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.admission.Permit;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.store.ResultCache;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries of one shape, each with a view of its own, while all scans are refused. */
class SpeculativeBuildTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createUnpartitionedTable("events", 8);
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse,
          Settings.DEFAULTS
              .with(ResultCache.VERIFIED_ROWS_PER_SECOND, "0")
              .with(AdmissionSettings.MAX_QUEUE_LENGTH, "0"));

  @BeforeEach
  void loadRows() {
    warehouse.loadRandomRows(events, 100, new Random(1));
    warehouse.setRowCountStatistics(1_000_000);
  }

  @Test
  void buildsFewViewsForTheRetriesOfRefusedQueries() {
    var _ = occupyScanQueue();

    LongStream.range(10, 30).forEach(this::tryQueryTwice);

    assertThat(fixture.deltas.getSubscriptionCount()).isEqualTo(2);
  }

  @Test
  void buildsAViewForWhichAQueryHasScanned() {
    Permit permits = occupyScanQueue();
    LongStream.range(10, 30).forEach(this::tryQueryTwice);
    permits.close();

    assertThat(tryQueryTwice(29)).isTrue();

    assertThat(fixture.deltas.getSubscriptionCount()).isEqualTo(3);
  }

  @Test
  void keepsBuildingForRefusedQueriesWhileTheirViewsAreUsed() {
    var _ = occupyScanQueue();

    for (long divisor = 10; divisor < 30; divisor++) {
      assertThat(tryQueryTwice(divisor)).isTrue();
      assertThat(tryQuery(divisor)).isTrue();
    }
  }

  private Permit occupyScanQueue() {
    return fixture
        .admission
        .getQueue(ResourceGroup.MEDIUM_QUERIES)
        .requestPermit("other", Long.MAX_VALUE);
  }

  /** Returns whether the second attempt was answered. */
  private boolean tryQueryTwice(long divisor) {
    var _ = tryQuery(divisor);
    return tryQuery(divisor);
  }

  private boolean tryQuery(long divisor) {
    Expr remainder = createCall("modulo", createColumn(ID), createConstant(divisor));
    LogicalPlan plan =
        sumWeights(scanTable(events, createCall("less", remainder, createConstant(5L))), DAY);
    try {
      assertThat(fixture.runQuery(plan))
          .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
      return true;
    } catch (YardmasterException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
      return false;
    }
  }
}
