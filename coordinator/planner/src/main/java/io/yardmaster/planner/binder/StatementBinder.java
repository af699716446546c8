package io.yardmaster.planner.binder;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.planner.expression.Conversions;
import io.yardmaster.planner.expression.FunctionResolver;
import io.yardmaster.planner.expression.Slots;
import io.yardmaster.planner.expression.SqlTypes;
import io.yardmaster.planner.expression.StoredValues;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;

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

  /** An engine expression, and the one of the {@link SqlTypes} that its type represents. */
  public record BoundExpression(Expr expression, DataType sqlType) {}

  public StatementBinder(
      SqlTextParser parser, PlanningContext session, StatementArguments arguments) {
    this(parser, session, arguments, FunctionResolver::new);
  }

  public StatementBinder(
      SqlTextParser parser,
      PlanningContext session,
      StatementArguments arguments,
      Function<Slots, FunctionResolver> resolverFactory) {
    this.context = new BindingContext(parser, session, arguments, resolverFactory);
    this.scope = Scope.createRoot(session.getCurrentDatabase());
  }

  /** Returns whether {@code query}, which this binder has bound, could reveal hidden rows. */
  public boolean needsViewBarriers(BoundQuery query) {
    return context.getViewBarriers().needsBarriers(query.root());
  }

  /** Like {@link #bindQuery}, with {@link ViewBarriers}. */
  public BoundQuery bindQueryWithViewBarriers(Query query, List<DataType> storedTypes) {
    context.getViewBarriers().enableBarriers();
    return bindQuery(query, storedTypes);
  }

  /** {@code storedTypes} are the types of the columns that will store the result, if any do. */
  public BoundQuery bindQuery(Query query, List<DataType> storedTypes) {
    Relation result = divideExactly(new QueryBinder(context).bindQuery(query, scope), storedTypes);
    PlanLimits.checkOperatorCount(result.node());
    List<Expr> values = new ArrayList<>();
    for (Expr value : result.getValues()) {
      int index = values.size();
      values.add(
          Conversions.convertToResult(
              index < storedTypes.size()
                  ? StoredValues.adaptToColumn(value, storedTypes.get(index))
                  : value));
    }
    List<ResultColumn> columns = new ArrayList<>();
    for (Field field : result.fields()) {
      DataType type = values.get(columns.size()).type();
      columns.add(
          new ResultColumn(
              field.name(),
              SqlTypes.eraseType(type),
              Iterables.getLast(field.qualifier(), ""),
              field.origin(),
              findDeclaredDigits(type),
              type.equals(SqlTypes.JSON)));
    }
    return new BoundQuery(
        context.getAlgebra().createProjection(result.node(), values),
        context.getAlgebra(),
        columns,
        context.getSlots().getSlots(),
        context.getDependencies());
  }

  /** Returns the {@link PositionalColumns} of a new view with {@code columnNames}, or none. */
  public List<String> listColumnPairs(Query query, List<String> columnNames) {
    Set<String> pairs = new TreeSet<>();
    PositionalColumns collector = PositionalColumns.createCollector(pairs);
    collector.matchColumnList(
        columnNames,
        new QueryBinder(context).bindQuery(query, scope.withPositionalColumns(collector)));
    return List.copyOf(pairs);
  }

  /**
   * Returns {@code expression}, folded, over the {@code columns} of the table {@code qualifier}.
   */
  public BoundExpression bindExpression(
      SqlExpression expression, List<String> qualifier, List<NamedColumn> columns) {
    QueryBlock block = new QueryBlock(context, scope, Field.createFields(qualifier, columns));
    Expr bound =
        Conversions.convertToResult(
            new ExpressionBinder(block, Clause.ARGUMENT).bindTypedExpression(expression));
    return new BoundExpression(context.getSlots().pinAndFold(bound), bound.type());
  }

  /** Applies {@link StoredValues#divideExactly} to the outermost select list of {@code query}. */
  private Relation divideExactly(Relation query, List<DataType> storedTypes) {
    if (storedTypes.isEmpty()
        || !(query.node() instanceof Project project)
        || project.containsOver()) {
      return query;
    }
    List<Expr> columns =
        new ArrayList<>(context.getAlgebra().getConverter().toEngine(project.getProjects()));
    List<Field> fields = new ArrayList<>(query.fields());
    for (int index = 0; index < Math.min(fields.size(), storedTypes.size()); index++) {
      Expr quotient = StoredValues.divideExactly(columns.get(index), storedTypes.get(index));
      if (!quotient.equals(columns.get(index))) {
        Expr reference = Field.referenceColumn(index, quotient.type());
        columns.set(index, quotient);
        fields.set(index, fields.get(index).mapValue(_ -> reference));
      }
    }
    return fields.equals(query.fields())
        ? query
        : new Relation(context.getAlgebra().createProjection(project.getInput(), columns), fields);
  }

  private static OptionalInt findDeclaredDigits(DataType type) {
    int digitCount = SqlTypes.getFractionDigits(type);
    return SqlTypes.hasFractionDigits(type) && digitCount != SqlTypes.VARIABLE_FRACTION_DIGITS
        ? OptionalInt.of(digitCount)
        : OptionalInt.empty();
  }
}
