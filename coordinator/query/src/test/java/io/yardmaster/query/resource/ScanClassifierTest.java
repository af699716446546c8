package io.yardmaster.query.resource;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.joinOnHub;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.plan.DistributionLimits;
import io.yardmaster.query.plan.Fragmenter;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.SizeFeedback;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.query.testing.TestWarehouse;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ScanClassifierTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table oneBucket = warehouse.createUnpartitionedTable("one_bucket", 1);
  private final Table twoBuckets = warehouse.createUnpartitionedTable("two_buckets", 2);

  @Test
  void needsNoPermitForAPointQueryOrOneSmallTablet() {
    assertThat(findGroup(scanTable(twoBuckets, compareColumn(ID, "equal", 7)), 100_000_000))
        .isEmpty();
    assertThat(findGroup(scanTable(oneBucket), 1_000)).isEmpty();
  }

  @Test
  void needsAPermitForAnEqualityThatMayScanALargeTablet() {
    assertThat(findGroup(scanTable(oneBucket, compareColumn(HUB, "equal", 7)), 100_000_000))
        .contains(ResourceGroup.SMALL_QUERIES);
  }

  @Test
  void needsAPermitForAJoinOfSmallTablets() {
    assertThat(findGroup(joinOnHub(scanTable(oneBucket), scanTable(oneBucket)), 10))
        .contains(ResourceGroup.SMALL_QUERIES);
  }

  @Test
  void separatesAnExportFromAnAggregateOfTheSameRows() {
    LogicalPlan export = scanTable(twoBuckets);

    assertThat(findGroup(export, 200_000)).contains(ResourceGroup.EXPORTS);
    assertThat(findGroup(sumWeights(export, HUB), 200_000)).contains(ResourceGroup.SMALL_QUERIES);
    assertThat(findGroup(sumWeights(export, HUB), 6_000_000)).contains(ResourceGroup.LARGE_QUERIES);
  }

  @Test
  void keepsMediumScansAndResultsOutOfTheQueueOfDashboards() {
    LogicalPlan export = scanTable(twoBuckets);

    assertThat(findGroup(export, 80_000)).contains(ResourceGroup.MEDIUM_QUERIES);
    assertThat(findGroup(sumWeights(export, HUB), 600_000)).contains(ResourceGroup.MEDIUM_QUERIES);
  }

  private Optional<ResourceGroup> findGroup(LogicalPlan plan, long partitionRowCount) {
    warehouse.setRowCountStatistics(partitionRowCount);
    Fragmenter fragmenter =
        new Fragmenter(
            warehouse.getImage(),
            new ScanPruner(),
            new DistributionLimits(2, 1 << 20),
            new SizeFeedback());
    PhysicalPlan physicalPlan = fragmenter.createPhysicalPlan(plan);
    return Optional.ofNullable(
        new ScanClassifier(physicalPlan, 1_024, 5_000_000)
            .classifyScans(physicalPlan.listPartitionScans()));
  }
}
