package io.yardmaster.query.execution;

import com.google.common.collect.Multiset;
import io.yardmaster.engine.plan.PlanNodeOperator;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.query.cache.PartitionSource;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.PlanPrinter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Knows where to find the statistics of each operator of one attempt, for EXPLAIN ANALYZE. */
final class ExecutionProfile {
  private record LocalOperator(PhysicalPlan node, PlanNodeOperator operator) {}

  private record CacheUse(CacheMode mode, Multiset<PartitionSource> sources) {}

  private record RemoteStage(List<PhysicalPlan> nodes, StageOutput output) {}

  private final List<LocalOperator> operators = new ArrayList<>();
  private final List<RemoteStage> stages = new ArrayList<>();
  private final IdentityHashMap<PhysicalPlan, CacheUse> cacheUses = new IdentityHashMap<>(2);

  /** The stage may add to {@code sources} later. */
  void addCacheUse(PhysicalPlan.Gather gather, CacheMode mode, Multiset<PartitionSource> sources) {
    cacheUses.put(gather, new CacheUse(mode, sources));
  }

  /**
   * Returns why one of the stages has scanned, or an empty string if none has. A stage that the
   * cache cannot maintain takes precedence, because its user can change it.
   */
  String getScanReason() {
    String missReason = "";
    for (CacheUse use : cacheUses.values()) {
      String reason = use.mode().getScanReason(use.sources());
      if (!reason.isEmpty()) {
        if (!(use.mode() instanceof CacheMode.Incremental)) {
          return reason;
        }
        missReason = reason;
      }
    }
    return missReason;
  }

  void addOperator(PhysicalPlan node, PlanNodeOperator operator) {
    operators.add(new LocalOperator(node, operator));
  }

  /** {@code nodes} are in the order of the stage's encoded plan. */
  void addStage(List<PhysicalPlan> nodes, StageOutput output) {
    stages.add(new RemoteStage(nodes, output));
  }

  /** Operators below an Exchange have no figures: their last pages go to other nodes (Q4). */
  List<String> describePlan(PhysicalPlan plan) {
    IdentityHashMap<PhysicalPlan, String> annotations = new IdentityHashMap<>();
    for (LocalOperator local : operators) {
      annotations.put(
          local.node(),
          " (%s)".formatted(formatStatistics(List.of(local.operator().getStatistics()))));
    }
    IdentityHashMap<PhysicalPlan, List<OperatorStatistics>> remoteStatistics =
        new IdentityHashMap<>();
    IdentityHashMap<PhysicalPlan, Set<Long>> storageNodeIds = new IdentityHashMap<>();
    for (RemoteStage stage : stages) {
      for (StageOutput.FragmentStatistics fragment : stage.output().getStatistics()) {
        List<OperatorStatistics> operators = mergeScans(fragment.operators(), stage.nodes().size());
        for (int index = 0; index < operators.size(); index++) {
          PhysicalPlan node = stage.nodes().get(index);
          remoteStatistics.computeIfAbsent(node, _ -> new ArrayList<>()).add(operators.get(index));
          storageNodeIds.computeIfAbsent(node, _ -> new HashSet<>()).add(fragment.nodeId());
        }
      }
    }
    remoteStatistics.forEach(
        (node, fragments) ->
            annotations.put(
                node,
                " (fragments=%d nodes=%d %s)"
                    .formatted(
                        fragments.size(),
                        storageNodeIds.getOrDefault(node, Set.of()).size(),
                        formatStatistics(fragments))));
    return PlanPrinter.printPlan(
        plan, node -> describeCacheUse(node) + annotations.getOrDefault(node, ""));
  }

  private String describeCacheUse(PhysicalPlan node) {
    CacheUse use = cacheUses.get(node);
    return use == null
        ? ""
        : use.mode().describeMode() + PartitionSource.formatCounts(use.sources());
  }

  /** A scan with a key list for each tablet is several scans, followed by their union. */
  private static List<OperatorStatistics> mergeScans(
      List<OperatorStatistics> operators, int nodeCount) {
    int scanCount = operators.size() - nodeCount;
    if (scanCount <= 0) {
      return operators;
    }
    OperatorStatistics.Builder union = operators.get(scanCount).toBuilder();
    for (OperatorStatistics scan : operators.subList(0, scanCount)) {
      union
          .setScannedRowCount(union.getScannedRowCount() + scan.getScannedRowCount())
          .setElapsedNanos(union.getElapsedNanos() + scan.getElapsedNanos());
    }
    List<OperatorStatistics> merged =
        new ArrayList<>(operators.subList(scanCount, operators.size()));
    merged.set(0, union.build());
    return merged;
  }

  /** Rows are summed over the fragments; time and memory are the highest of any. */
  private static String formatStatistics(List<OperatorStatistics> statistics) {
    long scannedRowCount =
        statistics.stream().mapToLong(OperatorStatistics::getScannedRowCount).sum();
    return String.format(
        Locale.ROOT,
        "%srows=%d time=%.3fms memoryBytes=%d",
        scannedRowCount > 0 ? "scannedRows=" + scannedRowCount + " " : "",
        statistics.stream().mapToLong(OperatorStatistics::getOutputRowCount).sum(),
        statistics.stream().mapToLong(OperatorStatistics::getElapsedNanos).max().orElse(0) / 1e6,
        statistics.stream().mapToLong(OperatorStatistics::getPeakMemoryBytes).max().orElse(0));
  }
}
