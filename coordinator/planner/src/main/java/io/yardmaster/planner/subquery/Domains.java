package io.yardmaster.planner.subquery;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.algebra.Algebra;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;

/**
 * Computes the domain of a subquery: the distinct values of its outer columns. It has no other
 * values, because the subquery could fail for them.
 */
final class Domains {
  private Domains() {}

  /**
   * Reads {@code values} below the operators that keep all rows, such as joins with scalar
   * subqueries.
   */
  static RelNode createDomain(Algebra algebra, RelNode source, List<Expr> values) {
    if (source instanceof Project project) {
      List<Expr> columns = algebra.getConverter().splitWindows(project).expressions();
      List<Expr> inputs =
          values.stream()
              .map(value -> value.replaceColumns(column -> columns.get(column.index())))
              .toList();
      if (Algebra.getColumns(project.getInput()).containsAll(inputs)) {
        return createDomain(algebra, project.getInput(), inputs);
      }
    }
    if (source instanceof Join join
        && (join.getJoinType() == JoinRelType.LEFT || join.getJoinType() == JoinRelType.LEFT_MARK)
        && Algebra.getColumns(join.getLeft()).containsAll(values)) {
      return createDomain(algebra, join.getLeft(), values);
    }
    if (source instanceof Sort sort && !Algebra.limitsRows(sort)) {
      return createDomain(algebra, sort.getInput(), values);
    }
    return algebra.createAggregate(source, values, List.of());
  }
}
