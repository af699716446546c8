package io.yardmaster.planner.subquery;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.algebra.ExpressionConverter;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.OuterColumns;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexDynamicParam;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;

/** The references of a subquery to the query that directly encloses it. */
final class Correlation {
  private final ExpressionConverter converter;
  private final Map<Expr, Expr> outerColumns;
  private final IdentityHashMap<RelNode, Boolean> correlatedNodes = new IdentityHashMap<>();

  /** {@code outerColumns} maps each placeholder to its column of the enclosing query. */
  Correlation(ExpressionConverter converter, Map<Expr, Expr> outerColumns) {
    this.converter = converter;
    this.outerColumns = outerColumns;
  }

  Map<Expr, Expr> getOuterColumns() {
    return outerColumns;
  }

  boolean isUsedBy(Expr expression) {
    return Expressions.containsNode(
        expression, node -> OuterColumns.isOuterColumn(node) && outerColumns.containsKey(node));
  }

  /** Returns whether {@code node} or one of its descendants refers to the enclosing query. */
  boolean isUsedBy(RelNode node) {
    if (outerColumns.isEmpty()) {
      return false;
    }
    Boolean isUsed = correlatedNodes.get(node);
    if (isUsed == null) {
      isUsed = isUsedDirectlyBy(node) || node.getInputs().stream().anyMatch(this::isUsedBy);
      correlatedNodes.put(node, isUsed);
    }
    return isUsed;
  }

  boolean isUsedDirectlyBy(RelNode node) {
    List<RexNode> parameters = new ArrayList<>();
    node.accept(
        new RexShuttle() {
          @Override
          public RexNode visitDynamicParam(RexDynamicParam parameter) {
            parameters.add(parameter);
            return parameter;
          }
        });
    return converter.toEngine(parameters).stream().anyMatch(this::isUsedBy);
  }
}
