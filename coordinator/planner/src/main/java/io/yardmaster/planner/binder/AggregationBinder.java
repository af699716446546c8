package io.yardmaster.planner.binder;

import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.createConstant;

import com.google.common.collect.Iterables;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.ColumnList;
import io.yardmaster.planner.expression.AggregateExpression;
import io.yardmaster.planner.expression.AggregateResolver;
import io.yardmaster.planner.expression.Coercions;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;

/** Binds GROUP BY and the aggregate calls of one SELECT, and groups its block. */
final class AggregationBinder {
  private final QueryBlock block;
  private final BindingContext context;
  private final SelectList selectList;
  private final ColumnList keys = new ColumnList(List.of());
  private final List<Set<Integer>> groupingSets = new ArrayList<>();
  private final Map<AggregateExpression, Expr> aggregateColumns = new LinkedHashMap<>();

  /** The keys come first, then the index of the grouping set if there are several. */
  private int firstAggregateColumn;

  AggregationBinder(QueryBlock block, SelectList selectList) {
    this.block = block;
    this.context = block.getContext();
    this.selectList = selectList;
  }

  static boolean isGroupFunction(SqlExpression expression) {
    return expression instanceof SqlExpression.Call call
        && (AggregateResolver.isAggregate(call.name()) || isGroupingFunction(call));
  }

  private static boolean isGroupingFunction(SqlExpression.Call call) {
    return call.name().equals("grouping") || call.name().equals("grouping_id");
  }

  /**
   * Does nothing if there is neither a grouping set nor an aggregate in {@code laterExpressions}.
   */
  void bindAggregation(List<List<SqlExpression>> sets, List<SqlExpression> laterExpressions) {
    List<SqlExpression> calls = new ArrayList<>();
    for (SqlExpression expression : laterExpressions) {
      calls.addAll(SyntaxTrees.findOutermost(expression, AggregationBinder::isGroupFunction));
    }
    if (sets.isEmpty() && calls.isEmpty()) {
      return;
    }
    for (List<SqlExpression> set : sets.isEmpty() ? List.of(List.<SqlExpression>of()) : sets) {
      groupingSets.add(Set.copyOf(keys.findOrAddAll(set.stream().map(this::bindKey).toList())));
    }
    firstAggregateColumn = keys.getExpressions().size() + (groupingSets.size() > 1 ? 1 : 0);
    List<Expr> values = calls.stream().map(call -> bindCall((SqlExpression.Call) call)).toList();
    if (groupingSets.size() > 1) {
      bindRepeatedConstantKeys(sets);
    }
    if (aggregateColumns.isEmpty() && groupingSets.contains(Set.<Integer>of())) {
      // Calcite does not allow an operator without columns.
      var _ = addAggregate(new AggregateExpression(AggregateCall.Kind.COUNT));
    }
    PlanLimits.checkColumnCount(firstAggregateColumn + aggregateColumns.size());

    RelNode grouped =
        context
            .getAlgebra()
            .createUnionAll(
                IntStream.range(0, groupingSets.size()).mapToObj(this::aggregateSet).toList());
    PlanLimits.checkOperatorCount(grouped);
    block.applyGrouping(grouped, keys.getExpressions());
    for (int index = 0; index < calls.size(); index++) {
      block.setBoundValue(calls.get(index), values.get(index));
    }
  }

  /**
   * Binds the items that repeat a key such as curdate(), so that a set without it makes them NULL.
   */
  private void bindRepeatedConstantKeys(List<List<SqlExpression>> sets) {
    ExpressionBinder binder = new ExpressionBinder(block, Clause.GROUP_BY);
    Set<Expr> constantKeys = new HashSet<>();
    for (SqlExpression key : Iterables.concat(sets)) {
      if (isConstant(key)
          && selectList.findItemByPosition(key, Clause.GROUP_BY, block.getScope()) == null) {
        constantKeys.add(binder.bindExpression(key));
      }
    }
    for (SelectList.Item item : selectList.items()) {
      if (!constantKeys.isEmpty()
          && isConstant(item.expression())
          && constantKeys.contains(binder.bindExpression(item.expression()))) {
        var _ = binder.bindSelectItem(item);
      }
    }
  }

  private static boolean isConstant(SqlExpression expression) {
    return !SyntaxTrees.addsColumns(expression)
        && SyntaxTrees.findOutermost(
                expression,
                part -> part instanceof SqlExpression.ColumnName || isGroupFunction(part))
            .isEmpty();
  }

  private Expr bindKey(SqlExpression key) {
    ExpressionBinder binder = new ExpressionBinder(block, Clause.GROUP_BY, selectList);
    SelectList.Item item = selectList.findItemByPosition(key, Clause.GROUP_BY, block.getScope());
    return Coercions.ensureType(
        item == null ? binder.bindExpression(key) : binder.bindSelectItem(item));
  }

  private Expr bindCall(SqlExpression.Call call) {
    if (isGroupingFunction(call)) {
      return bindGroupingFunction(call);
    }
    ExpressionBinder binder = new ExpressionBinder(block, Clause.ARGUMENT);
    List<Expr> arguments = binder.bindExpressions(call.arguments());
    // SQL assigns such a call to the enclosing query, which would then be grouped.
    if (arguments.stream().noneMatch(Expressions::hasColumns)
        && !arguments.stream().allMatch(Expressions::isConstant)) {
      throw Syntax.createUnsupportedError(
          "Aggregate %s over only the columns of an enclosing query".formatted(call.name()));
    }
    return new AggregateResolver(
            call,
            arguments,
            binder.bindSortItems(call.orderBy()),
            context.getSlots(),
            this::addAggregate)
        .resolveCall();
  }

  private Expr addAggregate(AggregateExpression aggregate) {
    int index = firstAggregateColumn + aggregateColumns.size();
    return aggregateColumns.computeIfAbsent(
        aggregate, _ -> new ColumnReference(index, aggregate.getType()));
  }

  /** The result has a 1 bit for each argument that the row's grouping set omits. */
  private Expr bindGroupingFunction(SqlExpression.Call call) {
    List<Integer> keyIndexes =
        call.arguments().stream().map(this::bindKey).map(keys.getExpressions()::indexOf).toList();
    if (keyIndexes.isEmpty() || keyIndexes.size() >= Long.SIZE || keyIndexes.contains(-1)) {
      throw new YardmasterException(
          ErrorCode.INVALID_GROUPING, "The arguments of GROUPING must be 1 to 63 keys of GROUP BY");
    }
    List<Expr> branches = new ArrayList<>();
    Expr setColumn = new ColumnReference(firstAggregateColumn - 1, Types.INT);
    for (int setIndex = 0; setIndex < groupingSets.size(); setIndex++) {
      long mask = 0;
      for (int keyIndex : keyIndexes) {
        mask = (mask << 1) | (groupingSets.get(setIndex).contains(keyIndex) ? 0 : 1);
      }
      if (setIndex < groupingSets.size() - 1) {
        branches.add(createCall("equal", setColumn, createConstant((long) setIndex)));
      }
      branches.add(new Constant(Types.BIGINT, mask));
    }
    return branches.size() == 1
        ? branches.getFirst()
        : new Expr.Call("case", Types.BIGINT, branches);
  }

  /** Each grouping set is an aggregate of its own, which the nodes can compute in part. */
  private RelNode aggregateSet(int setIndex) {
    Algebra algebra = context.getAlgebra();
    Set<Integer> set = groupingSets.get(setIndex);
    List<Expr> allKeys = keys.getExpressions();
    List<Expr> setKeys = set.stream().sorted().map(allKeys::get).toList();
    List<AggregateExpression> aggregates = new ArrayList<>(aggregateColumns.keySet());
    aggregates.addAll(QueryBlock.aggregateGuardDigits(setKeys));
    RelNode aggregate = algebra.createAggregate(block.getNode(), setKeys, aggregates);
    if (groupingSets.size() == 1) {
      return aggregate;
    }
    List<Expr> columns = new ArrayList<>(Algebra.getColumns(aggregate));
    for (int index = 0; index < allKeys.size(); index++) {
      if (!set.contains(index)) {
        columns.add(index, new Constant(allKeys.get(index).type(), null));
      }
    }
    columns.add(allKeys.size(), createConstant((long) setIndex));
    int guardColumnIndex = firstAggregateColumn + aggregateColumns.size();
    for (int index = 0; index < allKeys.size(); index++) {
      for (AggregateExpression guard :
          QueryBlock.aggregateGuardDigits(List.of(allKeys.get(index)))) {
        if (!set.contains(index)) {
          columns.add(guardColumnIndex, new Constant(guard.getType(), null));
        }
        guardColumnIndex++;
      }
    }
    return algebra.createProjection(aggregate, columns);
  }
}
