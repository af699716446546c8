package io.yardmaster.resultcache.view;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.List;

/**
 * The scanned {@code columns} of a table, followed by what joins with constant rows append. Each
 * source row depends on one table row, so changed source rows follow from changed table rows.
 */
record RowSource(List<Column> columns, List<ConstantJoin> joins, List<DataType> types) {
  /** {@code leftColumns} are the preceding source columns, followed by computed join keys. */
  record ConstantJoin(List<Expr> leftColumns, PlanNode.Values rightRows, PlanNode.Join join) {}

  RowSource(List<Column> columns) {
    this(columns, List.of(), List.copyOf(Lists.transform(columns, Column::getType)));
  }

  /** Appends the nodes that return the source rows which satisfy {@code conjuncts}. */
  void writePlan(PlanWriter plan, List<Expr> conjuncts) {
    List<Expr> scanConjuncts = new ArrayList<>();
    List<Expr> joinedConjuncts = new ArrayList<>();
    for (Expr conjunct : conjuncts) {
      boolean readsJoinedColumn =
          Expressions.containsNode(
              conjunct,
              node ->
                  node instanceof Expr.ColumnReference column && column.index() >= columns.size());
      (readsJoinedColumn ? joinedConjuncts : scanConjuncts).add(conjunct);
    }
    plan.addScan(columns, scanConjuncts);
    for (ConstantJoin join : joins) {
      plan.addProject(join.leftColumns());
      int leftIndex = plan.getLastIndex();
      plan.addValues(join.rightRows());
      plan.addJoin(leftIndex, join.join());
    }
    plan.addFilter(joinedConjuncts);
  }
}
