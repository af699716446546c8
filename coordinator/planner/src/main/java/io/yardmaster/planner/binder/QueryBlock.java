package io.yardmaster.planner.binder;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.expression.AggregateExpression;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.GuardColumns;
import io.yardmaster.planner.expression.OuterColumns;
import io.yardmaster.planner.expression.Quotients;
import io.yardmaster.planner.expression.WindowExpression;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.subquery.Decorrelator;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.apache.calcite.rel.RelNode;
import org.jspecify.annotations.Nullable;

/**
 * One SELECT while it is being bound: the operators so far, and the names that its expressions see.
 * Subqueries and window functions only append columns, so an expression that was bound earlier
 * stays valid until the block is grouped.
 *
 * <p>After grouping, a reference to a column of the ungrouped input has a negative index. It is
 * legal only inside an expression that equals a group key, which {@link #resolveGroupKeys} checks.
 */
final class QueryBlock {
  private final BindingContext context;
  private final Scope scope;
  private final long id;
  private final IdentityHashMap<SqlExpression, Expr> boundExpressions = new IdentityHashMap<>();
  private final Map<Expr, Expr> groupKeyColumns = new HashMap<>();
  private final Map<WindowExpression, Expr> pendingWindows = new LinkedHashMap<>();
  private final Set<Field> referencedFields = new HashSet<>();
  private Map<Expr, Expr> correlatedColumns = new LinkedHashMap<>();
  private List<Field> fields;
  private @Nullable RelNode node;
  private @Nullable RelNode domainSource;
  private boolean isGrouped;
  private boolean hasNestedGroupKeys;

  QueryBlock(BindingContext context, Scope scope, Relation input) {
    this(context, scope, input.fields());
    this.node = input.node();
  }

  /** Creates the block of an expression that is not part of a query. */
  QueryBlock(BindingContext context, Scope scope, List<Field> fields) {
    this.context = context;
    this.scope = scope;
    this.id = context.allocateBlockId();
    this.fields = fields;
  }

  BindingContext getContext() {
    return context;
  }

  Scope getScope() {
    return scope;
  }

  List<Field> getFields() {
    return fields;
  }

  RelNode getNode() {
    RelNode complete =
        context.getAlgebra().appendWindows(requireNode(), List.copyOf(pendingWindows.keySet()));
    pendingWindows.clear();
    node = complete;
    return complete;
  }

  /** {@code newNode} must start with the columns of the current one. */
  void setNode(RelNode newNode) {
    node = newNode;
  }

  private RelNode requireNode() {
    if (node == null) {
      throw Syntax.createUnsupportedError("A subquery or window function outside a query");
    }
    return node;
  }

  @Nullable Field findField(List<String> name) {
    context.getLimits().countNameLookup(fields.size());
    Field field = Field.findField(fields, name, getQualifierEquality(name));
    if (field != null) {
      referencedFields.add(field);
    }
    return field;
  }

  /**
   * Table names differ by case, so the qualifier of {@code name} ignores it only if no visible
   * table of its spelling has the column.
   */
  private BiPredicate<String, String> getQualifierEquality(List<String> name) {
    List<String> qualifier = name.subList(0, name.size() - 1);
    for (QueryBlock block = this;
        block != null && !qualifier.isEmpty();
        block = block.scope.outerBlock()) {
      if (block.fields.stream()
          .anyMatch(
              field ->
                  field.name().equalsIgnoreCase(name.getLast())
                      && field.matchesQualifier(qualifier, String::equals))) {
        return String::equals;
      }
      context.getLimits().countNameLookup(block.fields.size());
    }
    return String::equalsIgnoreCase;
  }

  /** Returns the fields that {@link #findField} has found. */
  Set<Field> getReferencedFields() {
    return referencedFields;
  }

  /** Returns the column of {@code window}. Windows are gathered, so that they can share a sort. */
  Expr addWindow(WindowExpression window) {
    int index = Algebra.getWidth(requireNode()) + pendingWindows.size();
    PlanLimits.checkColumnCount(pendingWindows.size());
    return pendingWindows.computeIfAbsent(
        window, _ -> new ColumnReference(index, window.call().type()));
  }

  /** Returns the value of an aggregate call or select item that is already bound. */
  @Nullable Expr findBoundValue(SqlExpression expression) {
    return boundExpressions.get(expression);
  }

  void setBoundValue(SqlExpression expression, Expr value) {
    boundExpressions.put(expression, value);
  }

  /** Returns, for each quotient among {@code keys}, the least unrounded value of a group. */
  static List<AggregateExpression> aggregateGuardDigits(List<Expr> keys) {
    return keys.stream()
        .filter(key -> Quotients.hasGuardDigits(key) && Expressions.hasColumns(key))
        .map(
            key ->
                new AggregateExpression(
                    AggregateCall.Kind.MIN,
                    GuardColumns.writeValue(key, Quotients.getUnrounded(key).type())))
        .toList();
  }

  /**
   * Continues with {@code grouped}, whose leading columns are the values of {@code keys}, and whose
   * last are those of {@link #aggregateGuardDigits}.
   */
  void applyGrouping(RelNode grouped, List<Expr> keys) {
    node = grouped;
    resetDomainSource();
    isGrouped = true;
    fields = fields.stream().map(field -> field.mapValue(QueryBlock::markUngrouped)).toList();
    List<Expr> columns = Algebra.getColumns(grouped);
    // Even a constant item is NULL in the grouping sets that omit it.
    boundExpressions.replaceAll(
        (_, value) ->
            !Expressions.hasColumns(value) && keys.contains(value)
                ? columns.get(keys.indexOf(value))
                : markUngrouped(value));
    groupKeyColumns.clear();
    int guardColumnIndex = columns.size() - aggregateGuardDigits(keys).size();
    for (int index = 0; index < keys.size(); index++) {
      if (Expressions.hasColumns(keys.get(index))) {
        Expr key = markUngrouped(keys.get(index));
        Expr value = columns.get(index);
        if (Quotients.hasGuardDigits(key)) {
          groupKeyColumns.put(Quotients.selectRoundedForm(key), value);
          value = GuardColumns.readQuotient(columns.get(guardColumnIndex++), value);
          groupKeyColumns.put(Quotients.getUnrounded(key), Quotients.getUnrounded(value));
        }
        groupKeyColumns.put(key, value);
      }
    }
    Set<Expr> keySet = Set.copyOf(keys);
    hasNestedGroupKeys =
        keys.stream()
            .anyMatch(
                key ->
                    Expressions.containsNode(
                        key, part -> !part.equals(key) && keySet.contains(part)));
  }

  /** Returns whether one group key is a part of another. */
  boolean hasNestedGroupKeys() {
    return hasNestedGroupKeys;
  }

  @Nullable Expr findGroupKeyColumn(Expr key) {
    return groupKeyColumns.get(key);
  }

  boolean isGrouped() {
    return isGrouped;
  }

  static Expr markUngrouped(Expr expression) {
    return Expressions.mapColumns(expression, index -> ~index);
  }

  boolean isAvailableAfterGrouping(Expr expression) {
    return !Expressions.containsNode(substituteGroupKeys(expression), QueryBlock::isUngrouped);
  }

  /** Returns {@code expression} in terms of the current columns. */
  Expr resolveGroupKeys(Expr expression) {
    Expr resolved = substituteGroupKeys(expression);
    resolved.forEachNode(
        part -> {
          if (isUngrouped(part)) {
            throw createUngroupedColumnError(part);
          }
        });
    return resolved;
  }

  private Expr substituteGroupKeys(Expr expression) {
    return groupKeyColumns.isEmpty()
        ? expression
        : Expressions.replaceParts(expression, groupKeyColumns);
  }

  private static boolean isUngrouped(Expr expression) {
    return expression instanceof ColumnReference column && column.index() < 0;
  }

  private YardmasterException createUngroupedColumnError(Expr column) {
    String name =
        fields.stream()
            .filter(field -> field.value().equals(column))
            .map(field -> "Column '" + field.name() + "'")
            .findFirst()
            .orElse("An expression");
    return new YardmasterException(
        ErrorCode.INVALID_GROUPING,
        name + " is neither aggregated nor in the GROUP BY or SELECT DISTINCT list");
  }

  /** Returns {@code value} as a subquery of this block must refer to it. */
  Expr exportToSubquery(Expr value) {
    return resolveGroupKeys(value)
        .replaceColumns(
            column -> {
              Expr placeholder = OuterColumns.createPlaceholder(id, column);
              correlatedColumns.put(placeholder, column);
              return placeholder;
            });
  }

  /** Returns the decorrelator for the subquery that was bound last. */
  Decorrelator createDecorrelator() {
    Map<Expr, Expr> columns = correlatedColumns;
    correlatedColumns = new LinkedHashMap<>();
    return new Decorrelator(context.getAlgebra(), getNode(), this::getDomainSource, columns);
  }

  /** Lets later subqueries see that the clause which was bound last has removed rows. */
  void resetDomainSource() {
    domainSource = null;
  }

  /**
   * Returns the rows from which subqueries take their domains. The subqueries of one clause take
   * them from the same rows, because each would otherwise double the size of the plan.
   */
  private RelNode getDomainSource() {
    if (domainSource == null) {
      domainSource = getNode();
    }
    return domainSource;
  }
}
