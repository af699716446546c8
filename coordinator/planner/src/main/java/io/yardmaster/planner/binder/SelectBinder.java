package io.yardmaster.planner.binder;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.ColumnList;
import io.yardmaster.planner.expression.Coercions;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.GuardColumns;
import io.yardmaster.planner.expression.OuterColumns;
import io.yardmaster.planner.expression.Quotients;
import io.yardmaster.planner.expression.SortExpression;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.QueryBody;
import io.yardmaster.sql.tree.SortItem;
import io.yardmaster.sql.tree.SqlExpression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.rel.RelNode;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of one SELECT that follow FROM, in their logical order. */
final class SelectBinder {
  private final QueryBlock block;
  private final Algebra algebra;

  SelectBinder(QueryBlock block) {
    this.block = block;
    this.algebra = block.getContext().getAlgebra();
  }

  /**
   * Returns a relation that starts with one column for each field. {@code query} sorts and limits
   * it.
   */
  Relation bindSelect(QueryBody.Select select, Query query) {
    SelectList selectList = SelectList.expandItems(select.items(), block);
    bindFilter(select.where(), new ExpressionBinder(block, Clause.WHERE));

    List<SqlExpression> laterExpressions = new ArrayList<>();
    selectList.items().forEach(item -> laterExpressions.add(item.expression()));
    query.orderBy().forEach(item -> laterExpressions.add(item.expression()));
    Optional.ofNullable(select.having()).ifPresent(laterExpressions::add);
    Optional.ofNullable(select.qualify()).ifPresent(laterExpressions::add);
    new AggregationBinder(block, selectList)
        .bindAggregation(select.groupingSets(), laterExpressions);
    bindFilter(select.having(), new ExpressionBinder(block, Clause.HAVING, selectList));

    ExpressionBinder binder = new ExpressionBinder(block, Clause.SELECT);
    List<Expr> values = selectList.items().stream().map(binder::bindSelectItem).toList();
    PlanLimits.checkColumnCount(query.orderBy().size());
    List<SortExpression> sortKeys =
        query.orderBy().stream().map(item -> bindSortKey(item, selectList)).toList();
    if (select.qualify() != null) {
      // Last, because every window of the block must see the rows that it removes.
      Expr predicate =
          new ExpressionBinder(block, Clause.QUALIFY, selectList).bindPredicate(select.qualify());
      block.setNode(algebra.createFilter(block.getNode(), List.of(predicate)));
    }
    if (select.distinct()) {
      List<Expr> keys = values.stream().map(Coercions::ensureType).distinct().toList();
      block.applyGrouping(
          algebra.createAggregate(block.getNode(), keys, QueryBlock.aggregateGuardDigits(keys)),
          keys);
      values = values.stream().map(this::resolveAfterDistinct).toList();
      sortKeys =
          sortKeys.stream().map(key -> key.mapExpression(this::resolveAfterDistinct)).toList();
    }
    RelNode sorted =
        algebra.createSort(
            block.getNode(),
            sortKeys,
            bindRowCount(query.offset(), "OFFSET").orElse(0),
            bindRowCount(query.limit(), "LIMIT"));
    return createResult(sorted, values, reuseSortKeys(values, sortKeys), selectList);
  }

  /**
   * Reads each value that is a sort key from the sort's column. Unlike the key's operands, that
   * column does not depend on how a LIMIT breaks ties.
   */
  private List<Expr> reuseSortKeys(List<Expr> values, List<SortExpression> sortKeys) {
    Set<Expr> keys = new LinkedHashSet<>();
    sortKeys.forEach(key -> keys.add(key.expression()));
    ColumnList columns = new ColumnList(Algebra.getColumns(block.getNode()));
    keys.forEach(columns::findOrAdd);
    return values.stream()
        .map(
            value ->
                keys.contains(value) && Expressions.hasColumns(value)
                    ? new Expr.ColumnReference(columns.findOrAdd(value), value.type())
                    : value)
        .toList();
  }

  /** Removes the rows of the block for which {@code predicate} is not TRUE. */
  void bindFilter(@Nullable SqlExpression predicate, ExpressionBinder binder) {
    if (predicate == null) {
      return;
    }
    Map<Boolean, List<SqlExpression>> conjunctsBySubquery =
        SyntaxTrees.splitConjuncts(predicate).stream()
            .collect(
                Collectors.partitioningBy(
                    conjunct ->
                        SyntaxTrees.containsSubquery(conjunct)
                            || !SyntaxTrees.findOutermost(conjunct, ExpressionBinder::isRandomCall)
                                .isEmpty()));
    // Plain conjuncts go below the subqueries, whose domains they shrink. Correlated ones go on
    // top, from where the enclosing query can pull them up.
    List<Expr> lower = new ArrayList<>();
    List<Expr> upper = new ArrayList<>();
    for (SqlExpression conjunct : conjunctsBySubquery.getOrDefault(false, List.of())) {
      Expr bound = binder.bindPredicate(conjunct);
      (Expressions.containsNode(bound, OuterColumns::isOuterColumn) ? upper : lower).add(bound);
    }
    block.setNode(algebra.createFilter(block.getNode(), lower));
    for (SqlExpression conjunct : conjunctsBySubquery.getOrDefault(true, List.of())) {
      if (!binder.createSubqueryBinder().tryFilterByJoin(conjunct)) {
        upper.add(binder.bindPredicate(conjunct));
      }
    }
    block.setNode(algebra.createFilter(block.getNode(), upper));
    block.resetDomainSource();
  }

  /** A key that is only a name or a position means a result column first. */
  private SortExpression bindSortKey(SortItem key, SelectList selectList) {
    ExpressionBinder binder = new ExpressionBinder(block, Clause.ORDER_BY, selectList);
    SelectList.Item item =
        key.expression() instanceof SqlExpression.ColumnName(List<String> name)
            ? selectList.findItem(name)
            : selectList.findItemByPosition(key.expression(), Clause.ORDER_BY, block.getScope());
    Expr value =
        item == null ? binder.bindExpression(key.expression()) : binder.bindSelectItem(item);
    return new SortExpression(Coercions.ensureType(value), key);
  }

  private Expr resolveAfterDistinct(Expr value) {
    return block.resolveGroupKeys(QueryBlock.markUngrouped(value));
  }

  private OptionalLong bindRowCount(@Nullable SqlExpression count, String keyword) {
    if (count == null) {
      return OptionalLong.empty();
    }
    Expr bound = new ExpressionBinder(block, Clause.ORDER_BY).bindExpression(count);
    // A statement is prepared with NULL for each parameter.
    if (bound.equals(Expressions.UNTYPED_NULL)) {
      return OptionalLong.of(0);
    }
    Expr number = bound.castTo(Types.createDecimal(Types.MAX_DECIMAL_PRECISION, 0));
    Object value = block.getContext().getSlots().evaluateConstant(number, keyword).value();
    if (!(value instanceof BigDecimal decimal) || decimal.signum() < 0) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT, keyword + " must be an integer that is not negative");
    }
    return OptionalLong.of(decimal.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue());
  }

  /** {@code results} compute the same as {@code values}, but may lack their guard digits. */
  private Relation createResult(
      RelNode input, List<Expr> values, List<Expr> results, SelectList selectList) {
    List<Expr> columns = new ArrayList<>(results.stream().map(Coercions::ensureType).toList());
    List<Field> fields = new ArrayList<>();
    for (SelectList.Item item : selectList.items()) {
      Expr value = values.get(fields.size());
      Expr reference = Field.referenceColumn(fields.size(), value.type());
      if (Quotients.hasGuardDigits(value)) {
        Expr unrounded = Quotients.getUnrounded(value);
        reference =
            GuardColumns.readQuotient(
                Field.referenceColumn(columns.size(), unrounded.type()), reference);
        columns.add(GuardColumns.writeValue(value, unrounded.type()));
      }

      fields.add(
          new Field(
              item.source() == null ? List.of() : item.source().qualifier(),
              item.name(),
              reference,
              item.source() == null ? null : item.source().origin(),
              Field.Visibility.VISIBLE));
    }
    return new Relation(algebra.createProjection(input, columns), fields);
  }
}
