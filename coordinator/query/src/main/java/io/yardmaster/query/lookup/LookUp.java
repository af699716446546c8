package io.yardmaster.query.lookup;

import static io.yardmaster.planner.expression.Expressions.mapColumns;
import static io.yardmaster.planner.expression.Expressions.referenceColumns;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Join;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import java.util.Collection;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A join with one of its inputs in the role of the small one. */
record LookUp(Join join, boolean isLeftSmall) {
  /** Supplies the values of the small input's key columns. */
  interface KeySource {
    /** Returns the values other than NULL, or null if they cannot restrict the large input. */
    @Nullable Collection<Object> listValues(int smallColumn, boolean nullSafe);
  }

  LogicalPlan getSmallInput() {
    return isLeftSmall ? join.left() : join.right();
  }

  LogicalPlan getLargeInput() {
    return isLeftSmall ? join.right() : join.left();
  }

  int getSmallColumn(PlanNode.Join.Key key) {
    return isLeftSmall ? key.getLeftColumn() : key.getRightColumn();
  }

  /** Returns whether the rows of the large input that match no key cannot affect the result. */
  boolean isValid() {
    return !join.keys().isEmpty()
        && switch (join.kind()) {
          case INNER, SEMI -> true;
          case LEFT, ANTI -> isLeftSmall;
          case RIGHT -> !isLeftSmall;
          default -> false;
        };
  }

  /** Returns whether the nodes can join, each with a copy of the small input. */
  boolean canBroadcast() {
    return join.kind() == Kind.INNER || (join.kind() == Kind.SEMI && !isLeftSmall);
  }

  /** Returns the large input itself if no key restricts it. */
  LogicalPlan restrictLargeInput(KeySource source) {
    LogicalPlan input = getLargeInput();
    for (PlanNode.Join.Key key : join.keys()) {
      int largeColumn = isLeftSmall ? key.getRightColumn() : key.getLeftColumn();
      // Floating-point keys prune no buckets, since -0 equals 0.
      Collection<Object> values =
          Types.isFloatingPoint(input.types().get(largeColumn))
              ? null
              : source.listValues(getSmallColumn(key), key.getNullSafe());
      if (values != null) {
        input =
            values.isEmpty()
                ? new LogicalPlan.Values(input.types(), List.of())
                : KeyPushdown.restrictColumn(input, largeColumn, values);
      }
    }
    return input;
  }

  /** Returns the join of other inputs, with a small input that is broadcast on the right. */
  LogicalPlan createJoin(LogicalPlan small, LogicalPlan large) {
    LogicalPlan left = isLeftSmall ? small : large;
    LogicalPlan right = isLeftSmall ? large : small;
    double rowCount = Math.max(small.estimatedRowCount(), large.estimatedRowCount());
    if (isLeftSmall ? join.kind() != Kind.INNER : join.kind() != Kind.RIGHT) {
      return new Join(join.kind(), left, right, join.keys(), join.residual(), rowCount);
    }
    int columnCount = join.types().size();
    int rightWidth = right.types().size();
    IntUnaryOperator mapping = column -> (column + rightWidth) % columnCount;
    List<PlanNode.Join.Key> keys =
        join.keys().stream()
            .map(
                key ->
                    key.toBuilder()
                        .setLeftColumn(key.getRightColumn())
                        .setRightColumn(key.getLeftColumn())
                        .build())
            .toList();
    Expr residual = join.residual() == null ? null : mapColumns(join.residual(), mapping);
    Kind kind = join.kind() == Kind.RIGHT ? Kind.LEFT : Kind.INNER;
    return new LogicalPlan.Project(
        new Join(kind, right, left, keys, residual, rowCount),
        referenceColumns(join.types()).stream()
            .map(column -> mapColumns(column, mapping))
            .toList());
  }
}
