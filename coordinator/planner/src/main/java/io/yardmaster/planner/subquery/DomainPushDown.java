package io.yardmaster.planner.subquery;

import static io.yardmaster.planner.expression.Expressions.concatLists;
import static io.yardmaster.planner.expression.Expressions.createCall;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.ExplodeNode;
import io.yardmaster.planner.algebra.ExpressionConverter;
import io.yardmaster.planner.expression.AggregateExpression;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.SortExpression;
import io.yardmaster.planner.expression.WindowExpression;
import io.yardmaster.planner.plan.AggregateCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.Union;

/**
 * Decorrelates any subquery by evaluating it for all values of the outer columns at once. The set
 * of those values, the <em>domain</em>, is joined in where the correlation ends, and every operator
 * above that point keeps the rows of different domain values apart.
 */
final class DomainPushDown {
  private final Algebra algebra;
  private final ExpressionConverter converter;
  private final Correlation correlation;
  private final RelNode domain;
  private final List<Expr> domainColumns;
  private final Map<Expr, Expr> domainColumnsByPlaceholder = new HashMap<>();

  /** An operator with several parents keeps them, so that they still see the same rows. */
  private final IdentityHashMap<RelNode, RelNode> rewrittenNodes = new IdentityHashMap<>();

  DomainPushDown(Algebra algebra, RelNode outer, Correlation correlation) {
    this.algebra = algebra;
    this.converter = algebra.getConverter();
    this.correlation = correlation;
    Map<Expr, Expr> outerColumns = correlation.getOuterColumns();
    domain = Domains.createDomain(algebra, outer, List.copyOf(outerColumns.values()));
    domainColumns = Algebra.getColumns(domain);
    Iterator<Expr> columns = domainColumns.iterator();
    outerColumns.keySet().forEach(key -> domainColumnsByPlaceholder.put(key, columns.next()));
  }

  /** Returns each domain value followed by each row that {@code node} has for that value. */
  RelNode pushInto(RelNode node) {
    RelNode rewritten = rewrittenNodes.get(node);
    if (rewritten == null) {
      rewritten = rewriteNode(node);
      rewrittenNodes.put(node, rewritten);
    }
    return rewritten;
  }

  private RelNode rewriteNode(RelNode node) {
    if (!correlation.isUsedBy(node)) {
      return algebra.createJoin(JoinRelType.INNER, domain, node, List.of());
    }
    return switch (node) {
      case Filter filter ->
          algebra.createFilter(
              pushInto(filter.getInput()),
              List.of(rewriteExpression(converter.toEngine(filter.getCondition()))));
      case Project project -> pushIntoProject(project);
      case Aggregate aggregate -> pushIntoAggregate(aggregate);
      case Sort sort -> pushIntoSort(sort);
      case Join join -> pushIntoJoin(join);
      case ExplodeNode explode -> explode.withInput(pushInto(explode.getInput()));
      case Union union ->
          algebra.createUnionAll(union.getInputs().stream().map(this::pushInto).toList());
      default -> throw new IllegalArgumentException("Unexpected operator=" + node);
    };
  }

  private RelNode pushIntoProject(Project project) {
    ExpressionConverter.WindowedProjection projection = converter.splitWindows(project);
    List<WindowExpression> windows = new ArrayList<>();
    for (WindowExpression window : projection.windows()) {
      windows.add(
          new WindowExpression(
              window.call(),
              rewriteAll(window.arguments()),
              prependDomain(window.partitionBy()),
              rewriteSortKeys(window.orderBy())));
    }
    return algebra.createProjection(
        algebra.appendWindows(pushInto(project.getInput()), windows),
        prependDomain(projection.expressions()));
  }

  private RelNode pushIntoAggregate(Aggregate aggregate) {
    List<Expr> keys = Algebra.getGroupKeys(aggregate);
    List<AggregateExpression> calls = new ArrayList<>();
    for (AggregateExpression call : Algebra.getAggregates(aggregate)) {
      calls.add(
          new AggregateExpression(
              call.kind(),
              rewriteAll(call.arguments()),
              call.distinct(),
              rewriteSortKeys(call.orderBy())));
    }
    RelNode grouped =
        algebra.createAggregate(pushInto(aggregate.getInput()), prependDomain(keys), calls);
    if (!keys.isEmpty()) {
      return grouped;
    }
    int domainWidth = domainColumns.size();
    return algebra.createProjection(
        algebra.createJoin(
            JoinRelType.LEFT,
            domain,
            grouped,
            Algebra.matchLeadingColumns(domainColumns, domainWidth)),
        concatLists(domainColumns, readOuterJoinedCalls(aggregate, 2 * domainWidth)));
  }

  /**
   * Returns the results of the calls of {@code aggregate}, which start at {@code firstIndex} in the
   * output of an outer join. A row without a match has the results of aggregating no rows.
   */
  static List<Expr> readOuterJoinedCalls(Aggregate aggregate, int firstIndex) {
    List<Expr> results = new ArrayList<>();
    for (AggregateExpression call : Algebra.getAggregates(aggregate)) {
      Expr column = new ColumnReference(firstIndex + results.size(), call.getType());
      results.add(
          call.kind() == AggregateCall.Kind.COUNT
              ? createCall("coalesce", column, new Constant(Types.BIGINT, 0L))
              : column);
    }
    return results;
  }

  private RelNode pushIntoSort(Sort sort) {
    RelNode input = pushInto(sort.getInput());
    if (!Algebra.limitsRows(sort)) {
      return input;
    }
    List<SortExpression> keys = Algebra.getSortKeys(sort);
    RelNode numbered = algebra.appendRowNumber(input, domainColumns, rewriteSortKeys(keys));
    Expr offset = new Constant(Types.BIGINT, Algebra.getRowLimit(sort.offset).orElse(0));
    Expr limit = new Constant(Types.BIGINT, Algebra.getRowLimit(sort.fetch).orElse(Long.MAX_VALUE));
    Expr rowNumber = Algebra.getColumns(numbered).getLast();
    List<Expr> bounds =
        List.of(
            createCall("greater", rowNumber, offset),
            createCall("less_or_equal", createCall("subtract", rowNumber, offset), limit));
    return algebra.createProjection(
        algebra.createFilter(numbered, bounds), Algebra.getColumns(input));
  }

  private RelNode pushIntoJoin(Join join) {
    JoinRelType type = join.getJoinType();
    RelNode left = pushInto(join.getLeft());
    Expr condition = rewriteExpression(converter.toEngine(join.getCondition()));
    if (!correlation.isUsedBy(join.getRight()) && !type.generatesNullsOnLeft()) {
      return algebra.createJoin(type, left, join.getRight(), List.of(condition));
    }
    int leftWidth = Algebra.getWidth(left);
    int domainWidth = domainColumns.size();
    List<Expr> conjuncts = Algebra.matchLeadingColumns(domainColumns, leftWidth);
    conjuncts.add(
        Expressions.mapColumns(
            condition, index -> index < leftWidth ? index : index + domainWidth));
    RelNode joined = algebra.createJoin(type, left, pushInto(join.getRight()), conjuncts);
    if (!type.projectsRight()) {
      return joined;
    }
    List<Expr> columns = new ArrayList<>(Algebra.getColumns(joined));
    for (int index = 0; index < domainWidth; index++) {
      Expr rightDomainColumn = columns.remove(leftWidth);
      if (type.generatesNullsOnLeft()) {
        columns.set(index, createCall("coalesce", columns.get(index), rightDomainColumn));
      }
    }
    return algebra.createProjection(joined, columns);
  }

  private List<Expr> prependDomain(List<Expr> expressions) {
    return concatLists(domainColumns, rewriteAll(expressions));
  }

  private List<SortExpression> rewriteSortKeys(List<SortExpression> keys) {
    return keys.stream().map(key -> key.mapExpression(this::rewriteExpression)).toList();
  }

  private List<Expr> rewriteAll(List<Expr> expressions) {
    return expressions.stream().map(this::rewriteExpression).toList();
  }

  /** Adapts {@code expression} to an input that now starts with the domain's columns. */
  private Expr rewriteExpression(Expr expression) {
    return Expressions.replaceParts(
        Expressions.shiftColumns(expression, domainColumns.size()), domainColumnsByPlaceholder);
  }
}
