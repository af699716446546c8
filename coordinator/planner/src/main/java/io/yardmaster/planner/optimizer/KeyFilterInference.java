package io.yardmaster.planner.optimizer;

import static io.yardmaster.planner.optimizer.FallibleFilterRule.createFilter;

import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.EngineOperators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * Applies a filter on the null-safe keys of a join to both inputs. Such keys join an outer query to
 * the domain of a subquery, which a look-up would otherwise compute for all outer rows.
 */
final class KeyFilterInference {
  private KeyFilterInference() {}

  /** Returns nothing if {@code filter}, which is above {@code join}, has no such conjunct. */
  static Optional<RelNode> pushIntoBothInputs(Filter filter, Join join) {
    if (join.getJoinType().generatesNullsOnLeft()) {
      return Optional.empty();
    }
    Map<Integer, RexNode> rightKeys = findRightKeysByLeftIndex(join);
    List<RexNode> pushed = new ArrayList<>();
    List<RexNode> remaining = new ArrayList<>();
    for (RexNode conjunct : RelOptUtil.conjunctions(filter.getCondition())) {
      List<Integer> columns = RelOptUtil.InputFinder.bits(conjunct).asList();
      boolean usesOnlyKeys = !columns.isEmpty() && rightKeys.keySet().containsAll(columns);
      (usesOnlyKeys && !EngineOperators.canFail(conjunct) ? pushed : remaining).add(conjunct);
    }
    if (pushed.isEmpty()) {
      return Optional.empty();
    }
    RexShuttle keyReplacer =
        new RexShuttle() {
          @Override
          public RexNode visitInputRef(RexInputRef column) {
            return rightKeys.getOrDefault(column.getIndex(), column);
          }
        };
    RelNode filtered =
        join.copy(
            join.getTraitSet(),
            List.of(
                createFilter(join.getLeft(), pushed),
                createFilter(join.getRight(), keyReplacer.visitList(pushed))));
    return Optional.of(remaining.isEmpty() ? filtered : createFilter(filtered, remaining));
  }

  /** Floating-point keys are omitted, because a filter can distinguish 0 from -0. */
  private static Map<Integer, RexNode> findRightKeysByLeftIndex(Join join) {
    int leftWidth = Algebra.getWidth(join.getLeft());
    Map<Integer, RexNode> rightKeys = new HashMap<>();
    for (JoinKeys.Key key : JoinKeys.splitCondition(join).keys()) {
      if (key.nullSafe()
          && key.left() instanceof RexInputRef left
          && key.right() instanceof RexInputRef right
          && left.getType().equals(right.getType())
          && !SqlTypeUtil.isApproximateNumeric(left.getType())) {
        rightKeys.put(
            left.getIndex(), new RexInputRef(right.getIndex() - leftWidth, right.getType()));
      }
    }
    return rightKeys;
  }
}
