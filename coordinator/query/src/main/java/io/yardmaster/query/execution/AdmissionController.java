package io.yardmaster.query.execution;

import com.google.common.collect.Iterables;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts queries into classes with separate slots, so that analysts' large queries never queue ahead
 * of dashboards, and neither class can take all the CPU time that the nodes need for loads.
 * Thread-safe.
 */
final class AdmissionController {
  /** Scanning this many rows takes a node about 5 ms. */
  private static final long MAX_ROW_COUNT_WITHOUT_SLOT = 100_000;

  private static final long MIN_EXPORT_ROW_COUNT = 100_000;

  private final AdmissionQueue smallQueries;
  private final AdmissionQueue largeQueries;
  private final AdmissionQueue exports;
  private final AdmissionQueue memoryQueue;
  private final int largeTabletCount;
  private final long largeRowCount;

  AdmissionController(Settings settings, MeterRegistry meterRegistry, EventLoop eventLoop) {
    int maxQueueLength = settings.get(QuerySettings.MAX_QUEUE_LENGTH);
    AdmissionQueue.Limits smallLimits =
        new AdmissionQueue.Limits(
            settings.get(QuerySettings.SMALL_CONCURRENCY),
            maxQueueLength,
            "query_small",
            settings.get(QuerySettings.SMALL_MAX_QUEUE_DELAY),
            settings.get(QuerySettings.SMALL_QUEUE_TIMEOUT));
    AdmissionQueue.Limits largeLimits =
        new AdmissionQueue.Limits(
            settings.get(QuerySettings.LARGE_CONCURRENCY),
            maxQueueLength,
            "query_large",
            settings.get(QuerySettings.LARGE_MAX_QUEUE_DELAY),
            settings.get(QuerySettings.LARGE_QUEUE_TIMEOUT));
    smallQueries =
        new AdmissionQueue(QuerySettings.SMALL_CONCURRENCY.name(), smallLimits, eventLoop);
    largeQueries =
        new AdmissionQueue(QuerySettings.LARGE_CONCURRENCY.name(), largeLimits, eventLoop);
    exports =
        new AdmissionQueue(
            QuerySettings.EXPORT_CONCURRENCY.name(),
            largeLimits.withConcurrency(settings.get(QuerySettings.EXPORT_CONCURRENCY)),
            eventLoop);
    memoryQueue =
        new AdmissionQueue("memoryIntensiveConcurrency", largeLimits.withConcurrency(1), eventLoop);
    largeTabletCount = settings.get(QuerySettings.LARGE_TABLET_COUNT);
    largeRowCount = settings.get(QuerySettings.LARGE_ROW_COUNT);
    registerGauges(meterRegistry, "small", smallQueries);
    registerGauges(meterRegistry, "large", largeQueries);
    registerGauges(meterRegistry, "export", exports);
    registerGauges(meterRegistry, "memory", memoryQueue);
  }

  /** See {@link MemoryAdmission}. */
  AdmissionQueue getMemoryQueue() {
    return memoryQueue;
  }

  /** Returns the queue for {@code plan}, or null for a look-up, which reads at most one tablet. */
  @Nullable AdmissionQueue selectQueue(PhysicalPlan plan) {
    List<PartitionScan> partitions = plan.listPartitionScans();
    int tabletCount = PartitionScan.countTablets(partitions);
    long rowCount = PartitionScan.estimateRowCount(partitions);
    boolean isSmallScan = tabletCount <= 1 && rowCount <= MAX_ROW_COUNT_WITHOUT_SLOT;
    if (isSmallScan || (tabletCount == 1 && hasEquality(partitions.getFirst()))) {
      boolean readsFewRows = isSmallScan || partitions.getFirst().hasPrunedBuckets();
      return readsFewRows && !hasJoin(plan) ? null : smallQueries;
    }

    if (isExport(plan)) {
      return exports;
    }
    return tabletCount > largeTabletCount || rowCount > largeRowCount ? largeQueries : smallQueries;
  }

  /**
   * Returns whether {@code plan} is certain to return many rows, which costs far more than scanning
   * them.
   */
  static boolean isExport(PhysicalPlan plan) {
    return switch (plan) {
      case PhysicalPlan.Gather gather -> isExport(gather.input());
      case PhysicalPlan.Operation(LogicalPlan.Project _, List<PhysicalPlan> inputs) ->
          isExport(inputs.getFirst());
      case PhysicalPlan.TableScan scan ->
          PartitionScan.estimateRowCount(scan.partitions()) >= MIN_EXPORT_ROW_COUNT
              && scan.getConjuncts().isEmpty();
      default -> false;
    };
  }

  /** A join can multiply few rows into any number. */
  private static boolean hasJoin(PhysicalPlan plan) {
    return plan instanceof PhysicalPlan.Operation(LogicalPlan.Join _, _)
        || Iterables.any(plan.getInputs(), AdmissionController::hasJoin);
  }

  private static boolean hasEquality(PartitionScan scan) {
    return scan.conjuncts().stream()
        .anyMatch(
            conjunct -> conjunct instanceof Expr.Call call && call.function().equals("equal"));
  }

  private static void registerGauges(
      MeterRegistry meterRegistry, String name, AdmissionQueue queue) {
    Gauge.builder("yardmaster.query.running", queue::getRunningCount)
        .tag("class", name)
        .register(meterRegistry);
    Gauge.builder("yardmaster.query.waiting", queue::getWaitingCount)
        .tag("class", name)
        .register(meterRegistry);
  }
}
