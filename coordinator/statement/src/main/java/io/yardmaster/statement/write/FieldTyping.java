package io.yardmaster.statement.write;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.ingest.stream.ExpressionBinder.Field;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.SqlExpression.Call;
import io.yardmaster.sql.tree.SqlExpression.Cast;
import io.yardmaster.sql.tree.SqlExpression.Constant;
import io.yardmaster.sql.tree.SqlExpression.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives the fields of a load, which all arrive as text, a type wherever an expression needs one.
 * SQL's own rules would compare 900 with 1000 as text, and compute with DOUBLEs. Everywhere else a
 * field keeps its spelling, so {@code concat('P', id)} keeps the zeros of 007.
 *
 * @param targetType of the column that stores the expression's result; null for a placeholder
 * @param compiler binds a part of the expression over {@code fields}
 */
record FieldTyping(
    List<Field> fields, @Nullable DataType targetType, Function<SqlExpression, Expr> compiler) {
  /** Leaves 20 integer digits, which hold every 64-bit integer. */
  private static final int NUMBER_SCALE = 18;

  private static final ImmutableSet<String> ARITHMETIC =
      ImmutableSet.copyOf(
          "+ - * / % div mod negative abs ceil ceiling floor round truncate".split(" "));
  private static final ImmutableSet<String> ORDERINGS =
      ImmutableSet.of("<", "<=", ">", ">=", "between", "greatest", "least");
  private static final ImmutableSet<String> EQUALITIES = ImmutableSet.of("=", "<>", "<=>", "in");
  private static final ImmutableSet<String> NULL_TESTS = ImmutableSet.of("is null", "isnull");

  private static final UnaryOperator<SqlExpression> TO_DOUBLE = createCast("double");
  private static final ImmutableList<UnaryOperator<SqlExpression>> NUMBER_CASTS =
      ImmutableList.of(createDecimalCast(NUMBER_SCALE), createDecimalCast(0), TO_DOUBLE);

  /** Returns {@code expression} with the casts that its fields and its column need. */
  SqlExpression insertCasts(SqlExpression expression) {
    SqlExpression typed = rewritePart(expression);
    if (storesEmptyAsNull(targetType)
        && typed instanceof Call call
        && StrictChecks.COALESCING_FUNCTIONS.contains(call.name())) {
      typed = mapArguments(call, part -> isVariableText(part) ? createNullIfEmpty(part) : part);
    }
    if (Objects.equals(Types.DATE, targetType) && isText(typed)) {
      return createCast("date").apply(typed);
    }
    if (Objects.equals(Types.STRING, targetType)) {
      return createCast("char").apply(typed);
    }
    return targetType == null ? typed : StoredQuotients.roundForColumn(typed, targetType);
  }

  /** Makes a computed number read 24.5 as text, and not 24.500000000000000000. */
  static Expr trimFractionZeros(Expr expression) {
    if (!(expression instanceof Expr.Call original)) {
      return expression;
    }
    Expr.Call call = Expressions.mapArguments(original, FieldTyping::trimFractionZeros);
    if (!call.function().equals("cast")
        || !(Types.isString(call.type()) || Types.isTemporal(call.type()))
        || call.arguments().getFirst().type().getScale() < NUMBER_SCALE) {
      return call;
    }
    Expr text = call.arguments().getFirst().castTo(Types.STRING);
    for (String suffix : List.of("0", ".")) {
      text = Expressions.createCall("rtrim", text, Expressions.createConstant(suffix));
    }
    return text.castTo(call.type());
  }

  private SqlExpression rewritePart(SqlExpression part) {
    return switch (part) {
      case Cast cast ->
          new Cast(rewritePart(cast.operand()), cast.typeName(), cast.typeArguments());
      case Interval(SqlExpression amount, String unit) -> new Interval(rewritePart(amount), unit);
      case Call call -> rewriteCall(mapArguments(call, this::rewritePart));
      default -> part;
    };
  }

  private SqlExpression rewriteCall(Call call) {
    if (call.arguments().stream()
        .anyMatch(part -> part instanceof Interval || part instanceof SqlExpression.Row)) {
      return call;
    }
    if (ARITHMETIC.contains(call.name())) {
      return mapArguments(call, part -> isText(part) ? convertToNumber(part) : part);
    }
    if (ORDERINGS.contains(call.name()) || EQUALITIES.contains(call.name())) {
      return rewriteComparison(call);
    }
    if (NULL_TESTS.contains(call.name())
        || StrictChecks.COALESCING_FUNCTIONS.contains(call.name())) {
      return mapArguments(call, this::replaceEmptyFieldByNull);
    }
    if (call.name().equals("nullif") && call.arguments().size() == 2) {
      return new Call(
          "if",
          rewriteComparison(new Call("=", call.arguments())),
          new Constant(null),
          call.arguments().getFirst());
    }
    return call.name().equals("simple case") ? rewriteSimpleCase(call.arguments()) : call;
  }

  /** Makes {@code part} NULL where it returns an empty field that its column stores as NULL. */
  private SqlExpression replaceEmptyFieldByNull(SqlExpression part) {
    if (part instanceof Call call && StrictChecks.BRANCHING_FUNCTIONS.contains(call.name())) {
      return mapArguments(call, this::replaceEmptyFieldByNull);
    }
    return part instanceof SqlExpression.ColumnName
            && isText(part)
            && storesEmptyAsNull(findColumnType(compiler.apply(part)))
        ? createNullIfEmpty(part)
        : part;
  }

  private static boolean storesEmptyAsNull(@Nullable DataType columnType) {
    return columnType != null && !Types.isString(columnType);
  }

  private static SqlExpression createNullIfEmpty(SqlExpression text) {
    return new Call("nullif", text, new Constant(""));
  }

  private SqlExpression convertToNumber(SqlExpression text) {
    if (targetType != null && Types.isFloatingPoint(targetType)) {
      return TO_DOUBLE.apply(text);
    }
    int scale = Math.max(NUMBER_SCALE, targetType == null ? 0 : targetType.getScale());
    return new Call(
        "fail if null",
        createDecimalCast(scale).apply(text),
        new Call("is_not_null", TO_DOUBLE.apply(text)),
        new Constant(
            "a number exceeds DECIMAL(38,%d); CAST it to LARGEINT or DOUBLE".formatted(scale)));
  }

  private SqlExpression rewriteSimpleCase(List<SqlExpression> arguments) {
    List<SqlExpression> branches = new ArrayList<>(arguments.stream().skip(1).toList());
    for (int index = 0; index < branches.size() - 1; index += 2) {
      branches.set(index, rewriteCall(new Call("=", arguments.getFirst(), branches.get(index))));
    }
    return new Call("searched case", branches);
  }

  /**
   * Compares texts in the first type that holds them all, and otherwise as text. An empty number or
   * date is NULL, unless it is compared with the empty string.
   */
  private SqlExpression rewriteComparison(Call original) {
    List<Expr> operands = original.arguments().stream().map(compiler).toList();
    Call call =
        operands.contains(Expressions.createConstant(""))
            ? original
            : mapArguments(original, this::replaceEmptyFieldByNull);
    if (EQUALITIES.contains(call.name()) && comparesBooleans(operands)) {
      return mapArguments(call, part -> isText(part) ? replaceBooleanByDigit(part) : part);
    }
    List<SqlExpression> branches = new ArrayList<>();
    for (UnaryOperator<SqlExpression> cast : chooseCasts(call.name(), operands)) {
      Call typed = mapArguments(call, cast);
      branches.add(
          mapArguments(new Call("and", typed.arguments()), part -> new Call("is_not_null", part)));
      branches.add(typed);
    }
    branches.add(call);
    return branches.size() == 1 ? call : new Call("searched case", branches);
  }

  private List<UnaryOperator<SqlExpression>> chooseCasts(String operator, List<Expr> operands) {
    if (!Expr.getTypes(operands).stream().allMatch(Types::isString)) {
      return List.of();
    }
    for (Expr operand : operands) {
      DataType type = findResultColumnType(operand);
      if (type != null && Types.isTemporal(type)) {
        return List.of(createCast("datetime", 6));
      }
      if (type != null && !Types.isString(type)) {
        return Types.isFloatingPoint(type) ? List.of(TO_DOUBLE) : NUMBER_CASTS;
      }
    }
    // Placeholders are ordered as numbers. They are equal as text, since 007 and 7 may be codes.
    boolean areUntyped =
        operands.stream().anyMatch(Expressions::hasColumns)
            && operands.stream().noneMatch(this::readsTextColumn);
    if (!areUntyped || !ORDERINGS.contains(operator)) {
      return List.of();
    }
    return targetType != null && Types.isTemporal(targetType)
        ? ImmutableList.copyOf(Iterables.concat(NUMBER_CASTS, List.of(createCast("datetime", 6))))
        : NUMBER_CASTS;
  }

  /** Returns the column type of the first field that {@code operand} can return unchanged. */
  private @Nullable DataType findResultColumnType(Expr operand) {
    if (!(operand instanceof Expr.Call call) || readsTextColumn(call)) {
      return findColumnType(operand);
    }
    boolean isBranching = StrictChecks.BRANCHING_FUNCTIONS.contains(call.function());
    int lastIndex = call.arguments().size() - 1;
    DataType type = null;
    for (int index = 0; type == null && index <= lastIndex; index++) {
      if (call.function().equals("coalesce")
          || (isBranching && (index % 2 == 1 || index == lastIndex))) {
        type = findResultColumnType(call.arguments().get(index));
      }
    }
    return type;
  }

  /** JSON gives a boolean as 1 or 0, CSV in either way, and conditions are written for both. */
  private boolean comparesBooleans(List<Expr> operands) {
    boolean hasTextColumn = operands.stream().anyMatch(this::readsTextColumn);
    return operands.stream()
        .anyMatch(
            operand ->
                switch (operand) {
                  case Expr.Constant(_, Long number) -> number == 0 || number == 1;
                  case Expr.Constant(_, String text) ->
                      !hasTextColumn && (text.equals("true") || text.equals("false"));
                  default ->
                      operand.type().equals(Types.BOOLEAN)
                          || Objects.equals(Types.BOOLEAN, findColumnType(operand));
                });
  }

  private static SqlExpression replaceBooleanByDigit(SqlExpression text) {
    return new Call(
        "simple case",
        new Call("lower", text),
        new Constant("true"),
        new Constant("1"),
        new Constant("false"),
        new Constant("0"),
        text);
  }

  private boolean readsTextColumn(Expr operand) {
    return Expressions.containsNode(
        operand, node -> Objects.equals(Types.STRING, findColumnType(node)));
  }

  private @Nullable DataType findColumnType(Expr operand) {
    return operand instanceof Expr.ColumnReference reference
        ? fields.get(reference.index()).columnType()
        : null;
  }

  private boolean isText(SqlExpression part) {
    return !(part instanceof SqlExpression.HexLiteral)
        && Types.isString(compiler.apply(part).type());
  }

  private boolean isVariableText(SqlExpression part) {
    return !(part instanceof Constant) && isText(part);
  }

  private static UnaryOperator<SqlExpression> createDecimalCast(int scale) {
    return createCast("decimal", Types.MAX_DECIMAL_PRECISION, scale);
  }

  private static UnaryOperator<SqlExpression> createCast(String typeName, Integer... arguments) {
    return operand -> new Cast(operand, typeName, List.of(arguments));
  }

  private static Call mapArguments(Call call, UnaryOperator<SqlExpression> mapping) {
    return new Call(
        call.name(),
        call.arguments().stream().map(mapping).toList(),
        call.distinct(),
        call.orderBy());
  }
}
