package io.yardmaster.query.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.store.ResultCache;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryCompactionTest {
  private static final int ROWS_PER_LOAD = 12_000;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createUnpartitionedTable("events", 2);
  private final LogicalPlan panel =
      Plans.sumWeights(
          Plans.scanTable(events, Plans.compareColumn(TestWarehouse.HUB, "equal", 1)),
          TestWarehouse.DAY,
          TestWarehouse.ID,
          TestWarehouse.WEIGHT);
  private final Random random = new Random(1);

  @Test
  void mergesLargeRunsInTheBackground() {
    ExecutorFixture fixture = createEntryWithTwoLargeRuns("256MiB");
    double uncompactedBytes = getCacheBytes(fixture);

    fixture.advanceClock(Duration.ofSeconds(3));

    assertThat(getCacheBytes(fixture)).isLessThan(uncompactedBytes);
    assertThat(loadAndCountScannedTablets(fixture, 10)).isZero();
  }

  @Test
  void keepsRunsWhoseMergeDoesNotFitTheMemory() {
    ExecutorFixture fixture = createEntryWithTwoLargeRuns("16MiB");
    double uncompactedBytes = getCacheBytes(fixture);

    fixture.advanceClock(Duration.ofSeconds(3));

    assertThat(getCacheBytes(fixture)).isEqualTo(uncompactedBytes);
    assertThat(loadAndCountScannedTablets(fixture, 10)).isZero();
  }

  private ExecutorFixture createEntryWithTwoLargeRuns(String cacheBytes) {
    ExecutorFixture fixture =
        new ExecutorFixture(
            warehouse,
            Settings.DEFAULTS
                .with(AdmissionSettings.RESULT_CACHE_BYTES, cacheBytes)
                .with(ResultCache.VERIFIED_ROWS_PER_SECOND, "0"));
    assertThat(loadAndCountScannedTablets(fixture, ROWS_PER_LOAD)).isPositive();
    assertThat(loadAndCountScannedTablets(fixture, 0)).isPositive();
    assertThat(loadAndCountScannedTablets(fixture, ROWS_PER_LOAD)).isZero();
    return fixture;
  }

  private int loadAndCountScannedTablets(ExecutorFixture fixture, int rowCount) {
    warehouse.loadRandomRows(events, rowCount, random);
    assertThat(fixture.runQuery(panel))
        .isEqualTo(warehouse.computeExpectedRows(panel, warehouse.getImage()));
    return fixture.nodes.takeScannedTabletCount();
  }

  private static double getCacheBytes(ExecutorFixture fixture) {
    return fixture.meterRegistry.get("yardmaster.query.result_cache.bytes").gauge().value();
  }
}
