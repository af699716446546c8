package io.yardmaster.planner.subquery;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.planner.algebra.Algebra;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;

/** Computes the domain of a subquery: a superset of the distinct values of its outer columns. */
final class Domains {
  private Domains() {}

  /** Throws if the domain could lack the value of an outer row, which would get a wrong result. */
  static RelNode createDomain(Algebra algebra, RelNode outer, List<Expr> values) {
    RelNode domain = selectDistinct(algebra, outer, values);
    Optional<String> cause = DeterminismAnalyzer.findNondeterminism(algebra.getConverter(), domain);
    if (cause.isPresent()) {
      throw new YardmasterException(
          ErrorCode.NOT_SUPPORTED,
          "This correlated subquery is not supported: it evaluates the outer query twice, and the"
              + " outer values are nondeterministic because they depend on "
              + cause.get());
    }
    return domain;
  }

  /**
   * Reads {@code values} below the joins with earlier subqueries. Otherwise each subquery would
   * double the size of the plan.
   */
  private static RelNode selectDistinct(Algebra algebra, RelNode source, List<Expr> values) {
    if (source instanceof Project project && !project.containsOver()) {
      List<Expr> columns = algebra.getConverter().toEngine(project.getProjects());
      List<Expr> inputs =
          values.stream()
              .map(value -> value.replaceColumns(column -> columns.get(column.index())))
              .toList();
      if (inputs.stream().allMatch(ColumnReference.class::isInstance)) {
        return selectDistinct(algebra, project.getInput(), inputs);
      }
    }
    if (source instanceof Join join
        && join.getJoinType() != JoinRelType.INNER
        && !join.getJoinType().generatesNullsOnLeft()
        && Algebra.getColumns(join.getLeft()).containsAll(values)) {
      return selectDistinct(algebra, join.getLeft(), values);
    }
    return algebra.createAggregate(removeLimits(source), values, List.of());
  }

  /**
   * The domain evaluates the outer query a second time, and a LIMIT may then choose other rows. A
   * domain without the limit has the values of every choice, and surplus values do no harm.
   */
  private static RelNode removeLimits(RelNode node) {
    List<RelNode> inputs = new ArrayList<>(node.getInputs());
    switch (node) {
      case Sort sort -> {
        return removeLimits(sort.getInput());
      }
      case Join join -> {
        JoinRelType type = join.getJoinType();
        if (!type.generatesNullsOnLeft()) {
          inputs.set(0, removeLimits(join.getLeft()));
        }
        if (type == JoinRelType.INNER || type == JoinRelType.RIGHT || type == JoinRelType.SEMI) {
          inputs.set(1, removeLimits(join.getRight()));
        }
      }
      // More input rows would change the values that these two compute.
      case Project project when project.containsOver() -> {}
      case Aggregate aggregate when !aggregate.getAggCallList().isEmpty() -> {}
      default -> inputs.replaceAll(Domains::removeLimits);
    }
    return inputs.equals(node.getInputs()) ? node : node.copy(node.getTraitSet(), inputs);
  }
}
