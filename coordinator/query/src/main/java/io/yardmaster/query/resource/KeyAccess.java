package io.yardmaster.query.resource;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.ColumnUsage;
import io.yardmaster.query.pruning.KeySeeks;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** How far a scan's predicate lets nodes seek on a prefix of the key (Q2). */
enum KeyAccess {
  /** The nodes read every row of the selected tablets. */
  NONE,
  /** The predicate has the first key column. Only a measurement shows how many rows that saves. */
  SEEK,
  /** See {@link KeySeeks#countSelectiveSeeks}. */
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
    return KeySeeks.countSelectiveSeeks(table, columns, predicate).isPresent()
        ? SELECTIVE_SEEK
        : SEEK;
  }
}
