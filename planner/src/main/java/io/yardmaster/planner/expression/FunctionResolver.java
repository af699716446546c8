package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Turns a call of a SQL function or operator into a typed engine expression. A name is, in this
 * order, one of {@link DerivedFunctions}, a function with a typing rule of its own, or an engine
 * function.
 */
public final class FunctionResolver {
  private static final List<String> DATE_UNITS =
      List.of(
          "microsecond",
          "millisecond",
          "second",
          "minute",
          "hour",
          "day",
          "week",
          "month",
          "quarter",
          "year");
  private static final Pattern TIME_SPECIFIER = Pattern.compile("%[fHhIiklprSsT]");

  private final Slots slots;

  public FunctionResolver(Slots slots) {
    this.slots = slots;
  }

  public Expr resolveCall(String name, Expr... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  public Expr resolveCall(String name, List<Expr> arguments) {
    DerivedFunctions.Definition definition = DerivedFunctions.find(name, arguments);
    if (definition != null) {
      return expand(definition.body(), definition, arguments);
    }
    return switch (name) {
      case "equal",
          "not_equal",
          "less",
          "less_or_equal",
          "greater",
          "greater_or_equal",
          "null_safe_equal",
          "greatest",
          "least" ->
          OverloadResolver.resolveCall(name, Coercions.coerceForComparison(arguments));
      case "in" -> resolveInList(checkArgumentCount(name, arguments, 2, Integer.MAX_VALUE));
      case "xor" ->
          arguments.stream()
              .reduce((left, right) -> OverloadResolver.resolveCall(name, List.of(left, right)))
              .orElseThrow(() -> createMismatchError(name, arguments));
      case "searched case" -> resolveConditional("case", arguments);
      case "simple case" ->
          resolveSimpleCase(checkArgumentCount(name, arguments, 4, Integer.MAX_VALUE));
      case "coalesce" -> resolveConditional(name, arguments);
      case "divide" -> resolveDivision(arguments);
      case "round", "truncate" -> resolveRounding(name, arguments);
      case "date literal", "timestamp literal" ->
          Coercions.coerce(
              checkArgumentCount(name, arguments, 1, 1).getFirst(),
              name.equals("date literal") ? Types.DATE : Types.DATETIME);
      case "date_add", "date_sub" -> resolveWithUnit(name, arguments, 2);
      case "timestampdiff" -> resolveWithUnit(name, arguments, 0);
      case "date_trunc" -> resolveDateTruncation(checkArgumentCount(name, arguments, 2, 2));
      case "str_to_date" -> resolveDateParsing(checkArgumentCount(name, arguments, 2, 2));
      case "from_unixtime in zone" -> OverloadResolver.resolveCall("from_unixtime", arguments);
      case "statement_utc_timestamp", "session_time_zone", "database", "user", "connection_id" -> {
        checkArgumentCount(name, arguments, 0, 0);
        yield slots.createPlaceholder(
            SlotSource.SessionValue.valueOf(name.toUpperCase(Locale.ROOT)));
      }
      default -> OverloadResolver.resolveCall(name, arguments);
    };
  }

  private Expr expand(
      SqlExpression body, DerivedFunctions.Definition definition, List<Expr> arguments) {
    return switch (body) {
      case SqlExpression.Constant constant -> createConstant(constant.value());
      case SqlExpression.Variable variable ->
          slots.createPlaceholder(new SlotSource.VariableValue(variable));
      case SqlExpression.Cast cast ->
          ExplicitCasts.resolveCast(expand(cast.operand(), definition, arguments), cast, this);
      case SqlExpression.Call call ->
          resolveCall(
              call.name(),
              call.arguments().stream().map(part -> expand(part, definition, arguments)).toList());
      default -> arguments.get(definition.parameters().indexOf(body));
    };
  }

  /** A string is compared with strings as a string, even in a list that also has other types. */
  private Expr resolveInList(List<Expr> arguments) {
    Expr operand = arguments.getFirst();
    List<Expr> coerced = Coercions.coerceForComparison(arguments);
    if (!Types.isString(operand.type()) || Types.isString(coerced.getFirst().type())) {
      return new Expr.Call("in", Types.BOOLEAN, coerced);
    }
    return Expressions.createDisjunction(
        arguments.stream().skip(1).map(element -> resolveCall("=", operand, element)).toList());
  }

  private Expr resolveSimpleCase(List<Expr> arguments) {
    List<Expr> branches = new ArrayList<>(arguments.subList(1, arguments.size()));
    for (int index = 0; index < branches.size() - 1; index += 2) {
      branches.set(index, resolveCall("=", arguments.getFirst(), branches.get(index)));
    }
    return resolveConditional("case", branches);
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
    boolean hasDecimal = Expr.getTypes(arguments).stream().anyMatch(Types::isDecimal);
    return OverloadResolver.resolveCall(
        "divide", hasDecimal ? arguments : Coercions.coerceAll(arguments, Types.DOUBLE));
  }

  /** A constant number of digits decides the scale of the result. */
  private Expr resolveRounding(String name, List<Expr> arguments) {
    if (arguments.size() != 2 || !Expressions.isConstant(arguments.getLast())) {
      return OverloadResolver.resolveCall(name, arguments);
    }
    Expr digits = slots.pinAndFold(Coercions.cast(arguments.getLast(), Types.BIGINT));
    return OverloadResolver.resolveCall(name, List.of(arguments.getFirst(), digits));
  }

  /** Doris accepts the unit on either side. */
  private Expr resolveDateTruncation(List<Expr> arguments) {
    Expr last = arguments.getLast();
    boolean isUnitLast =
        !Types.isString(arguments.getFirst().type())
            || (Types.isString(last.type())
                && Expressions.isConstant(last)
                && DATE_UNITS.contains(readUnit("date_trunc", last)));
    return resolveWithUnit("date_trunc", isUnitLast ? arguments : arguments.reversed(), 1);
  }

  private Expr resolveWithUnit(String name, List<Expr> arguments, int unitIndex) {
    checkArgumentCount(name, arguments, unitIndex + 1, 3);
    String unit = readUnit(name, arguments.get(unitIndex));
    if (!DATE_UNITS.contains(unit)) {
      throw new YardmasterException(
          ErrorCode.NOT_SUPPORTED,
          "Unit '%.100s' of %s is not supported, expected one of %s"
              .formatted(unit, name, DATE_UNITS));
    }
    List<Expr> resolved = new ArrayList<>(arguments);
    resolved.set(unitIndex, createConstant(unit));
    // Of the amounts of intervals, only those of seconds keep their fraction.
    if (unitIndex == 2 && unit.equals("second") && !Types.isInteger(arguments.get(1).type())) {
      resolved.set(1, resolveCall("*", arguments.get(1), createConstant(1_000_000L)));
      resolved.set(2, createConstant("microsecond"));
    }
    return OverloadResolver.resolveCall(name, resolved);
  }

  private String readUnit(String function, Expr unit) {
    return String.valueOf(slots.evaluateConstant(unit, "The unit of " + function).value())
        .toLowerCase(Locale.ROOT);
  }

  /** A constant format without a time of day gives a DATE. */
  private Expr resolveDateParsing(List<Expr> arguments) {
    Expr dateTime = OverloadResolver.resolveCall("str_to_date", arguments);
    boolean isDateFormat =
        Expressions.isConstant(arguments.getLast())
            && slots.pinAndFold(arguments.getLast()) instanceof Constant(_, String format)
            && !TIME_SPECIFIER.matcher(format).find();
    return isDateFormat ? dateTime.castTo(Types.DATE) : dateTime;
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
