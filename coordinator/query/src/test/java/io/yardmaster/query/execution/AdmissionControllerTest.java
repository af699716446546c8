package io.yardmaster.query.execution;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.joinOnHub;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.plan.DistributionLimits;
import io.yardmaster.query.plan.Fragmenter;
import io.yardmaster.query.plan.SizeFeedback;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.query.testing.ManualEventLoop;
import io.yardmaster.query.testing.TestWarehouse;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table oneBucket = warehouse.createUnpartitionedTable("one_bucket", 1);
  private final Table twoBuckets = warehouse.createUnpartitionedTable("two_buckets", 2);

  @Test
  void needsNoSlotForALookUpOrOneSmallTablet() {
    assertThat(findQueryClass(scanTable(twoBuckets, compareColumn(ID, "equal", 7)), 100_000_000))
        .isEmpty();
    assertThat(findQueryClass(scanTable(oneBucket), 1_000)).isEmpty();
  }

  @Test
  void needsASlotForAnEqualityThatMayScanALargeTablet() {
    assertThat(findQueryClass(scanTable(oneBucket, compareColumn(HUB, "equal", 7)), 100_000_000))
        .contains("small");
  }

  @Test
  void needsASlotForAJoinWithoutAnyScan() {
    assertThat(findQueryClass(joinOnHub(scanTable(oneBucket), scanTable(oneBucket)), 0))
        .contains("small");
  }

  @Test
  void separatesAnExportFromAnAggregateOfTheSameRows() {
    LogicalPlan export = scanTable(twoBuckets);

    assertThat(findQueryClass(export, 200_000)).contains("export");
    assertThat(findQueryClass(sumWeights(export, HUB), 200_000)).contains("small");
    assertThat(findQueryClass(sumWeights(export, HUB), 6_000_000)).contains("large");
  }

  /** Returns the class of the slot that {@code plan} takes, as the metrics show it. */
  private Optional<String> findQueryClass(LogicalPlan plan, long partitionRowCount) {
    if (partitionRowCount > 0) {
      warehouse.setRowCountStatistics(partitionRowCount);
    }
    MeterRegistry registry = new SimpleMeterRegistry();
    Fragmenter fragmenter =
        new Fragmenter(
            warehouse.getImage(),
            new ScanPruner(),
            new DistributionLimits(2, 1 << 20),
            new SizeFeedback());
    AdmissionQueue queue =
        new AdmissionController(Settings.DEFAULTS, registry, new ManualEventLoop())
            .selectQueue(fragmenter.createPhysicalPlan(plan));
    if (queue != null) {
      var _ = queue.requestTicket("analyst");
    }
    return registry.get("yardmaster.query.running").gauges().stream()
        .filter(gauge -> gauge.value() == 1)
        .findFirst()
        .map(gauge -> gauge.getId().getTag("class"));
  }
}
