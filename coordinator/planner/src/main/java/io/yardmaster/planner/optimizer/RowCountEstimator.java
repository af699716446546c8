package io.yardmaster.planner.optimizer;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.ExplodeNode;
import io.yardmaster.planner.algebra.SharedNode;
import io.yardmaster.planner.algebra.SourceNode;
import java.util.IdentityHashMap;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rel.metadata.RelMdUtil;

/** Estimates the operators of one plan from table row counts and fixed selectivities. */
final class RowCountEstimator {
  private static final double GROUPS_PER_ROW = 0.1;
  private static final double SEMI_JOIN_SELECTIVITY = 0.25;
  private static final double ELEMENTS_PER_LIST = 5;

  private final IdentityHashMap<RelNode, Estimate> estimates = new IdentityHashMap<>();

  double estimateRowCount(RelNode node) {
    return getEstimate(node).rowCount();
  }

  Estimate getEstimate(RelNode node) {
    RequestControl.checkCurrent();
    Estimate estimate = estimates.get(node);
    if (estimate == null) {
      estimate = computeEstimate(node);
      estimates.put(node, estimate);
    }
    return estimate;
  }

  private Estimate computeEstimate(RelNode node) {
    return switch (node) {
      case SourceNode source -> Estimate.ofRows(source.getSource().estimatedRowCount());
      case SharedNode reference -> getEstimate(reference.getDefinition());
      case LogicalValues values -> Estimate.ofRows(values.getTuples().size());
      case Filter filter ->
          getEstimate(filter.getInput()).filter(RelMdUtil.guessSelectivity(filter.getCondition()));
      case Aggregate aggregate when aggregate.getGroupSet().isEmpty() -> Estimate.ofRows(1);
      case Aggregate aggregate ->
          Estimate.ofRows(estimateRowCount(aggregate.getInput()) * GROUPS_PER_ROW);
      case Sort sort -> {
        Estimate input = getEstimate(sort.getInput());
        double limit = (double) Algebra.getRowLimit(sort.fetch).orElse(Long.MAX_VALUE);
        yield input.filter(Math.min(1, limit / input.rowCount()));
      }
      case Union union ->
          Estimate.ofRows(union.getInputs().stream().mapToDouble(this::estimateRowCount).sum());
      case Join join -> estimateJoin(join);
      case ExplodeNode explode ->
          Estimate.ofRows(estimateRowCount(explode.getInput()) * ELEMENTS_PER_LIST);
      default -> getEstimate(node.getInput(0));
    };
  }

  private Estimate estimateJoin(Join join) {
    Estimate left = getEstimate(join.getLeft());
    Estimate right = getEstimate(join.getRight());
    JoinRelType type = join.getJoinType();
    if (!type.projectsRight()) {
      return type == JoinRelType.SEMI ? left.filter(SEMI_JOIN_SELECTIVITY) : left;
    }
    boolean hasKeys = !JoinKeys.splitCondition(join).keys().isEmpty();
    Estimate inner =
        left.join(
            right, hasKeys ? Math.min(left.unfilteredRowCount(), right.unfilteredRowCount()) : 1);
    double preservedRowCount =
        Math.max(
            type.generatesNullsOnRight() ? left.rowCount() : 0,
            type.generatesNullsOnLeft() ? right.rowCount() : 0);
    return new Estimate(Math.max(inner.rowCount(), preservedRowCount), inner.unfilteredRowCount());
  }
}
