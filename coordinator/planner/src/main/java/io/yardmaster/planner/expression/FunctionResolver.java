package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Conversions.convertValue;
import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Turns a call of a SQL function or operator into a typed engine expression. A name is, in this
 * order, one of {@link DerivedFunctions}, a function with a typing rule of its own, or an engine
 * function.
 */
public final class FunctionResolver {

  private final Slots slots;
  private final TemporalFunctionResolver temporalFunctions;
  private final JsonFunctionResolver jsonFunctions = new JsonFunctionResolver(this);
  private final ComparisonResolver comparisons = new ComparisonResolver(this, jsonFunctions);

  /** Null except in the expression of a load. */
  private final @Nullable FieldCoercions fieldCoercions;

  public FunctionResolver(Slots slots) {
    this(slots, null);
  }

  private FunctionResolver(Slots slots, @Nullable FieldCoercions fieldCoercions) {
    this.slots = slots;
    this.fieldCoercions = fieldCoercions;
    this.temporalFunctions = new TemporalFunctionResolver(this, slots);
  }

  /** {@code targetType} is that of the column that stores the result; null for a placeholder. */
  public static FunctionResolver createForLoad(Slots slots, @Nullable DataType targetType) {
    return new FunctionResolver(slots, new FieldCoercions(slots, targetType));
  }

  public Expr resolveCall(String name, Expr... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  public Expr resolveCall(String name, List<Expr> arguments) {
    DerivedFunctions.Definition definition = DerivedFunctions.findDefinition(name, arguments);
    if (name.equals("simple case")) {
      return resolveSimpleCase(checkArgumentCount(name, arguments, 4, Integer.MAX_VALUE));
    }
    if (fieldCoercions != null && (definition == null || name.equals("nullif"))) {
      return fieldCoercions.resolveCall(name, arguments);
    }
    if (definition != null) {
      return expandDefinition(definition.body(), definition, arguments);
    }
    return switch (name) {
      case "equal",
          "not_equal",
          "less",
          "less_or_equal",
          "greater",
          "greater_or_equal",
          "null_safe_equal" ->
          comparisons.resolveComparison(name, checkArgumentCount(name, arguments, 2, 2));
      case "in" ->
          comparisons.resolveInList(
              checkArgumentCount(name, arguments, 2, Integer.MAX_VALUE).getFirst(),
              arguments.subList(1, arguments.size()));
      case "greatest", "least" -> resolveExtremum(name, arguments);
      case "add", "subtract", "multiply", "modulo", "negate", "abs", "ceil", "floor" ->
          resolveArithmetic(name, NumericText.convertOperands(arguments, this));
      case "bit_and", "bit_or", "bit_xor", "bit_not", "shift_left", "shift_right" ->
          OverloadResolver.resolveCall(
              name, arguments.stream().map(FunctionResolver::convertToBits).toList());
      case "xor" ->
          arguments.stream()
              .reduce((left, right) -> OverloadResolver.resolveCall(name, List.of(left, right)))
              .orElseThrow(() -> createMismatchError(name, arguments));
      case "searched case" -> resolveConditional("case", arguments);
      case "coalesce" -> resolveConditional(name, arguments);
      case "divide" -> resolveDivision(arguments);
      case "round" -> resolveRound(convertRoundingOperand(name, arguments));
      case "round half to even" -> resolveWithDigits("round", arguments);
      case "truncate" -> resolveWithDigits(name, convertRoundingOperand(name, arguments));
      case "json_set", "json_insert", "json_replace" ->
          jsonFunctions.resolveModification(name, arguments);
      case "json_extract", "json_keys", "json_remove" ->
          JsonFunctionResolver.resolveExtraction(name, arguments);
      case "json_contains" -> JsonFunctionResolver.resolveContainment(arguments);
      case "json_array", "json_object" -> jsonFunctions.resolveConstructor(name, arguments);
      case "regexp_like", "regexp_extract", "regexp_replace" ->
          RegexpFunctions.resolveCall(name, arguments);
      case "field" -> resolveField(checkArgumentCount(name, arguments, 2, Integer.MAX_VALUE));
      case "elt" ->
          selectByIndex(
              checkArgumentCount(name, arguments, 2, Integer.MAX_VALUE).getFirst(),
              1,
              arguments.stream().skip(1).map(value -> convertValue(value, Types.STRING)).toList());
      case "array",
          "split_by_string",
          "array_agg",
          "collect_list",
          "collect_set",
          "percentile_array",
          "retention" ->
          throw Syntax.createUnsupportedError(
              "Function %s, which returns an ARRAY,".formatted(name));

      case "hex" -> resolveHex(checkArgumentCount(name, arguments, 1, 1).getFirst());
      case "round for column" ->
          StoredValues.adaptToColumn(
              checkArgumentCount(name, arguments, 2, 2).getFirst(), arguments.getLast().type());
      case "engine nullif" -> OverloadResolver.resolveCall("nullif", arguments);
      case "conv unsigned" -> OverloadResolver.resolveCall("conv", arguments);
      case "fail if" -> resolveCheck(checkArgumentCount(name, arguments, 3, 3));
      case "fail if null" -> resolveNullCheck(checkArgumentCount(name, arguments, 3, 3));
      case "statement_utc_timestamp",
          "session_time_zone",
          "database",
          "user",
          "current_user",
          "connection_id" -> {
        checkArgumentCount(name, arguments, 0, 0);
        yield slots.createPlaceholder(
            SlotSource.SessionValue.valueOf(name.toUpperCase(Locale.ROOT)));
      }
      case String _ when name.startsWith("jsonb_") ->
          resolveCall(name.replace("jsonb_", "json_"), arguments);
      default -> {
        Expr call = temporalFunctions.tryResolveCall(name, arguments);
        yield call == null ? OverloadResolver.resolveCall(name, arguments) : call;
      }
    };
  }

  private Expr expandDefinition(
      SqlExpression body, DerivedFunctions.Definition definition, List<Expr> arguments) {
    return switch (body) {
      case SqlExpression.Constant constant -> createConstant(constant.value());
      case SqlExpression.Variable variable ->
          slots.createPlaceholder(new SlotSource.VariableValue(variable));
      case SqlExpression.Cast cast ->
          ExplicitCasts.resolveCast(
              expandDefinition(cast.operand(), definition, arguments), cast, this);
      case SqlExpression.Call call ->
          resolveCall(
              call.name(),
              call.arguments().stream()
                  .map(part -> expandDefinition(part, definition, arguments))
                  .toList());
      default -> arguments.get(definition.parameters().indexOf(body));
    };
  }

  private static Expr resolveArithmetic(String name, List<Expr> operands) {
    Expr result = OverloadResolver.resolveCall(name, operands);
    return SqlTypes.combineToLargeint(Expr.getTypes(operands))
        ? result.castTo(SqlTypes.LARGEINT)
        : result;
  }

  /** The engine has only 64 bits, and NULL would be a wrong answer for a longer exact number. */
  private static Expr convertToBits(Expr value) {
    return Types.isDecimal(value.type())
            && Coercions.getIntegerDigits(value.type()) >= Coercions.getIntegerDigits(Types.BIGINT)
        ? Conversions.convertOrFail(value, Types.BIGINT)
        : value;
  }

  private Expr resolveExtremum(String name, List<Expr> arguments) {
    boolean hasNumber = Expr.getTypes(arguments).stream().anyMatch(Coercions::isExact);
    List<Expr> values = hasNumber ? NumericText.convertOperands(arguments, this) : arguments;
    return OverloadResolver.resolveCall(name, Coercions.coerceForComparison(values));
  }

  /** Converts the first argument if it is text. The optional second is a number of digits. */
  private List<Expr> convertRoundingOperand(String name, List<Expr> arguments) {
    checkArgumentCount(name, arguments, 1, 2);
    return Expressions.concatLists(
        NumericText.convertOperands(arguments.subList(0, 1), this),
        arguments.subList(1, arguments.size()));
  }

  /**
   * Returns the one of {@code values} at {@code index}, which counts from {@code firstIndex}, or
   * NULL.
   */
  public Expr selectByIndex(Expr index, long firstIndex, List<Expr> values) {
    List<Expr> branches = new ArrayList<>(List.of(index));
    for (int offset = 0; offset < values.size(); offset++) {
      branches.addAll(List.of(createConstant(firstIndex + offset), values.get(offset)));
    }
    branches.add(Expressions.UNTYPED_NULL);
    return values.isEmpty() ? Expressions.UNTYPED_NULL : resolveSimpleCase(branches);
  }

  private Expr resolveField(List<Expr> arguments) {
    List<Expr> branches = new ArrayList<>(arguments.subList(0, 1));
    for (int position = 1; position < arguments.size(); position++) {
      branches.addAll(List.of(arguments.get(position), createConstant((long) position)));
    }
    branches.add(createConstant(0L));
    return resolveSimpleCase(branches);
  }

  private Expr resolveSimpleCase(List<Expr> arguments) {
    List<Expr> branches = new ArrayList<>(arguments.subList(1, arguments.size()));
    for (int index = 0; index < branches.size() - 1; index += 2) {
      branches.set(index, resolveCall("=", arguments.getFirst(), branches.get(index)));
    }
    return resolveCall("searched case", branches);
  }

  /** A choice among untyped NULLs is one itself, so that it does not turn numbers into strings. */
  private static Expr resolveConditional(String function, List<Expr> arguments) {
    Expr call = OverloadResolver.resolveCall(function, arguments);
    for (int index = 0; index < arguments.size(); index++) {
      boolean isCondition =
          function.equals("case") && index % 2 == 0 && index < arguments.size() - 1;
      if (!isCondition && !arguments.get(index).equals(Expressions.UNTYPED_NULL)) {
        return call;
      }
    }
    return Expressions.UNTYPED_NULL;
  }

  /** As in Doris, a quotient of integers is a DOUBLE. */
  private static Expr resolveDivision(List<Expr> arguments) {
    boolean hasDecimal =
        Expr.getTypes(arguments).stream()
            .anyMatch(type -> Types.isDecimal(type) && !type.equals(SqlTypes.LARGEINT));
    return OverloadResolver.resolveCall(
        "divide", hasDecimal ? arguments : Coercions.coerceAll(arguments, Types.DOUBLE));
  }

  /** As in Doris, a DOUBLE's halves go away from zero. Otherwise ROUND(5 / 2) would be 2. */
  private Expr resolveRound(List<Expr> arguments) {
    Expr call = resolveWithDigits("round", arguments);
    return call.type().equals(Types.DOUBLE)
        ? resolveCall(
            "round double",
            convertValue(arguments.getFirst(), Types.DOUBLE),
            arguments.size() == 1 ? createConstant(0L) : arguments.getLast())
        : call;
  }

  private static Expr resolveHex(Expr value) {
    return Expressions.createCall(
        "hex",
        convertValue(
            convertToBits(value), Coercions.isNumeric(value.type()) ? Types.BIGINT : Types.STRING));
  }

  /** The arguments are the condition of the error, its message, and the value without an error. */
  private Expr resolveCheck(List<Expr> arguments) {
    Expr value = Coercions.ensureType(arguments.getLast());
    return resolveCall(
        "coalesce",
        createConditionalError(arguments.getFirst(), arguments.get(1), value.type()),
        value);
  }

  /** The arguments are a value, the condition under which it must not be NULL, and the message. */
  private Expr resolveNullCheck(List<Expr> arguments) {
    Expr value = Coercions.ensureType(arguments.getFirst());
    return resolveCall(
        "coalesce",
        value,
        createConditionalError(arguments.get(1), arguments.getLast(), value.type()));
  }

  /** Returns a NULL of {@code type} that fails the query for a row with {@code condition}. */
  private Expr createConditionalError(Expr condition, Expr message, DataType type) {
    Expr error = new Expr.Call("raise_error", type, List.of(convertValue(message, Types.STRING)));
    return condition.equals(Expressions.TRUE)
        ? error
        : resolveCall("if", condition, error, Expressions.UNTYPED_NULL);
  }

  /** A constant number of digits decides the scale of the result. */
  private Expr resolveWithDigits(String name, List<Expr> arguments) {
    if (arguments.size() != 2 || !Expressions.isConstant(arguments.getLast())) {
      return OverloadResolver.resolveCall(name, arguments);
    }
    Expr digits = slots.pinAndFold(convertValue(arguments.getLast(), Types.BIGINT));
    return OverloadResolver.resolveCall(name, List.of(arguments.getFirst(), digits));
  }

  /** Returns {@code arguments}, if there are {@code minCount} to {@code maxCount} of them. */
  static List<Expr> checkArgumentCount(
      String name, List<Expr> arguments, int minCount, int maxCount) {
    if (arguments.size() < minCount || arguments.size() > maxCount) {
      throw createMismatchError(name, arguments);
    }
    return arguments;
  }

  static YardmasterException createMismatchError(String name, List<Expr> arguments) {
    return new YardmasterException(
        ErrorCode.FUNCTION_NOT_FOUND,
        "Function %.100s with %d argument%s does not exist"
            .formatted(name, arguments.size(), arguments.size() == 1 ? "" : "s"));
  }
}
