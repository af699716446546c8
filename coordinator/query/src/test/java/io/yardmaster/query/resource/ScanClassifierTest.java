package io.yardmaster.query.resource;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.joinOnHub;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.plan.DistributionLimits;
import io.yardmaster.query.plan.Fragmenter;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.SizeFeedback;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.store.ScanStatistics;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanClassifierTest {

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table oneBucket = warehouse.createUnpartitionedTable("one_bucket", 1);
  private final Table twoBuckets = warehouse.createUnpartitionedTable("two_buckets", 2);
  private final Table days = warehouse.createDailyTable("days");
  private final ScanHistory history = new ScanHistory();

  @ParameterizedTest
  @CsvSource({
    "seek, 100000000, POINT",
    "seekInEachPartition, 100000000, POINT",
    "oneTablet, 1000, POINT",
    "oneTablet, 100000, SMALL",
    "join, 10, POINT",
    "equalityInOneTablet, 100000000, SMALL",
    "equalityOnSecondKeyColumn, 100000000, LARGE",
    "equalityOnFirstKeyColumn, 100000000, LARGE",
    "export, 80000, MEDIUM",
    "export, 200000, EXPORT",
    "aggregate, 200000, SMALL",
    "aggregate, 600000, MEDIUM",
    "aggregate, 6000000, LARGE",
  })
  void classifiesAPlanBeforeItsFirstRun(
      String planName, long partitionRowCount, ScanClass expected) {
    warehouse.setRowCountStatistics(partitionRowCount);

    assertThat(classifyPlan(createPlan(planName, 3))).isEqualTo(expected);
  }

  /**
   * Each partition stores {@code rowCount} rows, and each run reads one of {@code
   * scannedRowCounts}.
   */
  @ParameterizedTest
  @CsvSource({
    "equalityOnFirstKeyColumn, 100000000, 40, 50, POINT",
    "equalityOnFirstKeyColumn, 100000000, 40 40 200000, 50, POINT",
    "equalityOnFirstKeyColumn, 100000000, 40 200000 200000 200000 200000 200000, 50, SMALL",
    "seek, 100000000, 50000000, 50, SMALL",
    "seekInEachPartition, 100000000, 50000000, 50, LARGE",
    // Only a LIMIT can have ended this scan early.
    "aggregate, 6000000, 40, 50, LARGE",
    "aggregate, 200000, 200000, 900, SMALL",
    "aggregate, 200000, 200000, 5000, MEDIUM",
  })
  void classifiesAPlanByWhatRunsWithOtherLiteralsHaveCost(
      String planName,
      long rowCount,
      String scannedRowCounts,
      long nanosPerRow,
      ScanClass expected) {
    warehouse.setRowCountStatistics(rowCount);

    for (String text : Splitter.on(' ').split(scannedRowCounts)) {
      long scannedRowCount = Long.parseLong(text);
      PhysicalPlan earlier = distributePlan(createPlan(planName, 2));
      findProfile(earlier)
          .recordScan(
              earlier.listPartitionScans(),
              new ScanStatistics(scannedRowCount, nanosPerRow * scannedRowCount));
    }

    assertThat(classifyPlan(createPlan(planName, 3))).isEqualTo(expected);
  }

  private LogicalPlan createPlan(String name, long literal) {
    Expr firstKey = compareColumn(DAY, "equal", literal);
    Expr secondKey = compareColumn(ID, "equal", literal);
    Expr eachDay =
        new Expr.Call(
            "in",
            Types.BOOLEAN,
            Stream.concat(
                    Stream.of(Plans.createColumn(DAY)),
                    LongStream.range(0, 8).mapToObj(Plans::createConstant))
                .toList());
    return switch (name) {
      case "seek" -> scanTable(twoBuckets, firstKey, secondKey);
      case "seekInEachPartition" -> scanTable(days, eachDay, secondKey);
      case "oneTablet" -> scanTable(oneBucket);
      case "join" -> joinOnHub(scanTable(oneBucket), scanTable(oneBucket));
      case "equalityInOneTablet" -> scanTable(oneBucket, compareColumn(HUB, "equal", literal));
      case "equalityOnSecondKeyColumn" -> scanTable(days, secondKey);
      case "equalityOnFirstKeyColumn" -> scanTable(twoBuckets, firstKey);
      case "export" -> scanTable(twoBuckets);
      case "aggregate" ->
          sumWeights(scanTable(twoBuckets, compareColumn(HUB, "less", literal)), HUB);
      default -> throw new IllegalArgumentException(name);
    };
  }

  private ScanClass classifyPlan(LogicalPlan plan) {
    PhysicalPlan physicalPlan = distributePlan(plan);
    return new ScanClassifier(physicalPlan, 1_024, 5_000_000)
        .classifyScans(
            physicalPlan.listPartitionScans(), ScanHistory.getRate(findProfile(physicalPlan)));
  }

  private ScanHistory.Profile findProfile(PhysicalPlan plan) {
    return plan instanceof PhysicalPlan.Gather gather
        ? history.findProfile(
            new FragmentTemplate(gather.input(), _ -> null, PhysicalPlan.TableScan::partitions))
        : findProfile(plan.getInputs().getFirst());
  }

  private PhysicalPlan distributePlan(LogicalPlan plan) {
    return new Fragmenter(
            warehouse.getImage(),
            new ScanPruner(),
            new DistributionLimits(2, 1 << 20),
            new SizeFeedback(),
            /* usesViews= */ true)
        .createPhysicalPlan(plan);
  }
}
