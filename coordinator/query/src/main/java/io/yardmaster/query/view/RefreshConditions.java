package io.yardmaster.query.view;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.query.plan.Fragmenter;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.pruning.ScanPruner;
import java.util.List;
import java.util.Optional;

/** Finds what must hold for the data, beyond its plan, for a stage to be cheap to refresh. */
final class RefreshConditions {
  /** Any view of fewer rows is read or built within tens of milliseconds. */
  private static final long MIN_ROW_COUNT = 100_000;

  private RefreshConditions() {}

  /** {@code groups} are those of the stage's views, over the columns of {@code scan}. */
  static Optional<String> findCondition(
      PhysicalPlan viewRoot, PhysicalPlan.TableScan scan, List<Expr> groups) {
    if (PartitionScan.estimateRowCount(scan.partitions()) < MIN_ROW_COUNT
        || !AccessPath.find(scan, scan.partitions().getFirst()).accessConjuncts().isEmpty()) {
      return Optional.empty();
    }
    for (PhysicalPlan node = viewRoot;
        !(node instanceof PhysicalPlan.TableScan);
        node = node.getInputs().getFirst()) {
      if (node.getInputs().getLast() instanceof PhysicalPlan.Broadcast broadcast
          && PartitionScan.estimateRowCount(broadcast.listPartitionScans())
              > Fragmenter.MAX_DIMENSION_ROW_COUNT) {
        return Optional.of("it scans again whenever the broadcast rows change");
      }
    }
    if (Iterables.any(
        scan.getConjuncts(),
        conjunct -> Expressions.containsNode(conjunct, RefreshConditions::isPatternMatch))) {
      return Optional.of("each new pattern is matched with every distinct value");
    }
    // Users distribute a table by columns with many values.
    List<Integer> columnIds = scan.table().definition().getDistribution().getColumnIdsList();
    if (!columnIds.isEmpty()
        && Iterables.all(
            ScanPruner.findColumns(columnIds, scan.scan().columns()),
            index ->
                Iterables.any(
                    groups,
                    group ->
                        group instanceof Expr.ColumnReference column && column.index() == index))) {
      return Optional.of(
          "each refresh reads a row for every value of "
              + String.join(
                  ", ", Lists.transform(columnIds, id -> scan.table().getColumn(id).getName())));
    }
    return Optional.empty();
  }

  private static boolean isPatternMatch(Expr expression) {
    return Expressions.isCallTo(expression, "like")
        || Expressions.isCallTo(expression, "regexp_like");
  }
}
