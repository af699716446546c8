package io.yardmaster.planner.binder;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.planner.expression.Coercions;
import io.yardmaster.planner.expression.Slots;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.List;
import org.apache.calcite.rel.RelNode;

/** The entry to this package. An instance binds one query or one expression. */
public final class StatementBinder {
  private final BindingContext context;
  private final Scope scope;

  /** A query as relational algebra, with all that it assumes about the catalog and its values. */
  public record BoundQuery(
      RelNode root,
      Algebra algebra,
      List<ResultColumn> columns,
      List<Slots.Slot> slots,
      List<RelationDependency> dependencies) {}

  public StatementBinder(
      SqlTextParser parser, PlanningContext session, StatementArguments arguments) {
    this.context = new BindingContext(parser, session, arguments);
    this.scope = Scope.createRoot(session.getCurrentDatabase());
  }

  public BoundQuery bindQuery(Query query) {
    Relation result = new QueryBinder(context).bindQuery(query, scope);
    PlanLimits.checkOperatorCount(result.node());
    List<ResultColumn> columns =
        result.fields().stream()
            .map(
                field ->
                    new ResultColumn(
                        field.name(), Coercions.ensureType(field.value().type()), field.origin()))
            .toList();
    return new BoundQuery(
        result.node(),
        context.getAlgebra(),
        columns,
        context.getSlots().getSlots(),
        context.getDependencies());
  }

  /** Returns {@code expression}, folded, over a row of {@code columns}. */
  public Expr bindExpression(SqlExpression expression, List<NamedColumn> columns) {
    QueryBlock block = new QueryBlock(context, scope, Field.createFields(columns));
    Expr bound = new ExpressionBinder(block, Clause.ARGUMENT).bindTypedExpression(expression);
    return context.getSlots().pinAndFold(bound);
  }
}
