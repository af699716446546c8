package io.yardmaster.query.plan;

import static io.yardmaster.planner.expression.Expressions.concatLists;
import static io.yardmaster.planner.expression.Expressions.referenceColumns;
import static io.yardmaster.planner.expression.Expressions.shiftColumns;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.algebra.EngineOperators;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Join;
import io.yardmaster.planner.plan.LogicalPlan.Project;
import io.yardmaster.planner.plan.LogicalPlan.Scan;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the filters of small joined tables above their joins. The joined rows are part of a view,
 * so each literal of such a filter would have its own. Above the join, one view serves them all.
 */
final class JoinFilters {

  private JoinFilters() {}

  /** Returns a plan with the same rows as {@code plan}, whose joins all have small right inputs. */
  static LogicalPlan pullUpFilters(LogicalPlan plan, SizeFeedback feedback) {
    if (plan instanceof Scan) {
      return plan;
    }
    List<LogicalPlan> inputs = new ArrayList<>(plan.getInputs());
    inputs.set(0, pullUpFilters(inputs.getFirst(), feedback));
    LogicalPlan rewritten = plan.withInputs(inputs);
    LogicalPlan filtered =
        rewritten instanceof Join join ? feedback.rewriteOnce(plan, () -> tryPullUp(join)) : null;
    return filtered == null ? rewritten : filtered;
  }

  private static @Nullable LogicalPlan tryPullUp(Join join) {
    Project project = join.right() instanceof Project right ? right : null;
    if (join.kind() != PlanNode.Join.Kind.INNER
        || !((project == null ? join.right() : project.input()) instanceof Scan scan)
        || scan.predicate() == null
        // Above the join, it would no longer fail for a row without a match.
        || Expressions.containsNode(
            scan.predicate(),
            node -> node instanceof Expr.Call call && EngineOperators.canFail(call))
        // Any other expression could fail for a row that the filter excludes.
        || (project != null
            && !Iterables.all(project.expressions(), JoinFilters::isConvertedColumn))) {
      return null;
    }
    List<Expr> scanColumns = referenceColumns(scan.types());
    LogicalPlan allRows =
        new Project(
            new Scan(
                scan.tableId(),
                scan.partitionNames(),
                scan.columns(),
                null,
                scan.estimatedRowCount()),
            concatLists(project == null ? scanColumns : project.expressions(), scanColumns));
    return new Project(
        new LogicalPlan.Filter(
            join.withInputs(List.of(join.left(), allRows)),
            shiftColumns(scan.predicate(), join.types().size()),
            join.estimatedRowCount()),
        referenceColumns(join.types()));
  }

  private static boolean isConvertedColumn(Expr expression) {
    return !Expressions.containsNode(
        expression, node -> node instanceof Expr.Call call && !call.function().equals("cast"));
  }
}
