package io.yardmaster.query.view;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.ColumnUsage;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.pruning.ScanPruner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The conjuncts of a partition's scan, divided by whether they reduce the rows that nodes read.
 *
 * @param accessConjuncts prune buckets or seek a key prefix. A view keeps them, so it has no row of
 *     a pruned bucket, and its scan costs no more than the query's.
 * @param filterConjuncts the others, without those that the partition's bounds imply
 */
record AccessPath(List<Expr> accessConjuncts, List<Expr> filterConjuncts) {
  static AccessPath find(PhysicalPlan.TableScan scan, PartitionScan partition) {
    List<Integer> prunedColumns =
        partition.hasPrunedBuckets()
            ? ScanPruner.findColumns(
                scan.table().definition().getDistribution().getColumnIdsList(),
                scan.scan().columns())
            : List.of();
    List<Expr> conjuncts = partition.conjuncts();
    List<Expr> keyPrefix = listKeyPrefixEqualities(scan, conjuncts);
    int requiredCount = conjuncts.size() - partition.impliedConjunctCount();
    List<Expr> accessConjuncts = new ArrayList<>();
    List<Expr> filterConjuncts = new ArrayList<>();
    for (Expr conjunct : conjuncts.subList(0, requiredCount)) {
      boolean reducesReads =
          keyPrefix.contains(conjunct) || ColumnUsage.usesColumn(conjunct, prunedColumns::contains);
      (reducesReads ? accessConjuncts : filterConjuncts).add(conjunct);
    }
    if (!accessConjuncts.isEmpty()) {
      accessConjuncts.addAll(conjuncts.subList(requiredCount, conjuncts.size()));
    }
    return new AccessPath(accessConjuncts, filterConjuncts);
  }

  private static List<Expr> listKeyPrefixEqualities(
      PhysicalPlan.TableScan scan, List<Expr> conjuncts) {
    Map<Integer, Expr> equalitiesByTableColumn = new HashMap<>();
    for (Expr conjunct : conjuncts) {
      if (conjunct instanceof Expr.Call call
          && call.function().equals("equal")
          && call.arguments().getFirst() instanceof Expr.ColumnReference column
          && call.arguments().getLast() instanceof Expr.Constant) {
        int columnId = scan.scan().columns().get(column.index()).getColumnId();
        equalitiesByTableColumn.put(scan.table().getColumnIndex(columnId), conjunct);
      }
    }
    List<Expr> prefix = new ArrayList<>();
    while (prefix.size() < scan.table().definition().getKeyColumnCount()
        && equalitiesByTableColumn.containsKey(prefix.size())) {
      prefix.add(equalitiesByTableColumn.get(prefix.size()));
    }
    return prefix;
  }
}
