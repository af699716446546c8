package io.yardmaster.query.routing;

import com.google.common.graph.Traverser;
import io.yardmaster.cluster.ownership.WorkKey;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.execution.DistributedQueryExecutor;
import io.yardmaster.query.plan.PlanCost;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides whether a plan has owners, and with which other plans it shares them. */
final class WorkKeySelector {
  /** A larger plan costs more to send than its entries save. */
  private static final long MAX_EXPRESSION_NODE_COUNT = 5_000;

  private final DistributedQueryExecutor localExecutor;
  private final int minRowCount;

  WorkKeySelector(DistributedQueryExecutor localExecutor, int minRowCount) {
    this.localExecutor = localExecutor;
    this.minRowCount = minRowCount;
  }

  /** Returns the key of the plan's largest table, unless the plan should run where it arrives. */
  @Nullable WorkKey findKey(LogicalPlan plan, MetadataImage image, long shape) {
    Map<Long, Long> rowCountsByTableId = new TreeMap<>();
    for (LogicalPlan node : Traverser.forTree(LogicalPlan::getInputs).depthFirstPreOrder(plan)) {
      if (node instanceof LogicalPlan.Scan scan) {
        rowCountsByTableId.computeIfAbsent(scan.tableId(), tableId -> countRows(image, tableId));
      }
    }
    Map.Entry<Long, Long> largest =
        Collections.max(rowCountsByTableId.entrySet(), Map.Entry.comparingByValue());
    if (largest.getValue() < minRowCount) {
      return null;
    }
    PlanCost cost = PlanCost.estimate(plan, image.catalog());
    if (cost.isHeavy() || cost.nodeCount() > MAX_EXPRESSION_NODE_COUNT) {
      return null;
    }
    if (localExecutor.hasKeyedView(plan, image)) {
      return WorkKey.ofKeyedViews(largest.getKey());
    }
    return localExecutor.canMaintainPlan(plan, image, largest.getKey())
        ? WorkKey.ofQuery(largest.getKey(), shape)
        : null;
  }

  private static long countRows(MetadataImage image, long tableId) {
    return image.catalog().getTable(tableId).partitions().getEntries().stream()
        .mapToLong(entry -> image.getPartition(entry.id()).rowCount())
        .sum();
  }
}
