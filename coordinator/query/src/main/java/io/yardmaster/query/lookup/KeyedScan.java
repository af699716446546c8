package io.yardmaster.query.lookup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.IndexFormat;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.query.pruning.KeySeeks;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * A scan of one partition that seeks to the keys of its index entries. It keeps its own predicate,
 * so an obsolete entry or a colliding hash adds no row.
 *
 * @param seekCount an estimate. Each tablet that is read seeks to all keys.
 */
record KeyedScan(LogicalPlan plan, long seekCount) {

  static KeyedScan create(
      LogicalPlan.Scan scan, Table table, PartitionScan partition, SmallInput entries) {
    List<Column> keyColumns = table.getKeyColumns();
    int prefixLength = KeySeeks.getSelectivePrefixLength(table);
    List<Column> columns = new ArrayList<>(scan.columns());
    List<Expr> conjuncts = new ArrayList<>(requireNonNull(scan.predicate()).getConjuncts());
    long prefixCount = 1;
    for (int key = 0; key <= prefixLength && key < keyColumns.size(); key++) {
      Collection<Object> values =
          entries.listValues(IndexFormat.FIRST_KEY_COLUMN + key, /* nullSafe= */ true);
      if (values == null) {
        continue;
      }
      Column column = keyColumns.get(key);
      if (!columns.contains(column)) {
        columns.add(column);
      }
      if (key < prefixLength) {
        conjuncts.add(
            KeyPushdown.createMembership(columns.indexOf(column), column.getType(), values));
        prefixCount = LongMath.saturatedMultiply(prefixCount, values.size());
      } else {
        conjuncts.addAll(
            IndexSeek.createRange(
                columns.indexOf(column),
                column.getType(),
                values.iterator().next(),
                Iterables.getLast(values)));
      }
    }
    LogicalPlan plan =
        new LogicalPlan.Scan(
            scan.tableId(),
            List.of(partition.partition().definition().getName()),
            List.copyOf(columns),
            Expressions.createConjunction(conjuncts),
            entries.countRows());
    return new KeyedScan(
        columns.size() == scan.columns().size()
            ? plan
            : new LogicalPlan.Project(plan, Expressions.referenceColumns(scan.types())),
        LongMath.saturatedMultiply(prefixCount, Math.min(prefixCount, partition.buckets().size())));
  }
}
