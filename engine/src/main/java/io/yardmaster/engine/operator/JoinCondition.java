package io.yardmaster.engine.operator;

import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The keys of a join, and a predicate over the left columns followed by the right columns. */
public record JoinCondition(List<PlanNode.Join.Key> keys, @Nullable Evaluator residual) {
  public List<Integer> getLeftColumns() {
    return getColumns(PlanNode.Join.Key::getLeftColumn, /* includeNullSafe= */ true);
  }

  public List<Integer> getRightColumns() {
    return getColumns(PlanNode.Join.Key::getRightColumn, /* includeNullSafe= */ true);
  }

  /** Returns the left key columns that are compared by {@code =}. */
  List<Integer> getStrictLeftColumns() {
    return getColumns(PlanNode.Join.Key::getLeftColumn, /* includeNullSafe= */ false);
  }

  /** Returns the right key columns that are compared by {@code =}. */
  List<Integer> getStrictRightColumns() {
    return getColumns(PlanNode.Join.Key::getRightColumn, /* includeNullSafe= */ false);
  }

  /** Returns true if the comparison of some key is FALSE, as opposed to TRUE or NULL. */
  boolean hasUnequalKey(Batch left, int leftRow, Batch right, int rightRow) {
    for (PlanNode.Join.Key key : keys) {
      Vector leftColumn = left.getColumn(key.getLeftColumn());
      Vector rightColumn = right.getColumn(key.getRightColumn());
      boolean isKnown =
          key.getNullSafe() || !(leftColumn.isNull(leftRow) || rightColumn.isNull(rightRow));
      if (isKnown && !leftColumn.isEqual(leftRow, rightColumn, rightRow)) {
        return true;
      }
    }
    return false;
  }

  private List<Integer> getColumns(ToIntFunction<PlanNode.Join.Key> side, boolean includeNullSafe) {
    List<Integer> columns = new ArrayList<>(keys.size());
    for (PlanNode.Join.Key key : keys) {
      if (includeNullSafe || !key.getNullSafe()) {
        columns.add(side.applyAsInt(key));
      }
    }
    return columns;
  }
}
