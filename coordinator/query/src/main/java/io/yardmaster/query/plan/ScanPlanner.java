package io.yardmaster.query.plan;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.pruning.ScanPruner;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves logical scans against one image. */
public final class ScanPlanner {
  private final MetadataImage image;
  private final ScanPruner pruner;

  ScanPlanner(MetadataImage image, ScanPruner pruner) {
    this.image = image;
    this.pruner = pruner;
  }

  /** Returns what {@code scan} reads in {@code image}. */
  public static List<PartitionScan> selectPartitions(
      LogicalPlan.Scan scan, MetadataImage image, ScanPruner pruner) {
    Table table = image.catalog().getTable(scan.tableId()).viewAreaOf(scan.partitionNames());
    List<Expr> conjuncts = scan.predicate() == null ? List.of() : scan.predicate().getConjuncts();
    List<PartitionScan> partitions =
        pruner.selectPartitions(image, table, scan.columns(), conjuncts);
    if (!scan.partitionNames().isEmpty()) {
      Set<Long> namedIds =
          Set.copyOf(
              Lists.transform(
                  table.selectPartitions(scan.partitionNames()), PartitionIndex.Entry::id));
      partitions =
          partitions.stream()
              .filter(partition -> namedIds.contains(partition.partition().id()))
              .toList();
    }
    return partitions;
  }

  /** A scan that has nothing to read becomes an empty relation, and calls no node. */
  Subplan planScan(LogicalPlan.Scan scan) {
    Table table = image.catalog().getTable(scan.tableId()).viewAreaOf(scan.partitionNames());
    List<PartitionScan> partitions = selectPartitions(scan, image, pruner);
    if (partitions.isEmpty()) {
      return Subplan.onCoordinator(
          new PhysicalPlan.Operation(new LogicalPlan.Values(scan.types(), List.of()), List.of()));
    }
    int tabletCount = PartitionScan.countTablets(partitions);
    return new Subplan(
        new PhysicalPlan.TableScan(scan, table, partitions),
        Subplan.Location.SCAN_NODES,
        findTabletKey(scan, table.definition(), partitions.size(), tabletCount),
        Math.min(tabletCount, image.nodes().size()));
  }

  /**
   * Returns an upper bound on the rows of a plan that only filters and projects a table, literal
   * rows or the result of a LIMIT. For any other plan, and above {@code maxRowCount}, returns some
   * higher number.
   */
  long computeRowCountBound(LogicalPlan plan, long maxRowCount) {
    return switch (plan) {
      case LogicalPlan.Filter _, LogicalPlan.Project _ ->
          computeRowCountBound(plan.getInputs().getFirst(), maxRowCount);
      case LogicalPlan.Sort sort -> sort.limit().orElse(Long.MAX_VALUE);
      case LogicalPlan.Scan scan -> StoredRows.countRows(image, scan, maxRowCount);
      case LogicalPlan.Values values -> (long) values.estimatedRowCount();
      default -> Long.MAX_VALUE;
    };
  }

  /** Returns the scanned columns that decide which of the selected tablets holds a row, or null. */
  private static @Nullable List<Integer> findTabletKey(
      LogicalPlan.Scan scan, TableDefinition table, int partitionCount, int tabletCount) {
    List<Integer> columnIds = new ArrayList<>();
    if (partitionCount > 1) {
      columnIds.addAll(table.getPartitioning().getColumnIdsList());
    }
    if (tabletCount > partitionCount) {
      if (table.getDistribution().getColumnIdsCount() == 0) {
        return null;
      }
      columnIds.addAll(table.getDistribution().getColumnIdsList());
    }
    List<Integer> keyColumns = ScanPruner.findColumns(columnIds, scan.columns());
    for (int column : keyColumns) {
      // -0 and 0 form one group, but hash to different buckets.
      if (column < 0 || Types.isFloatingPoint(scan.columns().get(column).getType())) {
        return null;
      }
    }
    return keyColumns;
  }
}
