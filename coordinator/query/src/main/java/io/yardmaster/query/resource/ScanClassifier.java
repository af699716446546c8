package io.yardmaster.query.resource;

import com.google.common.collect.Iterables;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.resultcache.store.ScanRate;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses the class of one attempt from the rows that its scans are expected to read. What the
 * result cache answers is never sent, and so does not count.
 */
final class ScanClassifier {
  static final long MAX_POINT_ROW_COUNT = 10_000;

  /** Scanning this many rows takes a node about 5 ms. */
  private static final long MAX_SMALL_TABLET_ROW_COUNT = 100_000;

  /** A row with costlier expressions counts as several. Busy nodes stay below this time. */
  private static final double MAX_ORDINARY_NANOS_PER_ROW = 1_000;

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

  /** Returns the class of {@code scans} together with those sent before. */
  ScanClass classifyScans(List<PartitionScan> scans, ScanRate rate) {
    int tabletCount = sentTabletCount + PartitionScan.countTablets(scans);
    long rowCount = sentRowCount + estimateCostInRows(scans, rate);
    if (tabletCount > largeTabletCount) {
      return classifyLargeScan();
    }
    boolean hasExchange = containsNode(plan, PhysicalPlan.Exchange.class::isInstance);
    // Such a join multiplies its inputs.
    boolean isQuadratic = hasJoin(join -> join.keys().isEmpty());
    if (rowCount <= Math.min(MAX_POINT_ROW_COUNT, largeRowCount) && !hasExchange && !isQuadratic) {
      return ScanClass.POINT;
    }
    if (tabletCount == 1
        && !hasExchange
        && (rowCount <= MAX_SMALL_TABLET_ROW_COUNT || scans.getFirst().hasEquality())) {
      return ScanClass.SMALL;
    }
    long resultRowCount = estimateMinResultRowCount(plan);
    if (resultRowCount >= MIN_EXPORT_ROW_COUNT || rowCount > largeRowCount) {
      return classifyLargeScan();
    }
    // The fragments of a shuffle wait for each other, and so cannot queue for their nodes.
    return (isQuadratic ? rowCount * rowCount : rowCount) > MAX_SMALL_ROW_COUNT
            || resultRowCount > MAX_SMALL_RESULT_ROW_COUNT
            || hasExchange
        ? ScanClass.MEDIUM
        : ScanClass.SMALL;
  }

  void addSentScans(List<PartitionScan> scans, ScanRate rate) {
    sentTabletCount += PartitionScan.countTablets(scans);
    sentRowCount += estimateCostInRows(scans, rate);
  }

  private ScanClass classifyLargeScan() {
    return estimateMinResultRowCount(plan) >= MIN_EXPORT_ROW_COUNT
        ? ScanClass.EXPORT
        : ScanClass.LARGE;
  }

  private static long estimateCostInRows(List<PartitionScan> scans, ScanRate rate) {
    long scannedRowCount = rate.estimateScannedRowCount(PartitionScan.estimateRowCount(scans));
    return (long) (scannedRowCount * Math.max(1, rate.nanosPerRow() / MAX_ORDINARY_NANOS_PER_ROW));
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

  private boolean hasJoin(Predicate<LogicalPlan.Join> condition) {
    return containsNode(
        plan,
        node ->
            node instanceof PhysicalPlan.Operation(LogicalPlan.Join join, _)
                && condition.test(join));
  }

  private static boolean containsNode(PhysicalPlan plan, Predicate<PhysicalPlan> condition) {
    return condition.test(plan)
        || Iterables.any(plan.getInputs(), input -> containsNode(input, condition));
  }
}
