package io.yardmaster.resultcache.view;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.List;

/**
 * A scan with the filters, projections and broadcast joins above it, flattened into conjuncts and
 * output expressions over one {@link RowSource}. Immutable.
 */
public final class ViewInput {
  private static final int MAX_EXPRESSION_NODE_COUNT = 2_000;

  private final RowSource source;
  private final List<Expr> conjuncts;
  private final List<Expr> outputs;

  private ViewInput(RowSource source, List<Expr> conjuncts, List<Expr> outputs) {
    this.source = source;
    this.conjuncts = conjuncts;
    this.outputs = outputs;
  }

  /** The scan's own conjuncts differ between partitions, and are given to {@link ViewPlanner}. */
  public static ViewInput ofScan(List<Column> columns) {
    RowSource source = new RowSource(columns);
    return new ViewInput(source, List.of(), Expressions.referenceColumns(source.types()));
  }

  public ViewInput withFilter(Expr predicate) {
    return new ViewInput(
        source,
        Expressions.concatLists(conjuncts, inlineOutputs(predicate).getConjuncts()),
        outputs);
  }

  public ViewInput withProjection(List<Expr> expressions) {
    return new ViewInput(
        source, conjuncts, List.copyOf(Lists.transform(expressions, this::inlineOutputs)));
  }

  /** {@code join} has this as its left input, and returns no unmatched right row. */
  public ViewInput withJoin(LogicalPlan.Join join, PlanNode.Values rightRows) {
    List<Expr> leftColumns = new ArrayList<>(Expressions.referenceColumns(source.types()));
    PlanNode.Join.Builder encoded = PlanNode.Join.newBuilder().setKind(join.kind());
    for (PlanNode.Join.Key key : join.keys()) {
      encoded.addKeys(key.toBuilder().setLeftColumn(leftColumns.size()));
      leftColumns.add(outputs.get(key.getLeftColumn()));
    }
    if (join.residual() != null) {
      List<Expr> pair = appendOutputs(rightRows.getTypesList(), leftColumns.size());
      encoded.setResidual(
          ExpressionCodec.encode(
              join.residual().replaceColumns(column -> pair.get(column.index()))));
    }
    List<DataType> joinTypes = join.types();
    List<DataType> appendedTypes = joinTypes.subList(outputs.size(), joinTypes.size());
    List<RowSource.ConstantJoin> joins = new ArrayList<>(source.joins());
    joins.add(new RowSource.ConstantJoin(leftColumns, rightRows, encoded.build()));
    return new ViewInput(
        new RowSource(
            source.columns(), joins, Types.concat(Expr.getTypes(leftColumns), appendedTypes)),
        conjuncts,
        appendOutputs(appendedTypes, leftColumns.size()));
  }

  /** Returns whether flattening must stop: it grows exponentially with nested projections. */
  public boolean isTooLarge() {
    int[] nodeCount = {0};
    return Iterables.any(
        outputs,
        output ->
            Expressions.containsNode(output, _ -> ++nodeCount[0] > MAX_EXPRESSION_NODE_COUNT));
  }

  /** Returns the expressions of the output columns at {@code indexes}. */
  public List<Expr> selectOutputs(List<Integer> indexes) {
    return List.copyOf(Lists.transform(indexes, outputs::get));
  }

  RowSource getSource() {
    return source;
  }

  List<Expr> getConjuncts() {
    return conjuncts;
  }

  List<Expr> getOutputs() {
    return outputs;
  }

  private Expr inlineOutputs(Expr expression) {
    return expression.replaceColumns(column -> outputs.get(column.index()));
  }

  private List<Expr> appendOutputs(List<DataType> types, int firstSourceColumn) {
    return Expressions.concatLists(
        outputs,
        Lists.transform(
            Expressions.referenceColumns(types),
            column -> Expressions.shiftColumns(column, firstSourceColumn)));
  }
}
