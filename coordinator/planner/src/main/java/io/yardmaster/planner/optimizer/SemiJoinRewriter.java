package io.yardmaster.planner.optimizer;

import static io.yardmaster.planner.expression.Expressions.createCall;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.ColumnList;
import io.yardmaster.planner.algebra.ExpressionConverter;
import io.yardmaster.planner.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelShuttleImpl;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalJoin;

/**
 * Adapts semi, anti and mark joins, whose inputs cannot be swapped, to the size of their right
 * input. A small one filters its table before that is joined. A large one is reduced to its
 * distinct keys, because it is held in memory.
 */
final class SemiJoinRewriter {
  private final Algebra algebra;
  private final RowCountEstimator estimator;

  SemiJoinRewriter(Algebra algebra, RowCountEstimator estimator) {
    this.algebra = algebra;
    this.estimator = estimator;
  }

  /** Runs before join ordering, which then sees the filtered table. */
  RelNode pushBelowInnerJoins(RelNode root) {
    return rewriteJoins(
        root,
        join -> {
          Expr condition = algebra.getConverter().toEngine(join.getCondition());
          return join.getJoinType() == JoinRelType.SEMI
              ? pushInto(join.getLeft(), join.getRight(), condition).orElse(join)
              : join;
        });
  }

  /** Runs after join ordering, when the estimate of the left input is final. */
  RelNode deduplicateLargeInputs(RelNode root) {
    return rewriteJoins(root, this::deduplicateRightInput);
  }

  /** Returns nothing if {@code right} is larger than the table that it would filter. */
  private Optional<RelNode> pushInto(RelNode left, RelNode right, Expr condition) {
    if (!(left instanceof Join inner && inner.getJoinType() == JoinRelType.INNER)) {
      return isLarger(right, left)
          ? Optional.empty()
          : Optional.of(algebra.createJoin(JoinRelType.SEMI, left, right, List.of(condition)));
    }
    int width = Algebra.getWidth(inner);
    List<RelNode> inputs = new ArrayList<>(inner.getInputs());
    for (int side : List.of(0, 1)) {
      int start = side == 0 ? 0 : Algebra.getWidth(inner.getLeft());
      int end = start + Algebra.getWidth(inputs.get(side));
      Predicate<Expr> isOtherSide =
          node ->
              node instanceof ColumnReference(int index, _)
                  && index < width
                  && (index < start || index >= end);
      if (!Expressions.containsNode(condition, isOtherSide)) {
        Expr shifted =
            Expressions.mapColumns(
                condition, index -> index - start - (index < width ? 0 : width - end));
        return pushInto(inputs.get(side), right, shifted)
            .map(
                filtered -> {
                  inputs.set(side, filtered);
                  return inner.copy(inner.getTraitSet(), inputs);
                });
      }
    }
    return Optional.empty();
  }

  private RelNode deduplicateRightInput(Join join) {
    JoinKeys condition = JoinKeys.splitCondition(join);
    if (join.getJoinType().projectsRight()
        || join.getRight() instanceof Aggregate
        || condition.keys().isEmpty()
        || !condition.residual().isEmpty()
        || !isLarger(join.getRight(), join.getLeft())) {
      return join;
    }
    ExpressionConverter converter = algebra.getConverter();
    int leftWidth = Algebra.getWidth(join.getLeft());
    ColumnList rightKeys = new ColumnList(List.of());
    List<Expr> conjuncts = new ArrayList<>();
    for (JoinKeys.Key key : condition.keys()) {
      Expr rightKey = Expressions.shiftColumns(converter.toEngine(key.right()), -leftWidth);
      conjuncts.add(
          createCall(
              key.nullSafe() ? "null_safe_equal" : "equal",
              converter.toEngine(key.left()),
              new ColumnReference(leftWidth + rightKeys.findOrAdd(rightKey), rightKey.type())));
    }
    RelNode distinctKeys =
        algebra.createAggregate(join.getRight(), rightKeys.getExpressions(), List.of());
    return algebra.createJoin(join.getJoinType(), join.getLeft(), distinctKeys, conjuncts);
  }

  private boolean isLarger(RelNode first, RelNode second) {
    return estimator.estimateRowCount(first) > estimator.estimateRowCount(second);
  }

  private static RelNode rewriteJoins(RelNode root, Function<Join, RelNode> rewrite) {
    return root.accept(
        new RelShuttleImpl() {
          @Override
          public RelNode visit(LogicalJoin join) {
            return rewrite.apply((Join) super.visit(join));
          }
        });
  }
}
