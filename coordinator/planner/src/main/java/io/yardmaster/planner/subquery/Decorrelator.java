package io.yardmaster.planner.subquery;

import static io.yardmaster.planner.expression.Expressions.concatLists;
import static io.yardmaster.planner.expression.Expressions.createCall;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.ColumnList;
import io.yardmaster.planner.algebra.EngineOperators;
import io.yardmaster.planner.algebra.ExpressionConverter;
import io.yardmaster.planner.algebra.SourceNode;
import io.yardmaster.planner.expression.AggregateExpression;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.jspecify.annotations.Nullable;

/**
 * Joins a subquery to its enclosing query, so that it runs once and not for each row. Subqueries
 * are joined from the inside out; references to queries further out count as constants meanwhile.
 *
 * <p>Correlated predicates are pulled up into the join condition where that is possible, which
 * reads no table twice. Everything else goes to {@link DomainPushDown}. Calcite's own decorrelators
 * give wrong plans (journal/subquery-decorrelation.md).
 */
public final class Decorrelator {
  /** The sum of 10^12 values of this many digits fits 38 digits. */
  private static final int MAX_SAFE_SUM_PRECISION = 26;

  /** The domain of a table with more rows may exceed the memory of a fragment. */
  private static final double MAX_UNREDUCED_ROW_COUNT = 250_000;

  private final Algebra algebra;
  private final ExpressionConverter converter;
  private final RelNode outer;
  private final Supplier<RelNode> domainSource;
  private final Correlation correlation;

  /**
   * The uncorrelated form of an operator.
   *
   * @param node starts with the operator's columns
   * @param predicates select the rows of {@code node} that the operator has for one outer row
   */
  private record PulledUp(RelNode node, List<Expr> predicates) {}

  /**
   * An equality of a value of the subquery with one that does not depend on the subquery's rows.
   */
  private record Equality(Expr innerValue, Expr outerValue) {}

  /** Whether a pull-up stops at an operator that can fail for a row that no outer row selects. */
  private enum Failures {
    AVOIDED,
    IGNORED
  }

  /**
   * {@code outerColumns} maps the subquery's placeholders to columns of {@code outer}. {@code
   * domainSource} gives {@code outer} or one of its descendants, which has these columns at the
   * same indexes.
   */
  public Decorrelator(
      Algebra algebra,
      RelNode outer,
      Supplier<RelNode> domainSource,
      Map<Expr, Expr> outerColumns) {
    this.domainSource = domainSource;
    this.algebra = algebra;
    this.converter = algebra.getConverter();
    this.outer = outer;
    this.correlation = new Correlation(converter, outerColumns);
  }

  public boolean isCorrelated() {
    return !correlation.getOuterColumns().isEmpty();
  }

  /**
   * Returns the join of the outer query with {@code subquery}. Decorrelation may append columns to
   * those of {@code subquery}.
   *
   * @param conjuncts refer to the columns of the outer query, then those of {@code subquery}
   */
  public RelNode joinSubquery(JoinRelType type, RelNode subquery, List<Expr> conjuncts) {
    PulledUp pulledUp = pullUp(subquery, Failures.AVOIDED);
    if (pulledUp == null) {
      boolean canPullUp = pullUp(subquery, Failures.IGNORED) != null;
      pulledUp =
          pushDownDomain(subquery, canPullUp ? reduceDomainSource(subquery) : domainSource.get());
    }
    return joinOuter(type, pulledUp, conjuncts);
  }

  /**
   * Returns the columns of the outer query, then those of {@code subquery}, which has at most one
   * row.
   */
  public RelNode appendScalar(RelNode subquery) {
    List<Expr> values = Algebra.getColumns(subquery);
    RelNode source = subquery;
    if (source instanceof Project project && !project.containsOver()) {
      values = converter.toEngine(project.getProjects());
      source = project.getInput();
    }
    if (source instanceof Aggregate aggregate && aggregate.getGroupSet().isEmpty()) {
      // Above the join, the value is computed for an outer row without a group too, and for no
      // other
      // row: the check for several rows must not fail on a value that the outer query lacks.
      PulledUp grouped =
          correlation.isUsedBy(aggregate)
              ? pullUpThroughAggregate(
                  aggregate,
                  Algebra.getAggregates(aggregate).stream().map(Decorrelator::widenSum).toList(),
                  Failures.AVOIDED)
              : pullUp(aggregate, Failures.AVOIDED);
      List<Expr> results = DomainPushDown.readOuterJoinedCalls(aggregate, Algebra.getWidth(outer));
      if (grouped != null) {
        narrowSums(results, Algebra.getColumns(grouped.node()));
      } else {
        boolean canPullUp =
            pullUpThroughAggregate(aggregate, Algebra.getAggregates(aggregate), Failures.IGNORED)
                != null;
        grouped =
            pushDownDomain(
                aggregate,
                canPullUp ? reduceDomainSource(aggregate.getInput()) : domainSource.get());
      }
      return appendColumns(
          joinOuter(JoinRelType.LEFT, grouped, List.of()),
          values.stream()
              .map(value -> value.replaceColumns(column -> results.get(column.index())))
              .toList());
    }
    RelNode joined = joinSubquery(JoinRelType.LEFT, subquery, List.of());
    int outerWidth = Algebra.getWidth(outer);
    return appendColumns(
        joined, Algebra.getColumns(joined).subList(outerWidth, outerWidth + values.size()));
  }

  private RelNode appendColumns(RelNode joined, List<Expr> values) {
    List<Expr> resolved =
        values.stream()
            .map(value -> Expressions.replaceParts(value, correlation.getOuterColumns()))
            .toList();
    return algebra.createProjection(joined, concatLists(Algebra.getColumns(outer), resolved));
  }

  private RelNode joinOuter(JoinRelType type, PulledUp subquery, List<Expr> conjuncts) {
    PulledUp right = type == JoinRelType.LEFT_MARK ? makeTwoValued(subquery) : subquery;
    List<Expr> condition = new ArrayList<>(conjuncts);
    for (Expr predicate : right.predicates()) {
      condition.add(
          Expressions.replaceParts(
              Expressions.shiftColumns(predicate, Algebra.getWidth(outer)),
              correlation.getOuterColumns()));
    }
    return algebra.createJoin(type, outer, right.node(), condition);
  }

  /** A row that a predicate removes from the subquery must not make the mark NULL. */
  private PulledUp makeTwoValued(PulledUp subquery) {
    List<Expr> filters = new ArrayList<>();
    List<Expr> predicates = new ArrayList<>();
    for (Expr predicate : subquery.predicates()) {
      Equality equality = matchEquality(predicate);
      if (equality != null) {
        filters.add(createCall("is_not_null", equality.innerValue()));
        predicates.add(createCall("null_safe_equal", equality.outerValue(), equality.innerValue()));
      } else if (Expressions.isCallTo(predicate, "null_safe_equal")) {
        predicates.add(predicate);
      } else {
        predicates.add(createCall("coalesce", predicate, Expressions.FALSE));
      }
    }
    return new PulledUp(algebra.createFilter(subquery.node(), filters), predicates);
  }

  private @Nullable PulledUp pullUp(RelNode node, Failures failures) {
    if (!correlation.isUsedBy(node)) {
      return new PulledUp(node, List.of());
    }
    return switch (node) {
      case Filter filter -> pullUpFromFilter(filter, failures);
      case Project project when !project.containsOver() -> pullUpThroughProject(project, failures);
      case Aggregate aggregate when !aggregate.getGroupSet().isEmpty() ->
          pullUpThroughAggregate(aggregate, Algebra.getAggregates(aggregate), failures);
      default -> null;
    };
  }

  private @Nullable PulledUp pullUpFromFilter(Filter filter, Failures failures) {
    PulledUp input = pullUp(filter.getInput(), failures);
    if (input == null
        || (failures == Failures.AVOIDED
            && !input.predicates().isEmpty()
            && EngineOperators.canFail(filter.getCondition()))) {
      return null;
    }
    List<Expr> correlated = new ArrayList<>(input.predicates());
    List<Expr> local = new ArrayList<>();
    for (Expr conjunct : converter.toEngine(filter.getCondition()).getConjuncts()) {
      (correlation.isUsedBy(conjunct) ? correlated : local).add(conjunct);
    }
    return new PulledUp(algebra.createFilter(input.node(), local), correlated);
  }

  private @Nullable PulledUp pullUpThroughProject(Project project, Failures failures) {
    // Below the predicates, it would also be computed for the rows that no outer row selects.
    boolean canFail =
        failures == Failures.AVOIDED
            && project.getProjects().stream().anyMatch(EngineOperators::canFail);
    PulledUp input =
        canFail || correlation.isUsedDirectlyBy(project)
            ? null
            : pullUp(project.getInput(), failures);
    if (input == null) {
      return null;
    }
    List<Expr> columns = converter.toEngine(project.getProjects());
    return new PulledUp(
        algebra.createProjection(
            input.node(), concatLists(columns, Algebra.getColumns(input.node()))),
        input.predicates().stream()
            .map(predicate -> Expressions.shiftColumns(predicate, columns.size()))
            .toList());
  }

  /** Groups by the inner value of each equality too, so that the equality selects whole groups. */
  private @Nullable PulledUp pullUpThroughAggregate(
      Aggregate aggregate, List<AggregateExpression> calls, Failures failures) {
    // A sum could overflow in a group that no outer row selects.
    boolean canFail =
        failures == Failures.AVOIDED && calls.stream().anyMatch(Decorrelator::canOverflow);
    PulledUp input = canFail ? null : pullUp(aggregate.getInput(), failures);
    if (input == null) {
      return null;
    }
    List<Expr> keys = new ArrayList<>();
    List<Expr> predicates = new ArrayList<>();
    for (Expr predicate : input.predicates()) {
      Equality equality = matchEquality(predicate);
      if (equality == null) {
        return null;
      }
      Expr keyColumn =
          new ColumnReference(
              Algebra.getWidth(aggregate) + keys.size(), equality.innerValue().type());
      predicates.add(createCall("equal", keyColumn, equality.outerValue()));
      keys.add(equality.innerValue());
    }
    int addedKeyCount = keys.size();
    keys.addAll(Algebra.getGroupKeys(aggregate));
    RelNode grouped = algebra.createAggregate(restrictToOuterKeys(input), keys, calls);
    return new PulledUp(moveLeadingColumnsToEnd(grouped, addedKeyCount), predicates);
  }

  /** Omits rows whose key the outer query's filters exclude, because groups are held in memory. */
  private RelNode restrictToOuterKeys(PulledUp rows) {
    List<Expr> conjuncts = new ArrayList<>();
    for (Expr predicate : rows.predicates()) {
      Equality equality = matchEquality(predicate);
      if (equality != null
          && correlation.getOuterColumns().get(equality.outerValue())
              instanceof ColumnReference column) {
        conjuncts.addAll(
            OuterKeyFilters.inferConjuncts(converter, outer, column, equality.innerValue()));
      }
    }
    return algebra.createFilter(rows.node(), conjuncts);
  }

  /** As a DECIMAL, a sum of BIGINTs cannot overflow. */
  private static AggregateExpression widenSum(AggregateExpression call) {
    return call.kind() == AggregateCall.Kind.SUM
            && call.arguments().getFirst().type().equals(Types.BIGINT)
        ? new AggregateExpression(
            call.kind(),
            List.of(
                call.arguments().getFirst().castTo(Types.createDecimal(MAX_SAFE_SUM_PRECISION, 0))),
            call.distinct(),
            call.orderBy())
        : call;
  }

  /** Converts each result of {@link #widenSum} back with an operator that fails on overflow. */
  private void narrowSums(List<Expr> results, List<Expr> groupedColumns) {
    for (int index = 0; index < results.size(); index++) {
      Expr column = Expressions.shiftColumns(groupedColumns.get(index), Algebra.getWidth(outer));
      if (Types.isDecimal(column.type()) && results.get(index).type().equals(Types.BIGINT)) {
        results.set(
            index, createCall("int_divide", column, Expressions.createConstant(BigDecimal.ONE)));
      }
    }
  }

  private static boolean canOverflow(AggregateExpression call) {
    if (call.kind() != AggregateCall.Kind.SUM) {
      return false;
    }
    DataType type = call.arguments().getFirst().type();
    return type.equals(Types.BIGINT) || type.getPrecision() > MAX_SAFE_SUM_PRECISION;
  }

  private @Nullable Equality matchEquality(Expr predicate) {
    if (predicate instanceof Expr.Call call && call.function().equals("equal")) {
      for (List<Expr> sides : List.of(call.arguments(), call.arguments().reversed())) {
        if (!correlation.isUsedBy(sides.getFirst()) && !Expressions.hasColumns(sides.getLast())) {
          return new Equality(sides.getFirst(), sides.getLast());
        }
      }
    }
    return null;
  }

  private PulledUp pushDownDomain(RelNode subquery, RelNode source) {
    List<Expr> placeholders = List.copyOf(correlation.getOuterColumns().keySet());
    RelNode unnested = new DomainPushDown(algebra, source, correlation).pushInto(subquery);
    return new PulledUp(
        moveLeadingColumnsToEnd(unnested, placeholders.size()),
        Algebra.matchLeadingColumns(placeholders, Algebra.getWidth(subquery)));
  }

  /**
   * A domain is held in memory. If the outer query reads a large table, or a larger one than {@code
   * rowSource}, it is reduced to the rows that the correlated equalities match, so the caller must
   * need no result for the others. The reduction holds the inner keys in memory. It therefore suits
   * only a subquery whose pull-up, which holds them too, was rejected because it can fail.
   */
  private RelNode reduceDomainSource(RelNode rowSource) {
    RelNode source = domainSource.get();
    Filter filter = findLowestCorrelatedFilter(rowSource);
    PulledUp rows =
        filter == null
                || SourceNode.findMaxTableRowCount(source)
                    <= Math.min(SourceNode.findMaxTableRowCount(filter), MAX_UNREDUCED_ROW_COUNT)
            ? null
            : pullUpFromFilter(filter, Failures.AVOIDED);
    if (rows == null) {
      return source;
    }
    ColumnList keys = new ColumnList(List.of());
    List<Expr> conjuncts = new ArrayList<>();
    for (Expr predicate : rows.predicates()) {
      Equality equality = matchEquality(predicate);
      if (equality != null) {
        Expr key = equality.innerValue();
        // A null-safe key lets a filter of an enclosing query reach the inner keys too.
        conjuncts.add(
            createCall(
                "null_safe_equal",
                Expressions.replaceParts(equality.outerValue(), correlation.getOuterColumns()),
                new ColumnReference(Algebra.getWidth(source) + keys.findOrAdd(key), key.type())));
      }
    }
    return conjuncts.isEmpty()
        ? source
        : algebra.createJoin(
            JoinRelType.SEMI,
            source,
            algebra.createAggregate(restrictToOuterKeys(rows), keys.getExpressions(), List.of()),
            conjuncts);
  }

  /** Searches only below the operators that return no row for an empty input. */
  private @Nullable Filter findLowestCorrelatedFilter(RelNode node) {
    return switch (node) {
      case Filter filter ->
          correlation.isUsedBy(filter.getInput())
              ? findLowestCorrelatedFilter(filter.getInput())
              : filter;
      case Project project when !project.containsOver() ->
          findLowestCorrelatedFilter(project.getInput());
      case Aggregate aggregate when !aggregate.getGroupSet().isEmpty() ->
          findLowestCorrelatedFilter(aggregate.getInput());
      default -> null;
    };
  }

  private RelNode moveLeadingColumnsToEnd(RelNode node, int columnCount) {
    List<Expr> columns = new ArrayList<>(Algebra.getColumns(node));
    Collections.rotate(columns, -columnCount);
    return algebra.createProjection(node, columns);
  }
}
