package io.yardmaster.resultcache.delta;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows that a delete predicate matches (W5). */
final class DeletionPlan implements TabletScanner.PlanFactory {
  private final List<Column> columns;
  private final PlanNode.Scan scan;

  DeletionPlan(DeletePredicate predicate, List<Column> readerColumns) {
    List<DeleteCondition> conditions = predicate.getConditionsList();
    columns =
        ColumnRows.mergeColumns(
            readerColumns, Lists.transform(conditions, DeleteCondition::getColumn));
    scan = ScanPlans.createScan(columns, conditions.stream().map(this::convertCondition).toList());
  }

  List<Column> getColumns() {
    return columns;
  }

  @Override
  public List<PlanNode> createPlan(IntList buckets) {
    return ScanPlans.createUnion(buckets, _ -> List.of(scan));
  }

  private Expr convertCondition(DeleteCondition condition) {
    Column column = condition.getColumn();
    int columnIndex = ColumnRows.findColumn(columns, column.getColumnId());
    List<@Nullable Object> values = new ArrayList<>();
    condition
        .getValuesList()
        .forEach(value -> values.add(Values.fromLiteral(value, column.getType())));

    // Each other operator has the name of the function that implements it.
    return condition.getOperator() == DeleteCondition.Operator.NOT_IN
        ? new Expr.Call(
            "not",
            Types.BOOLEAN,
            List.of(ScanPlans.createCondition("in", columns, columnIndex, values)))
        : ScanPlans.createCondition(
            Ascii.toLowerCase(condition.getOperator().name()), columns, columnIndex, values);
  }
}
