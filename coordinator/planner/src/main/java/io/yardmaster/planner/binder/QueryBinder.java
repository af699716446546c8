package io.yardmaster.planner.binder;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.expression.AggregateExpression;
import io.yardmaster.planner.expression.Coercions;
import io.yardmaster.planner.expression.GuardColumns;
import io.yardmaster.planner.expression.Quotients;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.QueryBody;
import io.yardmaster.sql.tree.SelectItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;

/** Binds a query: its common table expressions, set operations and SELECTs. */
final class QueryBinder {
  private static final QueryBody.Select SELECT_ALL =
      new QueryBody.Select(
          false,
          List.of(new SelectItem.AllColumns(List.of(), List.of())),
          null,
          null,
          List.of(),
          null,
          null);

  private final BindingContext context;
  private final Algebra algebra;

  QueryBinder(BindingContext context) {
    this.context = context;
    this.algebra = context.getAlgebra();
  }

  /**
   * Returns a relation with one column for each field, then one for the guard digits of each
   * quotient.
   */
  Relation bindQuery(Query query, Scope outerScope) {
    return context
        .getLimits()
        .bindNestedQuery(() -> bindBody(query, addCommonTables(outerScope, query.namedQueries())));
  }

  private static Scope addCommonTables(Scope outerScope, List<Query.NamedQuery> definitions) {
    Scope scope = outerScope;
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Query.NamedQuery definition : definitions) {
      if (!names.add(definition.name())) {
        throw JoinBinder.createDuplicateAliasError(definition.name());
      }
      scope = scope.addCommonTable(definition);
    }
    return scope;
  }

  private Relation bindBody(Query query, Scope scope) {
    Relation input =
        switch (query.body()) {
          case QueryBody.Select select -> new TableBinder(context, scope).bindFrom(select.from());
          case QueryBody.SetOperation operation -> bindSetOperation(operation, scope);
          case Query nested -> bindQuery(nested, scope);
        };
    return new SelectBinder(new QueryBlock(context, scope, input))
        .bindSelect(query.body() instanceof QueryBody.Select select ? select : SELECT_ALL, query);
  }

  private Relation bindSetOperation(QueryBody.SetOperation operation, Scope scope) {
    List<Relation> operands =
        operation.operands().stream().map(body -> bindQuery(new Query(body), scope)).toList();
    List<Field> commonFields = findCommonFields(operands, operation.operator());
    operands.stream()
        .skip(1)
        .forEach(operand -> scope.positionalColumns().matchOperands(operands.getFirst(), operand));
    List<Field> fields = addGuardDigits(commonFields, operands);
    int keyCount = fields.size();
    List<RelNode> inputs =
        operands.stream().map(operand -> coerceColumns(operand, fields)).toList();
    if (operation.operator() == QueryBody.SetOperator.UNION) {
      RelNode union = algebra.createUnionAll(inputs);
      return new Relation(operation.all() ? union : removeDuplicates(union, keyCount), fields);
    }
    // Numbering the copies of a row turns the multiset operation into one on sets.
    UnaryOperator<RelNode> distinguishCopies =
        input ->
            operation.all()
                ? algebra.appendRowNumber(
                    input, Algebra.getColumns(input).subList(0, keyCount), List.of())
                : input;
    JoinRelType type =
        operation.operator() == QueryBody.SetOperator.INTERSECT
            ? JoinRelType.SEMI
            : JoinRelType.ANTI;
    RelNode result = distinguishCopies.apply(inputs.getFirst());
    List<Expr> conjuncts =
        new ArrayList<>(
            Algebra.matchLeadingColumns(Algebra.getColumns(result), Algebra.getWidth(result)));
    // Guard digits do not distinguish rows.
    conjuncts.subList(keyCount, Algebra.getWidth(inputs.getFirst())).clear();
    List<RelNode> rightInputs = inputs.subList(1, inputs.size());
    if (operation.all() && type == JoinRelType.ANTI) {
      // Numbered separately, each operand would remove the same copies.
      rightInputs = List.of(algebra.createUnionAll(rightInputs));
    }
    for (RelNode input : rightInputs) {
      context.getLimits().countJoin();
      RelNode right =
          operation.all() ? distinguishCopies.apply(input) : removeDuplicates(input, keyCount);
      result = algebra.createJoin(type, result, right, conjuncts);
    }
    return new Relation(operation.all() ? result : removeDuplicates(result, keyCount), fields);
  }

  private static List<Field> findCommonFields(
      List<Relation> operands, QueryBody.SetOperator operator) {
    List<Field> firstFields = operands.getFirst().fields();
    operands.forEach(
        operand -> operand.checkFieldCount("An operand of " + operator, firstFields.size()));
    List<Field> fields = new ArrayList<>();
    for (Field field : firstFields) {
      int index = fields.size();
      DataType type =
          Coercions.findCommonType(
              operands.stream()
                  .map(operand -> operand.fields().get(index).value().type())
                  .toList());
      fields.add(new Field(field.name(), Field.referenceColumn(index, type)));
    }
    return fields;
  }

  /** Gives each field that is a decimal quotient in some operand a further column. */
  private static List<Field> addGuardDigits(List<Field> fields, List<Relation> operands) {
    List<Field> result = new ArrayList<>();
    int columnCount = fields.size();
    for (Field field : fields) {
      int index = result.size();
      Expr value = field.value();
      if (Types.isDecimal(value.type())
          && operands.stream()
              .anyMatch(operand -> Quotients.hasGuardDigits(operand.fields().get(index).value()))) {
        value =
            GuardColumns.readQuotient(
                Field.referenceColumn(columnCount++, Quotients.widenType(value.type())), value);
      }
      result.add(new Field(field.name(), value));
    }
    return result;
  }

  private RelNode coerceColumns(Relation operand, List<Field> targets) {
    List<Expr> columns = new ArrayList<>();
    List<Expr> unroundedColumns = new ArrayList<>();
    for (Expr value : operand.getValues()) {
      Expr target = targets.get(columns.size()).value();
      columns.add(Coercions.coerce(value, Coercions.ensureType(target.type())));
      if (Quotients.hasGuardDigits(target)) {
        unroundedColumns.add(GuardColumns.writeValue(value, Quotients.getUnrounded(target).type()));
      }
    }
    columns.addAll(unroundedColumns);
    return algebra.createProjection(operand.node(), columns);
  }

  /** The columns from {@code keyCount} on are guard digits, of which a row keeps the least. */
  private RelNode removeDuplicates(RelNode node, int keyCount) {
    List<Expr> columns = Algebra.getColumns(node);
    return algebra.createAggregate(
        node,
        columns.subList(0, keyCount),
        columns.stream()
            .skip(keyCount)
            .map(column -> new AggregateExpression(AggregateCall.Kind.MIN, column))
            .toList());
  }
}
