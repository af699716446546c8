package io.yardmaster.planner.binder;

import static io.yardmaster.planner.expression.Conversions.convertValue;
import static java.util.Objects.requireNonNull;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.Coercions;
import io.yardmaster.planner.expression.ExplicitCasts;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.HexLiterals;
import io.yardmaster.planner.expression.RowLists;
import io.yardmaster.planner.expression.SlotSource;
import io.yardmaster.planner.expression.Slots;
import io.yardmaster.planner.expression.SortExpression;
import io.yardmaster.planner.expression.WindowResolver;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.SortItem;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.WindowDefinition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one clause of a query block. */
final class ExpressionBinder {
  private final QueryBlock block;
  private final Clause clause;
  private final SelectList aliases;
  private final BindingContext context;

  /**
   * Whether names mean what they do in GROUP BY, so that the result can be compared with its keys.
   */
  private final boolean bindsAsGroupKey;

  ExpressionBinder(QueryBlock block, Clause clause) {
    this(block, clause, SelectList.EMPTY);
  }

  ExpressionBinder(QueryBlock block, Clause clause, SelectList aliases) {
    this(block, clause, aliases, /* bindsAsGroupKey= */ false);
  }

  private ExpressionBinder(
      QueryBlock block, Clause clause, SelectList aliases, boolean bindsAsGroupKey) {
    this.bindsAsGroupKey = bindsAsGroupKey;
    this.block = block;
    this.clause = clause;
    this.aliases = aliases;
    this.context = block.getContext();
  }

  /** Returns an expression over the block's current columns. It may be the untyped NULL. */
  Expr bindExpression(SqlExpression expression) {
    return block.resolveGroupKeys(bindPart(expression));
  }

  Expr bindTypedExpression(SqlExpression expression) {
    return Coercions.ensureType(bindExpression(expression));
  }

  Expr bindPredicate(SqlExpression expression) {
    Expr predicate = convertValue(bindExpression(expression), Types.BOOLEAN);
    context.getLimits().countPredicate(predicate);
    return predicate;
  }

  List<Expr> bindExpressions(List<SqlExpression> expressions) {
    return expressions.stream().map(this::bindExpression).toList();
  }

  List<SortExpression> bindSortItems(List<SortItem> items) {
    return items.stream()
        .map(item -> new SortExpression(bindTypedExpression(item.expression()), item))
        .toList();
  }

  /**
   * Binds {@code item} only once, so that all references to it share its subqueries and windows.
   */
  Expr bindSelectItem(SelectList.Item item) {
    Expr value = new ExpressionBinder(block, clause).bindPart(item.expression());
    block.setBoundValue(item.expression(), value);
    context.getLimits().countExpression(value);
    return block.resolveGroupKeys(value);
  }

  /** Like {@link #bindExpression}, but the result may still be a part of a group key. */
  private Expr bindPart(SqlExpression expression) {
    Expr boundValue = block.findBoundValue(expression);
    if (boundValue != null) {
      return boundValue;
    }
    Expr keyColumn = tryBindGroupKey(expression);
    if (keyColumn != null) {
      return keyColumn;
    }
    Expr value =
        switch (expression) {
          case SqlExpression.Argument argument -> bindArgument(argument);
          case SqlExpression.HexLiteral(String digits) -> HexLiterals.createPlaceholder(digits);
          case SqlExpression.ColumnName(List<String> name) -> bindColumn(name);
          case SqlExpression.Variable variable ->
              context.getSlots().createPlaceholder(new SlotSource.VariableValue(variable));
          case SqlExpression.Call call when isLongRowList(call) -> bindRowList(call);
          case SqlExpression.Call call -> bindCall(CallRewriter.rewriteCall(call));
          case SqlExpression.WindowCall call -> bindWindowCall(call);
          case SqlExpression.Cast cast ->
              ExplicitCasts.resolveCast(
                  bindCastOperand(cast.operand()), cast, context.getFunctions());
          case SqlExpression.ScalarSubquery(Query query) ->
              createSubqueryBinder().bindScalar(query);
          case SqlExpression.Exists _, SqlExpression.AnyComparison _ ->
              createSubqueryBinder().bindTest(expression);
          case SqlExpression.Interval _ ->
              throw new YardmasterException(
                  ErrorCode.TYPE_MISMATCH,
                  "An INTERVAL can only be added to or subtracted from a date");
          case SqlExpression.Row _ -> throw CallRewriter.createRowWidthError(1);
        };
    context.getLimits().countExpression(value);
    return value;
  }

  /**
   * Returns the column of the group key that {@code expression} repeats, if matching the keys
   * afterwards could miss it: an alias may shadow one of its columns, or an implicit conversion may
   * turn it into another key.
   */
  private @Nullable Expr tryBindGroupKey(SqlExpression expression) {
    if (bindsAsGroupKey
        || !block.isGrouped()
        || !(block.hasNestedGroupKeys() || containsAlias(expression))
        || SyntaxTrees.addsColumns(expression)) {
      return null;
    }
    try {
      return block.findGroupKeyColumn(
          new ExpressionBinder(block, clause, aliases, /* bindsAsGroupKey= */ true)
              .bindPart(expression));
    } catch (YardmasterException _) {
      return null; // It may be valid only over the aliases. Otherwise the caller fails too.
    }
  }

  private boolean containsAlias(SqlExpression expression) {
    return !aliases.items().isEmpty()
        && !SyntaxTrees.findOutermost(
                expression,
                part ->
                    part instanceof SqlExpression.ColumnName(List<String> name)
                        && !findAliases(name).isEmpty())
            .isEmpty();
  }

  private List<SelectList.Item> findAliases(List<String> name) {
    context.getLimits().countNameLookup(aliases.items().size());
    return aliases.findItems(name);
  }

  SubqueryBinder createSubqueryBinder() {
    return new SubqueryBinder(block, clause, this);
  }

  /** As text, a number that no DECIMAL holds is rounded only once. */
  private Expr bindCastOperand(SqlExpression operand) {
    BigDecimal number = findLongDecimal(operand);
    return number == null ? bindPart(operand) : Expressions.createConstant(number.toString());
  }

  private @Nullable BigDecimal findLongDecimal(SqlExpression expression) {
    return context.getArguments().findLongDecimal(expression);
  }

  /** A view that an earlier release stored must stay readable, and gets a DOUBLE. */
  private void refuseLongDecimal(@Nullable BigDecimal number) {
    if (number != null && block.getScope().viewDepth() == 0) {
      throw new YardmasterException(
          ErrorCode.EVALUATION_ERROR,
          "The number %.100s has more than %d digits, and would lose some; CAST it to DECIMAL(%<d,s) or DOUBLE"
              .formatted(number, Types.MAX_DECIMAL_PRECISION));
    }
  }

  private Expr bindArgument(SqlExpression.Argument argument) {
    refuseLongDecimal(findLongDecimal(argument));
    Scope scope = block.getScope();
    // A token index in a view refers to the view's own text.
    int index = scope.viewDepth() > 0 ? -1 : context.getArguments().findIndex(argument);
    if (index < 0) {
      return context.getArguments().getValue(argument);
    }
    Slots slots = context.getSlots();
    Expr placeholder = slots.createPlaceholder(new SlotSource.Argument(index));
    return scope.allowsSlots() && clause.allowsSlots()
        ? placeholder
        : slots.pinAndFold(placeholder);
  }

  /** A column of the FROM clause precedes an alias, unless grouping has made it unavailable. */
  private Expr bindColumn(List<String> name) {
    List<SelectList.Item> items = findAliases(name);
    Field field =
        items.size() == 1 && repeatsColumnOfSameName(items.getFirst())
            ? null
            : block.findField(name);
    if (!items.isEmpty() && (field == null || (!bindsAsGroupKey && prefersAliasTo(field)))) {
      return bindSelectItem(requireNonNull(aliases.findItem(name)));
    }
    if (field != null) {
      return field.value();
    }
    for (QueryBlock outer = block.getScope().outerBlock();
        outer != null;
        outer = outer.getScope().outerBlock()) {
      Field outerField = outer.findField(name);
      if (outerField != null) {
        return outer.exportToSubquery(outerField.value());
      }
    }
    throw clause.createUnknownColumnError(String.join(".", name));
  }

  /** Such an item settles which table's column an otherwise ambiguous name means. */
  private static boolean repeatsColumnOfSameName(SelectList.Item item) {
    return item.source() != null && item.source().name().equalsIgnoreCase(item.name());
  }

  private boolean prefersAliasTo(Field field) {
    return block.isGrouped()
        ? !block.isAvailableAfterGrouping(field.value())
        : clause == Clause.HAVING;
  }

  private Expr bindCall(SqlExpression.Call call) {
    // AggregationBinder has already bound the calls that are in a legal position.
    if (AggregationBinder.isGroupFunction(call)) {
      throw clause.createMisplacedFunctionError("group function " + call.name());
    }
    if (call.distinct() || !call.orderBy().isEmpty()) {
      throw Syntax.createUnsupportedError("DISTINCT or ORDER BY in function " + call.name());
    }
    if (isRandomCall(call)) {
      return bindRandomCall(call);
    }
    List<Expr> arguments = new ArrayList<>(call.arguments().size());
    BigDecimal longDecimal = null;
    boolean hasFloatingPoint = false;
    for (SqlExpression argument : call.arguments()) {
      BigDecimal number = findLongDecimal(argument);
      if (number == null) {
        arguments.add(bindPart(argument));
        hasFloatingPoint |= Types.isFloatingPoint(arguments.getLast().type());
      } else {
        arguments.add(Expressions.createConstant(number));
        longDecimal = number;
      }
    }
    // Beside a floating-point operand, any number is converted to a DOUBLE.
    if (!hasFloatingPoint) {
      refuseLongDecimal(longDecimal);
    }
    return context.getFunctions().resolveCall(call.name(), arguments);
  }

  private static boolean isLongRowList(SqlExpression.Call call) {
    return call.name().equals("in")
        && call.arguments().size() > RowLists.MIN_ELEMENT_COUNT
        && call.arguments().getFirst() instanceof SqlExpression.Row first
        && first.fields().size() <= CallRewriter.MAX_ROW_WIDTH
        && call.arguments().stream()
            .allMatch(
                argument ->
                    argument instanceof SqlExpression.Row(List<SqlExpression> fields)
                        && fields.size() == first.fields().size()
                        && fields.stream().noneMatch(SqlExpression.Row.class::isInstance));
  }

  private Expr bindRowList(SqlExpression.Call call) {
    List<List<Expr>> rows =
        call.arguments().stream()
            .map(row -> ((SqlExpression.Row) row).fields().stream().map(this::bindPart).toList())
            .toList();
    // Each element is compared with the row, which may be large.
    rows.forEach(_ -> rows.getFirst().forEach(context.getLimits()::countExpression));
    return new RowLists(context.getSlots(), context.getFunctions())
        .resolveInList(rows.getFirst(), rows.subList(1, rows.size()));
  }

  static boolean isRandomCall(SqlExpression expression) {
    return expression instanceof SqlExpression.Call call
        && List.of("rand", "random", "uuid").contains(call.name());
  }

  /**
   * The engine is deterministic, so the value is a hash of a seed, the call and the row's number.
   */
  private Expr bindRandomCall(SqlExpression.Call call) {
    if (!call.arguments().isEmpty()
        || !(clause.allowsWindowFunctions() || clause == Clause.WHERE)
        || block.getScope().outerBlock() != null) {
      throw Syntax.createUnsupportedError(
          call.name()
              + " with arguments, in a subquery expression, or outside a select list, WHERE or ORDER BY");
    }
    Slots slots = context.getSlots();
    Expr rowNumber =
        new WindowResolver(
                List.of(),
                List.of(),
                new WindowDefinition.Frame(true, WindowDefinition.Frame.UNBOUNDED_PRECEDING, 0),
                slots,
                block::addWindow)
            .resolveCall(new SqlExpression.Call("row_number"), List.of());
    return context
        .getFunctions()
        .resolveCall(
            call.name().equals("uuid") ? "uuid of" : "rand of",
            context
                .getFunctions()
                .resolveCall(
                    "random digits",
                    slots.createPlaceholder(SlotSource.SessionValue.RANDOM_SEED),
                    Expressions.createConstant(context.allocateBlockId()),
                    rowNumber));
  }

  private Expr bindWindowCall(SqlExpression.WindowCall call) {
    if (!clause.allowsWindowFunctions()) {
      throw clause.createMisplacedFunctionError("window function " + call.function().name());
    }
    ExpressionBinder operands = new ExpressionBinder(block, Clause.ARGUMENT);
    WindowDefinition window = call.window();
    return new WindowResolver(
            window.partitionBy().stream().map(operands::bindTypedExpression).toList(),
            operands.bindSortItems(window.orderBy()),
            window.frame(),
            context.getSlots(),
            block::addWindow)
        .resolveCall(call.function(), operands.bindExpressions(call.function().arguments()));
  }
}
