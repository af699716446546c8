package io.yardmaster.planner.optimizer;

import io.yardmaster.planner.algebra.Algebra;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A join condition as hash keys and a residual. Unlike in Calcite's JoinInfo, a key may be any
 * expression over one input. All expressions refer to the left columns followed by the right
 * columns.
 */
record JoinKeys(List<Key> keys, List<RexNode> residual) {
  record Key(RexNode left, RexNode right, boolean nullSafe) {}

  static JoinKeys splitCondition(Join join) {
    int leftWidth = Algebra.getWidth(join.getLeft());
    return splitCondition(
        RelOptUtil.conjunctions(join.getCondition()), ImmutableBitSet.range(leftWidth));
  }

  /** Every column outside {@code leftColumns} belongs to the right input. */
  static JoinKeys splitCondition(List<RexNode> conjuncts, ImmutableBitSet leftColumns) {
    List<Key> keys = new ArrayList<>();
    List<RexNode> residual = new ArrayList<>();
    for (RexNode conjunct : conjuncts) {
      Key key = matchKey(conjunct, leftColumns);
      if (key == null) {
        residual.add(conjunct);
      } else {
        keys.add(key);
      }
    }
    return new JoinKeys(keys, residual);
  }

  private static @Nullable Key matchKey(RexNode conjunct, ImmutableBitSet leftColumns) {
    boolean nullSafe = conjunct.isA(SqlKind.IS_NOT_DISTINCT_FROM);
    if (nullSafe || conjunct.isA(SqlKind.EQUALS)) {
      List<RexNode> operands = ((RexCall) conjunct).getOperands();
      for (List<RexNode> sides : List.of(operands, operands.reversed())) {
        ImmutableBitSet left = RelOptUtil.InputFinder.bits(sides.getFirst());
        ImmutableBitSet right = RelOptUtil.InputFinder.bits(sides.getLast());
        if (!left.isEmpty()
            && !right.isEmpty()
            && leftColumns.contains(left)
            && !leftColumns.intersects(right)) {
          return new Key(sides.getFirst(), sides.getLast(), nullSafe);
        }
      }
    }
    return null;
  }
}
