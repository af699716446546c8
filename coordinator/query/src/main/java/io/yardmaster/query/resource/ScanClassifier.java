package io.yardmaster.query.resource;

import com.google.common.collect.Iterables;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the resource group of one attempt from the scans that it sends to storage nodes. What the
 * result cache answers is never sent, and so does not count.
 */
final class ScanClassifier {
  /** Scanning this many rows takes a node about 5 ms. */
  private static final long MAX_POINT_QUERY_ROW_COUNT = 100_000;

  private static final long MIN_EXPORT_ROW_COUNT = 100_000;

  /** A dashboard that misses more rows than this in the result cache waits for a build. */
  private static final long MAX_SMALL_ROW_COUNT = 500_000;

  private static final long MAX_SMALL_RESULT_ROW_COUNT = 10_000;

  private final PhysicalPlan plan;
  private final int largeTabletCount;
  private final long largeRowCount;
  private int sentTabletCount;
  private long sentRowCount;

  ScanClassifier(PhysicalPlan plan, int largeTabletCount, long largeRowCount) {
    this.plan = plan;
    this.largeTabletCount = largeTabletCount;
    this.largeRowCount = largeRowCount;
  }

  /** Returns the group for {@code scans} and those sent before, or null for a point query. */
  @Nullable ResourceGroup classifyScans(List<PartitionScan> scans) {
    int tabletCount = sentTabletCount + PartitionScan.countTablets(scans);
    long rowCount = sentRowCount + PartitionScan.estimateRowCount(scans);
    boolean isSmallScan = tabletCount <= 1 && rowCount <= MAX_POINT_QUERY_ROW_COUNT;
    if (isSmallScan || (tabletCount == 1 && scans.getFirst().hasEquality())) {
      boolean readsFewRows = isSmallScan || scans.getFirst().hasPrunedBuckets();
      return readsFewRows && !hasJoin(plan, _ -> true) ? null : ResourceGroup.SMALL_QUERIES;
    }
    long resultRowCount = estimateMinResultRowCount(plan);
    if (resultRowCount >= MIN_EXPORT_ROW_COUNT) {
      return ResourceGroup.EXPORTS;
    }
    if (tabletCount > largeTabletCount || rowCount > largeRowCount) {
      return ResourceGroup.LARGE_QUERIES;
    }
    boolean isQuadratic = hasJoin(plan, join -> join.keys().isEmpty());
    return (isQuadratic ? rowCount * rowCount : rowCount) > MAX_SMALL_ROW_COUNT
            || resultRowCount > MAX_SMALL_RESULT_ROW_COUNT
        ? ResourceGroup.MEDIUM_QUERIES
        : ResourceGroup.SMALL_QUERIES;
  }

  void addSentScans(List<PartitionScan> scans) {
    sentTabletCount += PartitionScan.countTablets(scans);
    sentRowCount += PartitionScan.estimateRowCount(scans);
  }

  /**
   * Returns the rows that {@code plan} is certain to return, which costs far more than scanning.
   */
  private static long estimateMinResultRowCount(PhysicalPlan plan) {
    return switch (plan) {
      case PhysicalPlan.Gather gather -> estimateMinResultRowCount(gather.input());
      case PhysicalPlan.Operation(LogicalPlan.Project _, List<PhysicalPlan> inputs) ->
          estimateMinResultRowCount(inputs.getFirst());
      case PhysicalPlan.TableScan scan ->
          scan.getConjuncts().isEmpty() ? PartitionScan.estimateRowCount(scan.partitions()) : 0;
      default -> 0;
    };
  }

  /** A join can multiply few rows into any number. */
  private static boolean hasJoin(PhysicalPlan plan, Predicate<LogicalPlan.Join> condition) {
    return (plan instanceof PhysicalPlan.Operation(LogicalPlan.Join join, _)
            && condition.test(join))
        || Iterables.any(plan.getInputs(), input -> hasJoin(input, condition));
  }
}
