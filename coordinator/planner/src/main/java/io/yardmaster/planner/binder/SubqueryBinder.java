package io.yardmaster.planner.binder;

import static io.yardmaster.planner.expression.Expressions.createCall;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.expression.AggregateExpression;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.subquery.Decorrelator;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;

/** Binds the subqueries in an expression by joining each to the block that contains it. */
final class SubqueryBinder {
  private final QueryBlock block;
  private final Clause clause;
  private final ExpressionBinder expressions;
  private final BindingContext context;

  SubqueryBinder(QueryBlock block, Clause clause, ExpressionBinder expressions) {
    this.block = block;
    this.clause = clause;
    this.expressions = expressions;
    this.context = block.getContext();
  }

  Expr bindScalar(Query query) {
    Relation subquery = bindSubquery(query);
    subquery.checkFieldCount("The subquery", 1);
    RelNode node = subquery.node();
    int outerWidth = Algebra.getWidth(block.getNode());
    setNode(
        block
            .createDecorrelator()
            .appendScalar(hasAtMostOneRow(node) ? node : enforceSingleRow(node)));
    return Expressions.shiftColumns(subquery.getValues().getFirst(), outerWidth);
  }

  /** Returns the value of an EXISTS or ANY. */
  Expr bindTest(SqlExpression test) {
    joinTest(JoinRelType.LEFT_MARK, test);
    return getLastColumn();
  }

  /** Filters the block with a semi or anti join, if {@code conjunct} is equivalent to one. */
  boolean tryFilterByJoin(SqlExpression conjunct) {
    if (conjunct instanceof SqlExpression.Exists
        || conjunct instanceof SqlExpression.AnyComparison) {
      joinTest(JoinRelType.SEMI, conjunct);
      return true;
    }
    // NOT IN is no anti join: it is not TRUE if a comparison is NULL.
    if (conjunct instanceof SqlExpression.Call call
        && call.name().equals("not")
        && call.arguments().size() == 1
        && call.arguments().getFirst() instanceof SqlExpression.Exists test) {
      joinTest(JoinRelType.ANTI, test);
      return true;
    }
    return false;
  }

  private void joinTest(JoinRelType type, SqlExpression test) {
    if (test instanceof SqlExpression.Exists(Query query)) {
      RelNode subquery = removeIrrelevantOperators(bindSubquery(query).node());
      Decorrelator decorrelator = block.createDecorrelator();
      if (!decorrelator.isCorrelated()) {
        subquery = context.getAlgebra().createSort(subquery, List.of(), 0, OptionalLong.of(1));
      }
      setNode(decorrelator.joinSubquery(type, subquery, List.of()));
      return;
    }
    var comparison = (SqlExpression.AnyComparison) test;
    List<Expr> operands = expressions.bindExpressions(getOperands(comparison));
    Relation subquery = bindSubquery(comparison.query());
    subquery.checkFieldCount("The subquery", operands.size());
    block.getScope().positionalColumns().matchRowComparison(subquery);
    int outerWidth = Algebra.getWidth(block.getNode());
    List<Expr> conjuncts = new ArrayList<>();
    for (Expr value : subquery.getValues()) {
      conjuncts.add(
          context
              .getFunctions()
              .resolveCall(
                  comparison.operator(),
                  operands.get(conjuncts.size()),
                  Expressions.shiftColumns(value, outerWidth)));
    }
    setNode(block.createDecorrelator().joinSubquery(type, subquery.node(), conjuncts));
  }

  private static List<SqlExpression> getOperands(SqlExpression.AnyComparison comparison) {
    if (!(comparison.operand() instanceof SqlExpression.Row(List<SqlExpression> fields))) {
      return List.of(comparison.operand());
    }
    if (!comparison.operator().equals("=")) {
      throw CallRewriter.createRowWidthError(1);
    }
    return fields;
  }

  private Relation bindSubquery(Query query) {
    context.getLimits().countJoin();
    return new QueryBinder(context).bindQuery(query, block.getScope().enterSubquery(block, clause));
  }

  /** Removes the operators that cannot change whether there is a row. */
  private static RelNode removeIrrelevantOperators(RelNode node) {
    boolean isIrrelevant =
        node instanceof LogicalProject
            || (node instanceof LogicalSort sort
                && sort.offset == null
                && Algebra.getRowLimit(sort.fetch).orElse(1) > 0);
    return isIrrelevant ? removeIrrelevantOperators(node.getInput(0)) : node;
  }

  private static boolean hasAtMostOneRow(RelNode node) {
    return switch (node) {
      case LogicalAggregate aggregate -> aggregate.getGroupSet().isEmpty();
      case LogicalSort sort when Algebra.getRowLimit(sort.fetch).orElse(Long.MAX_VALUE) <= 1 ->
          true;
      case LogicalProject _, LogicalFilter _, LogicalSort _ -> hasAtMostOneRow(node.getInput(0));
      default -> false;
    };
  }

  private RelNode enforceSingleRow(RelNode node) {
    Algebra algebra = context.getAlgebra();
    List<AggregateExpression> calls = new ArrayList<>();
    calls.add(new AggregateExpression(AggregateCall.Kind.COUNT));
    Algebra.getColumns(node)
        .forEach(value -> calls.add(new AggregateExpression(AggregateCall.Kind.MIN, value)));
    RelNode aggregate = algebra.createAggregate(node, List.of(), calls);
    List<Expr> results = Algebra.getColumns(aggregate);
    Expr hasSeveralRows = createCall("greater", results.getFirst(), new Constant(Types.BIGINT, 1L));
    return algebra.createProjection(
        aggregate,
        results.stream()
            .skip(1)
            .map(
                value ->
                    createCall(
                        "if",
                        hasSeveralRows,
                        Expressions.createError(Expressions.MULTIPLE_ROWS_MESSAGE, value.type()),
                        value))
            .toList());
  }

  private void setNode(RelNode joined) {
    PlanLimits.checkOperatorCount(joined);
    block.setNode(joined);
  }

  private Expr getLastColumn() {
    return Algebra.getColumns(block.getNode()).getLast();
  }
}
