package io.yardmaster.resultcache.delta;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The plan nodes and predicates with which changed rows are read. */
final class ScanPlans {
  private ScanPlans() {}

  /**
   * Returns the call of {@code function} on the column at {@code columnIndex} and on {@code
   * values}.
   */
  static Expr createCondition(
      String function,
      List<Column> columns,
      int columnIndex,
      List<? extends @Nullable Object> values) {
    DataType type = columns.get(columnIndex).getType();
    List<Expr> arguments = new ArrayList<>();
    arguments.add(new Expr.ColumnReference(columnIndex, type));
    values.forEach(value -> arguments.add(new Expr.Constant(type, value)));
    return new Expr.Call(function, Types.BOOLEAN, arguments);
  }

  static PlanNode.Scan createScan(List<Column> columns, List<Expr> conjuncts) {
    PlanNode.Scan.Builder scan = PlanNode.Scan.newBuilder().addAllColumns(columns);
    if (!conjuncts.isEmpty()) {
      scan.setPredicate(ExpressionCodec.encode(Expressions.createConjunction(conjuncts)));
    }
    return scan.build();
  }

  /**
   * Returns the scans of each bucket, followed by their union. The caller may append further nodes.
   */
  static List<PlanNode> createUnion(
      IntList buckets, IntFunction<List<PlanNode.Scan>> scansByBucket) {
    List<PlanNode> nodes = new ArrayList<>();
    PlanNode.Builder union =
        PlanNode.newBuilder().setUnionAll(PlanNode.UnionAll.getDefaultInstance());
    for (int index = 0; index < buckets.size(); index++) {
      for (PlanNode.Scan scan : scansByBucket.apply(buckets.getInt(index))) {
        union.addInputs(nodes.size());
        nodes.add(PlanNode.newBuilder().setScan(scan.toBuilder().setReplicasIndex(index)).build());
      }
    }
    nodes.add(union.build());
    return nodes;
  }
}
