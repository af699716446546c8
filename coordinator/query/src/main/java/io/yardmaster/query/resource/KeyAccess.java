package io.yardmaster.query.resource;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.ColumnUsage;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** How far a scan's predicate lets nodes seek on a prefix of the key (Q2). */
enum KeyAccess {
  /** The nodes read every row of the selected tablets. */
  NONE,
  /** The predicate has the first key column. Only a measurement shows how many rows that saves. */
  SEEK,
  /**
   * Equalities and IN lists fix the whole key, or its columns up to those of the distribution, for
   * which users choose columns with many distinct values.
   */
  SELECTIVE_SEEK;

  static KeyAccess analyzeScan(PhysicalPlan.TableScan scan) {
    Table table = scan.table();
    List<Column> columns = scan.scan().columns();
    IntUnaryOperator tableIndex = index -> table.getColumnIndex(columns.get(index).getColumnId());
    Expr predicate = scan.scan().predicate();
    if (predicate == null
        || !ColumnUsage.usesColumn(predicate, index -> tableIndex.applyAsInt(index) == 0)) {
      return NONE;
    }
    BitSet fixedColumns = new BitSet();
    for (Expr conjunct : predicate.getConjuncts()) {
      if (conjunct instanceof Expr.Call(String function, _, List<Expr> arguments)
          && (function.equals("equal") || function.equals("in"))
          && arguments.getFirst() instanceof Expr.ColumnReference column
          && Iterables.all(Iterables.skip(arguments, 1), Expr.Constant.class::isInstance)) {
        fixedColumns.set(tableIndex.applyAsInt(column.index()));
      }
    }
    int prefixLength = fixedColumns.nextClearBit(0);
    List<Integer> distributionIds = table.definition().getDistribution().getColumnIdsList();
    boolean fixesDistribution =
        !distributionIds.isEmpty()
            && Iterables.all(distributionIds, id -> table.getColumnIndex(id) < prefixLength);
    return fixesDistribution || prefixLength >= table.definition().getKeyColumnCount()
        ? SELECTIVE_SEEK
        : SEEK;
  }
}
