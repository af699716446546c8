package io.yardmaster.query.view;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.expression.TimeLiterals;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.resultcache.view.ViewPlanner;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the time literals that are part of every view of a stage. Only a literal that a filter
 * compares directly can change without making it another view.
 */
final class EmbeddedTimes {
  private EmbeddedTimes() {}

  /** Returns the first in the stage of {@code node}, without the inputs of its broadcasts. */
  static Optional<Expr.Constant> findFirst(PhysicalPlan node, boolean includesProjections) {
    return listExpressions(node, includesProjections)
        .map(TimeLiterals::findVaryingTime)
        .filter(Objects::nonNull)
        .findFirst();
  }

  private static Stream<Expr> listExpressions(PhysicalPlan node, boolean includesProjections) {
    if (node instanceof PhysicalPlan.TableScan scan) {
      return listViewParts(scan.getConjuncts());
    }
    Stream<Expr> expressions =
        switch (((PhysicalPlan.Operation) node).operator()) {
          case LogicalPlan.Filter filter -> listViewParts(filter.predicate().getConjuncts());
          case LogicalPlan.Project project when includesProjections ->
              project.expressions().stream();
          case LogicalPlan.Join join -> Stream.ofNullable(join.residual());
          default -> Stream.empty();
        };
    return Stream.concat(
        expressions, listExpressions(node.getInputs().getFirst(), includesProjections));
  }

  private static Stream<Expr> listViewParts(List<Expr> conjuncts) {
    return conjuncts.stream().map(ViewPlanner::findViewPart).flatMap(Optional::stream);
  }
}
