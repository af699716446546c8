package io.yardmaster.query.view;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.expression.CoordinatorFunctions;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Project;
import io.yardmaster.planner.plan.LogicalPlan.Sort;
import io.yardmaster.planner.plan.LogicalPlan.Window;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.plan.SplitAggregate;
import io.yardmaster.resultcache.view.ViewPlanner;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a page of rows with totals, such as {@code COUNT(*) OVER ()}, to the page joined with
 * one row of totals. Views maintain both. That reads the table twice, so it pays only with them.
 */
public final class WindowTotals {

  private WindowTotals() {}

  /**
   * Returns a plan with the same rows in the same order, or null if {@code sort} is no such page.
   */
  public static @Nullable LogicalPlan tryRewrite(Sort sort) {
    Project project = sort.input() instanceof Project input ? input : null;
    if (!((project == null ? sort.input() : project.input()) instanceof Window window)
        || sort.keys().isEmpty()
        || sort.limit().orElse(Long.MAX_VALUE) > ViewPlanner.MAX_TOP_ROW_COUNT - sort.offset()
        || !window.partitionColumns().isEmpty()
        || !window.orderKeys().isEmpty()
        || !Iterables.all(window.calls(), WindowTotals::isTotal)
        || !readsOneTable(window.input())) {
      return null;
    }
    List<Expr> rowColumns = new ArrayList<>(Expressions.referenceColumns(window.input().types()));
    int inputWidth = rowColumns.size();
    List<Expr> outputs =
        project == null ? Expressions.referenceColumns(window.types()) : project.expressions();
    List<PlanNode.Sort.Key> keys = new ArrayList<>();
    for (PlanNode.Sort.Key key : sort.keys()) {
      Expr value = outputs.get(key.getColumn());
      if (Expressions.containsNode(
          value,
          node -> node instanceof Expr.ColumnReference column && column.index() >= inputWidth)) {
        return null;
      }
      keys.add(key.toBuilder().setColumn(rowColumns.size()).build());
      rowColumns.add(value);
    }
    Sort page =
        new Sort(new Project(window.input(), rowColumns), keys, sort.offset(), sort.limit());
    List<AggregateCall> calls =
        List.copyOf(
            Lists.transform(window.calls(), call -> ((WindowCall.Aggregation) call).call()));
    LogicalPlan pageWithTotals =
        new LogicalPlan.Join(
            PlanNode.Join.Kind.INNER,
            page,
            new LogicalPlan.Aggregate(window.input(), List.of(), calls, 1),
            List.of(),
            null,
            page.estimatedRowCount());
    List<Expr> shiftedOutputs = new ArrayList<>(outputs);
    shiftedOutputs.replaceAll(
        output ->
            Expressions.mapColumns(
                output, index -> index < inputWidth ? index : index + keys.size()));
    return new Project(new Sort(pageWithTotals, keys, 0, sort.limit()), shiftedOutputs);
  }

  /** Without order keys all rows are peers, so a RANGE frame has all of them. */
  private static boolean isTotal(WindowCall call) {
    return call instanceof WindowCall.Aggregation(AggregateCall aggregate, Frame frame)
        && SplitAggregate.isSupportedByNodes(List.of(aggregate))
        && (frame.equals(Frame.DEFAULT)
            || (frame.lowerOffset() == Frame.UNBOUNDED_PRECEDING
                && frame.upperOffset() == Frame.UNBOUNDED_FOLLOWING));
  }

  /** Two evaluations of such a plan at one version have the same rows. */
  private static boolean readsOneTable(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan scan -> !CoordinatorFunctions.needsCoordinator(scan.predicate());
      case Project project ->
          !Iterables.any(project.expressions(), CoordinatorFunctions::needsCoordinator)
              && readsOneTable(project.input());
      default -> false;
    };
  }
}
